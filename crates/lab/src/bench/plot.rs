//! A run's latency over time, as SVG.

use std::fmt::Write;

use super::report::{Report, SecondReport};

const WIDTH: f64 = 900.0;
const LEFT: f64 = 60.0;
const RIGHT: f64 = WIDTH - 16.0;
const HEADER: f64 = 56.0;
/// Each panel has a title above its lines and the seconds below them.
const PANEL: f64 = 180.0;
const LINES: f64 = 124.0;
const COLOURS: [&str; 7] =
    ["#16785a", "#d9a441", "#3d7fb8", "#c9503c", "#8a5fb0", "#666", "#c25f9b"];

/// A value for each second. None breaks the line.
struct Line {
    colour: &'static str,
    values: Vec<Option<f64>>,
}

impl Report {
    /// Four panels on logarithmic scales, so that a few milliseconds and a failover both show.
    pub fn plot(&self) -> String {
        let over_floor = |pick: fn(&super::Latency) -> f64| -> Vec<Line> {
            let line = |(index, region): (usize, &super::report::RegionReport)| {
                let writes = self.timeline.iter().map(|second| &second.player_writes[index]);
                let values =
                    writes.map(|writes| (writes.count > 0).then(|| pick(writes) - region.floor_ms));
                Line { colour: COLOURS[index % COLOURS.len()], values: values.collect() }
            };
            self.regions.iter().enumerate().map(line).collect()
        };
        let overall = |pick: fn(&SecondReport) -> f64| {
            vec![Line {
                colour: "#222",
                values: self.timeline.iter().map(|s| Some(pick(s))).collect(),
            }]
        };
        let panels = [
            ("Players' writes: p50, ms over the floor", over_floor(|writes| writes.p50_ms)),
            ("Players' writes: p99, ms over the floor", over_floor(|writes| writes.p99_ms)),
            (
                "The longest wait of any write, ms (60000 is for ever)",
                overall(|s| s.longest_wait_ms),
            ),
            ("Requests refused or lost", overall(|second| (second.refused + second.lost) as f64)),
        ];
        let mut svg = format!(
            "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 {WIDTH} {}\" font-size=\"12\" \
             font-family=\"sans-serif\">\n<rect width=\"100%\" height=\"100%\" fill=\"white\"/>\n",
            HEADER + PANEL * panels.len() as f64
        );
        let title =
            format!("{} writes/s, by the second in which they fell due", self.offered_writes_per_s);
        text(&mut svg, LEFT, 22.0, r#"font-size="16" font-weight="bold""#, title);
        for (index, region) in self.regions.iter().enumerate() {
            let style = format!(r#"font-weight="bold" fill="{}""#, COLOURS[index % COLOURS.len()]);
            text(&mut svg, LEFT + 100.0 * index as f64, 42.0, &style, &region.region);
        }
        for (index, (title, lines)) in panels.iter().enumerate() {
            panel(&mut svg, HEADER + PANEL * index as f64, title, lines, self.timeline.len());
        }
        svg + "</svg>\n"
    }
}

fn text(svg: &mut String, x: f64, y: f64, style: &str, content: impl std::fmt::Display) {
    _ = writeln!(svg, r#"<text x="{x:.1}" y="{y:.1}" {style}>{content}</text>"#);
}

fn panel(svg: &mut String, top: f64, title: &str, lines: &[Line], seconds: usize) {
    let highest =
        lines.iter().flat_map(|line| line.values.iter().flatten()).fold(10.0, |a, &b| b.max(a));
    let (decades, bottom) = (highest.log10().ceil(), top + 28.0 + LINES);
    let x = |second: usize| LEFT + (RIGHT - LEFT) * second as f64 / (seconds.max(2) - 1) as f64;
    let y = |value: f64| bottom - LINES * value.max(1.0).log10() / decades;
    text(svg, LEFT, top + 16.0, r#"font-size="14""#, title);
    for value in (0..=decades as i32).map(|decade| 10f64.powi(decade)) {
        _ = writeln!(svg, r##"<path d="M{LEFT} {:.1}H{RIGHT}" stroke="#ddd"/>"##, y(value));
        let label = if value == 1.0 { "0 to 1".into() } else { value.to_string() };
        text(svg, LEFT - 6.0, y(value) + 4.0, r#"text-anchor="end""#, label);
    }
    let step = [1, 2, 5, 10, 30, 60, 300, 3600].into_iter().find(|step| seconds / step <= 15);
    for second in (0..seconds).step_by(step.unwrap_or(7200)) {
        text(svg, x(second), bottom + 15.0, r#"text-anchor="middle""#, format!("{second} s"));
    }
    for Line { colour, values } in lines {
        let mut path = String::new();
        for (second, value) in values.iter().enumerate() {
            let Some(value) = value else { continue };
            let pen = if second > 0 && values[second - 1].is_some() { 'L' } else { 'M' };
            _ = write!(path, "{pen}{:.1} {:.1}", x(second), y(*value));
        }
        _ = writeln!(svg, r#"<path d="{path}" stroke="{colour}" stroke-width="1.5" fill="none"/>"#);
    }
}
