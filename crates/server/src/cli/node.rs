//! `onetrip node add|remove|replace`.
//!
//! The cluster does the moving by itself once the map has changed. This only asks and watches, so
//! it can be interrupted, and run again to carry on.

use std::time::{Duration, Instant};

use indicatif::HumanBytes;

use super::choosing::{for_up_to, keep_trying};
use super::connection::Target;
use super::progress::{Notice, progress_bar};
use crate::admin::{ClusterStatus, TOO_EARLY};

const POLL_EVERY: Duration = Duration::from_millis(300);
/// Between lines of progress when there is no terminal for a bar.
const PRINT_EVERY: Duration = Duration::from_secs(5);
/// With no shard moved and no byte copied for this long, something needs the operator.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    change: Change,
    #[command(flatten)]
    target: Target,
    /// Returns once the change is decided. A node that is leaving stays listed until `node remove`
    /// is run again
    #[arg(long, global = true)]
    no_wait: bool,
}

#[derive(clap::Subcommand)]
enum Change {
    /// Gives a new node its share of its region's shards
    Add {
        name: String,
        #[arg(long)]
        region: String,
        /// The address at which the other nodes reach its peer port
        #[arg(long, value_name = "HOST:PORT")]
        peer: String,
    },
    /// Moves a node's shards to the others of its region. The node may be dead
    Remove { name: String },
    /// Moves all of a node's shards to a new node, and removes the old one. The old one may be dead
    Replace {
        old: String,
        /// The new node's name
        #[arg(long, value_name = "NAME")]
        with: String,
        /// The address at which the other nodes reach its peer port
        #[arg(long, value_name = "HOST:PORT")]
        peer: String,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let target = &args.target;
    let (request, coming, going): (&[&str], _, _) = match &args.change {
        Change::Add { name, region, peer } => (&["ADD", name, region, peer], Some(name), None),
        Change::Remove { name } => (&["DRAIN", name], None, Some(name)),
        Change::Replace { old, with, peer } => {
            (&["REPLACE", old, with, peer], Some(with), Some(old))
        }
    };
    let mut notice = Notice::default();
    let version = loop {
        match target.ask(|node| node.change_map(request)) {
            Err(error) if error.to_string().ends_with(TOO_EARLY) => notice.show(&error),
            outcome => break outcome?,
        }
        std::thread::sleep(POLL_EVERY);
    };
    if args.no_wait {
        println!("the shards are moving; `onetrip status` shows how far they have got");
        return Ok(());
    }
    if let Some(name) = coming {
        watch(target, version, &format!("to {name}"), |status| {
            status.shards_on_their_way_to(name)
        })?;
        println!("{name} has all its shards");
    }
    if let Some(name) = going {
        watch(target, version, &format!("off {name}"), |status| status.shards_that_may_need(name))?;
        target.ask(|node| node.change_map(&["REMOVE", name]))?;
        println!(
            "{name} is no longer in the cluster; stop it for good, and then delete its data folder"
        );
    }
    Ok(())
}

/// Shows progress until no shards are `left`, by a map of at least that `version`.
fn watch(
    target: &Target,
    version: u64,
    way: &str,
    left: impl Fn(&ClusterStatus) -> usize,
) -> anyhow::Result<()> {
    // A node that is leaving loses its counts along with its shards.
    let copied = |status: &ClusterStatus| {
        status
            .nodes
            .iter()
            .filter(|node| node.owns > 0)
            .map(|node| node.snapshot_bytes_received)
            .sum::<u64>()
    };
    let look = || {
        keep_trying(for_up_to(PROGRESS_TIMEOUT), || {
            let status = target.status()?;
            anyhow::ensure!(
                status.map_version >= version,
                "no node that answers knows of the change"
            );
            status.caveat().map_or(Ok(status), |caveat| Err(anyhow::anyhow!(caveat)))
        })
    };
    let mut status = look()?;
    let (total, copied_before) = (left(&status), copied(&status));
    let bar = progress_bar(total, &format!("shards moved {way}"));
    let mut next_print = Instant::now();
    let mut last_progress = ((total, copied_before), Instant::now());
    while left(&status) > 0 {
        let done = total.saturating_sub(left(&status));
        let down = status.nodes.iter().filter(|node| !node.up && node.owns > 0);
        let down: String = down.map(|node| format!("; {} is down", node.name)).collect();
        let note =
            format!("{} copied{down}", HumanBytes(copied(&status).saturating_sub(copied_before)));
        let progress = (left(&status), copied(&status));
        if progress != last_progress.0 {
            last_progress = (progress, Instant::now());
        }
        anyhow::ensure!(
            last_progress.1.elapsed() < PROGRESS_TIMEOUT,
            "{done} of {total} shards moved {way}, and then nothing for \
             {PROGRESS_TIMEOUT:?}{down}. The cluster keeps trying; look at `onetrip status`, and \
             run this again to carry on"
        );
        if bar.is_hidden() && Instant::now() >= next_print {
            next_print = Instant::now() + PRINT_EVERY;
            eprintln!("{done}/{total} shards moved {way}, {note}");
        }
        bar.set_position(done as u64);
        bar.set_message(note);
        std::thread::sleep(POLL_EVERY);
        status = look()?;
    }
    bar.finish_and_clear();
    Ok(())
}
