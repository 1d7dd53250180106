//! A node comes back empty, or after an absence, under load. The links have real packets, TLS and a
//! bottleneck, since the delay proxies would hide the round trips from the copies' pace.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use rand::prelude::*;

use super::harness::Harness;
use crate::bench::{self, Load, PreloadArgs, Share, Values, Window};
use crate::status::Status;
use crate::wan::{Bottleneck, Conditions, Network, Nodes};
use crate::{UpOptions, cluster, local, process};

/// With 50 keys each, they have 3.7 GB of JSON.
const PLAYERS: u32 = 100_000;
const LINK: Bottleneck = Bottleneck { mbit_per_s: 1000.0, queue: Duration::from_millis(50) };
const SETTINGS: [&str; 5] =
    ["shards=8", "memory_mb=2400", "log_mb=512", "once_ttl_s=20", "resp_tls=false"];
const DEATH_AT_S: usize = 5;

struct Story {
    label: &'static str,
    is_emptied: bool,
    away_s: usize,
    has_jitter: bool,
}

const STORIES: [Story; 3] = [
    Story { label: "emptied", is_emptied: true, away_s: 2, has_jitter: false },
    Story { label: "emptied, with jitter", is_emptied: true, away_s: 2, has_jitter: true },
    Story { label: "away for 15 s", is_emptied: false, away_s: 15, has_jitter: false },
];

#[derive(Parser)]
struct Preload {
    #[command(flatten)]
    args: PreloadArgs,
}

/// The last region's node is the one that fails, and that region has no players.
pub(super) fn rebuild(harness: &mut Harness) -> Result<()> {
    let (topology, dir) = (harness.topology(), harness.scratch()?);
    let victim = topology.regions.len() - 1;
    ensure!(victim >= 2, "a node can be rebuilt only if there are three regions");
    let settings = SETTINGS.map(String::from).into_iter().chain([harness.pinned_leaders().0]);
    let mut settings =
        local::parse_settings(&Vec::from_iter(settings.chain(harness.args.set.clone())))?;
    let options = UpOptions { tls: true, ..UpOptions::new(dir.path()) };
    local::security::apply(&options, dir.path(), &mut settings)?;
    let network = Network::new(&topology, "")?;
    let mut nodes = Nodes::start(&network, &harness.server()?, dir.path(), &settings)?;
    let (cluster, file) = (nodes.cluster.clone(), dir.path().join(cluster::FILE_NAME));
    cluster::save_json(&file, &cluster)?;
    let (players, file) = (format!("--players={PLAYERS}"), format!("--cluster={}", file.display()));
    let words = ["", &file, &players, "--name=rebuild", "--keys=50", "--values=json"];
    network.players.run(|| Preload::parse_from(words).args.run())?;
    network.wire.set_all(Conditions { loss_percent: 0.0, bottleneck: Some(LINK) });

    let load = Load {
        players: Some(PLAYERS),
        preloaded: Some("rebuild".into()),
        values: Values::Json,
        roam_every: 0,
        ..harness.load(10_000, 50)
    };
    let share = Share { regions: topology.regions[..victim].to_vec(), ..Share::default() };
    for story in STORIES {
        let back_at_s = DEATH_AT_S + story.away_s;
        let meanwhile = |window: Window| {
            window.sleep_until(DEATH_AT_S as f64);
            nodes.kill(victim);
            if story.is_emptied {
                std::fs::remove_dir_all(&cluster.nodes[victim].data)?;
            }
            window.sleep_until(back_at_s as f64);
            nodes.start_node(&network, victim)?;
            network.wire.take_traffic();
            let mut random = StdRng::seed_from_u64(1);
            while !Status::fetch(&cluster.nodes[0].resp)?.whole && !process::interrupted() {
                nodes.check_all_run()?;
                if story.has_jitter {
                    network.wire.set_extra_delay(draw_jitter(&mut random));
                }
                std::thread::sleep(Duration::from_millis(random.random_range(10..150)));
            }
            network.wire.set_extra_delay(Duration::ZERO);
            Ok((window.now_s(), network.wire.take_traffic()))
        };
        let run = || bench::run(&cluster, &load, &share.reseeded(), meanwhile);
        let (outcome, (whole_at_s, traffic)) = network.players.run(run)?;
        harness.keep_report(story.label, &outcome)?;
        let took_s = whole_at_s - back_at_s as f64;
        harness.figure(format!("{}: seconds until it was whole", story.label), took_s);
        let bytes = traffic.counts.iter().map(|from| from[victim].bytes).sum::<u64>();
        let link_percent = 100.0 * bytes as f64 * 8e-6 / took_s / LINK.mbit_per_s;
        harness.figure("  what it took in meanwhile, % of a link", link_percent).at_least(50.0);
        harness.p99_during("  p99 before", &outcome, 0..DEATH_AT_S);
        harness.p99_during("  p99 meanwhile", &outcome, back_at_s..whole_at_s.ceil() as usize);
    }
    Ok(())
}

/// One way. Between full virtual machines, a round trip is 7 ms late at the median and 95 at p99.
fn draw_jitter(random: &mut StdRng) -> Duration {
    let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
    Duration::from_micros(3_500).mul_f64((1.12 * normal).exp())
}
