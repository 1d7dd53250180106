//! Draws the README's plot from the saved results of the `compare` experiment.

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};

use super::findings::Findings;

/// The name in the results, the legend's text, and the colour, in the order of the bars.
const SYSTEMS: [(&str, &str, &str); 6] = [
    ("valkey", "Valkey", "#5f6368"),
    ("etcd", "etcd", "#9aa0a6"),
    ("raft", "raft", "#d9a441"),
    ("textbook", "textbook CURP", "#c9705c"),
    ("direct", "direct acks", "#7fb0d6"),
    ("best", "best (the default)", "#16785a"),
];
const WIDTH: f64 = 900.0;
const HEIGHT: f64 = 430.0;
const LEFT: f64 = 56.0;
const TOP: f64 = 92.0;
const BOTTOM: f64 = HEIGHT - 36.0;
const GRID_MS: f64 = 50.0;
const FLOOR_STYLE: &str = r##"stroke="#111" stroke-width="2" stroke-dasharray="5 3""##;

#[derive(clap::Args)]
pub struct PlotArgs {
    /// What `onetrip-lab experiment compare` saved
    #[arg(long, value_name = "FILE", default_value = "results/compare.json")]
    from: PathBuf,
    #[arg(long, value_name = "FILE", default_value = "docs/latency.svg")]
    to: PathBuf,
}

impl PlotArgs {
    pub fn run(self) -> Result<()> {
        let saved = std::fs::read(&self.from).with_context(|| {
            format!(
                "cannot read {}; run `onetrip-lab experiment compare` first",
                self.from.display()
            )
        })?;
        std::fs::write(&self.to, draw(&serde_json::from_slice(&saved)?)?)
            .with_context(|| format!("cannot write {}", self.to.display()))?;
        println!("drew {}", self.to.display());
        Ok(())
    }
}

fn text(x: f64, y: f64, attributes: &str, content: impl std::fmt::Display) -> String {
    format!("<text x=\"{x:.1}\" y=\"{y:.1}\" {attributes}>{content}</text>\n")
}

fn draw(findings: &Findings) -> Result<String> {
    let value = |label: String, region: usize| {
        let figure = findings.figures.iter().find(|figure| figure.label == label);
        figure
            .and_then(|figure| *figure.values.get(region)?)
            .with_context(|| format!("the results lack \"{label}\""))
    };
    let highest = findings
        .figures
        .iter()
        .flat_map(|figure| figure.values.iter().flatten())
        .fold(GRID_MS, |a, &b| a.max(b));
    let y = |ms: f64| BOTTOM - (BOTTOM - TOP) * ms / (highest * 1.05);

    let mut svg = format!(
        "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 {WIDTH} {HEIGHT}\" \
         font-family=\"sans-serif\" font-size=\"13\" fill=\"#222\">\n<rect width=\"100%\" \
         height=\"100%\" fill=\"white\"/>\n"
    );
    svg += &text(
        LEFT,
        24.0,
        r#"font-size="17" font-weight="bold""#,
        "A durable write of 750 bytes, by the client's region",
    );
    svg += &text(
        LEFT,
        44.0,
        r##"fill="#555""##,
        "Milliseconds. Bars are medians, and whiskers reach the 99th percentile. Colours are \
         Onetrip's write paths.",
    );
    let mut x = LEFT;
    for (_, name, colour) in SYSTEMS {
        writeln!(svg, r#"<rect x="{x}" y="59" width="13" height="13" fill="{colour}"/>"#)?;
        svg += &text(x + 18.0, 70.0, "", name);
        x += 44.0 + 7.0 * name.len() as f64;
    }
    writeln!(svg, r#"<path d="M{x} 66h28" {FLOOR_STYLE}/>"#)?;
    svg += &text(x + 34.0, 70.0, "", "the physical floor");
    for ms in (0..).map(|line| f64::from(line) * GRID_MS).take_while(|&ms| ms <= highest * 1.05) {
        writeln!(svg, r##"<path d="M{LEFT} {:.1}H{}" stroke="#e3e3e3"/>"##, y(ms), WIDTH - 12.0)?;
        svg += &text(LEFT - 8.0, y(ms) + 4.0, r#"text-anchor="end""#, ms);
    }

    let group = (WIDTH - 12.0 - LEFT) / findings.topology.regions.len() as f64;
    let bar = group / (SYSTEMS.len() + 1) as f64;
    for (region, name) in findings.topology.regions.iter().enumerate() {
        let left = LEFT + group * region as f64 + bar / 2.0;
        for (position, (system, _, colour)) in SYSTEMS.iter().enumerate() {
            let (p50, p99) = (
                value(format!("{system} p50, ms"), region)?,
                value(format!("{system} p99, ms"), region)?,
            );
            let (x, top, whisker) = (left + bar * position as f64, y(p50), y(p99));
            let (middle, width, height) = (x + bar / 2.0 - 1.0, bar - 2.0, BOTTOM - top);
            writeln!(
                svg,
                "<rect x=\"{x:.1}\" y=\"{top:.1}\" width=\"{width:.1}\" height=\"{height:.1}\" \
                 fill=\"{colour}\"/>"
            )?;
            writeln!(
                svg,
                "<path d=\"M{middle:.1} {top:.1}V{whisker:.1}m-4 0h8\" stroke=\"#444\" \
                 fill=\"none\"/>"
            )?;
            svg += &text(
                middle,
                whisker - 5.0,
                r#"text-anchor="middle" font-size="11""#,
                format!("{p50:.0}"),
            );
        }
        let floor = y(findings.topology.floor_ms(region));
        writeln!(
            svg,
            r#"<path d="M{:.1} {floor:.1}h{:.1}" {FLOOR_STYLE}/>"#,
            left - 5.0,
            group - bar + 8.0
        )?;
        svg += &text(
            left + (group - bar) / 2.0,
            BOTTOM + 22.0,
            r#"text-anchor="middle" font-size="14""#,
            name,
        );
    }
    Ok(svg + "</svg>\n")
}
