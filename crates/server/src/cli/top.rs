//! `onetrip top`.

use indicatif::HumanBytes;

use super::connection::Target;
use super::status::table;
use crate::admin::Top;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Prints it as JSON, with the idle shards too
    #[arg(long)]
    json: bool,
}

pub fn run(Args { target, json }: Args) -> anyhow::Result<()> {
    let mut top: Top = target.ask(|node| node.poll(&["TOP"]))?;
    if json {
        println!("{}", serde_json::to_string_pretty(&top)?);
        return Ok(());
    }
    let (rate, share) = (|it: f64| format!("{it:.1}"), |it: f64| format!("{:.1}%", 100.0 * it));
    let busiest = top.busiest_keys.into_iter().map(|it| {
        vec![rate(it.requests_per_s), share(it.thread_share), it.shard.to_string(), it.key]
    });
    println!("{}", table(&["REQUESTS/S", "THREAD", "SHARD", "BUSIEST KEYS"], busiest));
    let largest = top.largest_keys.into_iter();
    let largest =
        largest.map(|it| vec![HumanBytes(it.bytes).to_string(), it.shard.to_string(), it.key]);
    println!("{}", table(&["SIZE", "SHARD", "LARGEST KEYS IN USE"], largest));
    let scripts = top.slowest_scripts.into_iter().map(|it| {
        vec![
            format!("{:.1} ms", it.slowest_ms),
            it.slow_runs.to_string(),
            it.sha1,
            it.key,
            it.command,
        ]
    });
    println!("{}", table(&["SLOWEST", "SLOW RUNS", "SCRIPT", "LAST KEY", "COMMAND"], scripts));
    top.shards.sort_by(|left, right| right.requests_per_s.total_cmp(&left.requests_per_s));
    let shards = top.shards.into_iter().filter_map(|it| {
        Some(vec![rate(it.requests_per_s), share(it.thread_share), it.shard.to_string(), it.node?])
    });
    println!("{}", table(&["REQUESTS/S", "THREAD", "SHARD", "RUN BY"], shards).trim_end());
    Ok(())
}
