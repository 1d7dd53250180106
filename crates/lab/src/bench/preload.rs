//! `preload`, which fills a cluster with players ahead of its runs, and checks them afterwards.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use anyhow::{Result, ensure};

use super::bulk::{self, Lane};
use super::options::{Load, Part, Share, Values};
use super::plan::Plan;
use super::player::{PLAYED_KEYS, PlayerId};
use super::slots::slot_of;
use crate::cluster::Cluster;
use crate::progress;
use crate::resp::{self, Frame};

#[derive(clap::Args)]
pub struct PreloadArgs {
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// What `bench --preloaded` will call these players. Running it again adds only those missing
    #[arg(long)]
    name: String,
    #[arg(long, value_name = "N")]
    players: u32,
    /// Leaves out this many of them, which an earlier call with that `--players` has created
    #[arg(long, value_name = "N", default_value_t = 0)]
    after: u32,
    /// Keys for each player. The first three have 1.5 kB together, and each further one 750 bytes
    #[arg(long, value_name = "N", default_value_t = PLAYED_KEYS)]
    #[arg(value_parser = clap::value_parser!(u32).range(3..=1000))]
    keys: u32,
    /// What their values hold
    #[arg(long, value_enum, default_value_t)]
    values: Values,
    /// Creates only these regions' players [default: all]
    #[arg(long, value_delimiter = ',')]
    regions: Vec<String>,
    /// Creates only the I-th of N equal parts of them, counting from 1
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    part: Part,
    /// Connections to each node, each for a run of the hash slots [default: up to 12]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    connections: Option<u16>,
    /// Writes nothing, but checks that one player in N has a wallet and exactly its further keys
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    check_every: Option<u32>,
}

impl PreloadArgs {
    pub fn run(self) -> Result<()> {
        ensure!(self.after <= self.players, "--after is more than --players");
        let load = Load {
            players: Some(self.players),
            preloaded: Some(self.name.clone()),
            roam_every: 0,
            values: self.values,
            ..Load::reference(1, 1)
        };
        let share = Share { regions: self.regions.clone(), ..Share::default() }.reseeded();
        let plan = Plan::new(Cluster::load(&self.cluster)?, load, &share)?;
        let began = Instant::now();
        let (players, verdict) = match self.check_every {
            None => (self.create(&plan)?, ""),
            Some(every) => (self.check(&plan, every as usize)?, ", all as they were loaded"),
        };
        let seconds = began.elapsed().as_secs_f64();
        println!(
            "{players} players, {} keys, in {seconds:.0} s ({:.0} players/s){verdict}",
            self.keys as usize * players,
            players as f64 / seconds
        );
        Ok(())
    }

    fn saves(&self) -> Range<u32> {
        PLAYED_KEYS..self.keys
    }

    /// Returns how many players there are.
    fn create(&self, plan: &Plan) -> Result<usize> {
        let (commands, total) = (bulk::load_scripts(plan)?, self.players(plan).count());
        let bar = progress::bar("creating players", total as u64);
        let has_saves = !self.saves().is_empty();
        let encode = |&id: &PlayerId, out: &mut Vec<u8>| {
            commands.create(out, None, id);
            if has_saves {
                let save = |number| [id.save_key(number).into(), id.save(number, self.values)];
                let words = [b"MSET".to_vec()].into_iter().chain(self.saves().flat_map(save));
                resp::encode(out, &words.collect::<Vec<_>>());
            }
        };
        self.in_lanes(plan, 1, |lane, players| {
            let replies = 1 + usize::from(has_saves);
            bulk::pipeline(&lane.addresses, players, replies, encode, |id, replies| {
                for reply in replies {
                    let is_done = matches!(reply, Frame::Int(0 | 1)) || reply.is_ok();
                    ensure!(is_done, "cannot create {}: {reply}", id.wallet());
                }
                bar.inc(1);
                Ok(())
            })
        })?;
        Ok(total)
    }

    /// Returns how many players it has read.
    fn check(&self, plan: &Plan, every: usize) -> Result<usize> {
        let checked = AtomicUsize::new(0);
        let encode = |&id: &PlayerId, out: &mut Vec<u8>| {
            let saves = self.saves().map(|number| id.save_key(number));
            let words = ["MGET".into(), id.wallet()].into_iter().chain(saves);
            resp::encode(out, &words.collect::<Vec<_>>());
        };
        self.in_lanes(plan, every, |lane, players| {
            bulk::pipeline(&lane.addresses, players, 1, encode, |id, replies| {
                let values = replies[0].items().unwrap_or_default();
                let value = |at: usize| values.get(at).and_then(Frame::bytes);
                ensure!(value(0).is_some(), "{} is missing", id.wallet());
                for (at, number) in (1..).zip(self.saves()) {
                    let is_right = value(at) == Some(&id.save(number, self.values));
                    ensure!(is_right, "{} is not as it was loaded", id.save_key(number));
                }
                checked.fetch_add(1, Ordering::Relaxed);
                Ok(())
            })
        })?;
        Ok(checked.into_inner())
    }

    fn players(&self, plan: &Plan) -> impl Iterator<Item = PlayerId> {
        plan.populations().flat_map(|region| {
            let earlier = (f64::from(self.after) * region.share).ceil() as u32;
            self.part.slice(earlier..region.residents.end).map(|it| region.id(it as usize))
        })
    }

    /// Divides one in `every` of the players among the lanes, and runs `work` for each lane.
    fn in_lanes(
        &self,
        plan: &Plan,
        every: usize,
        work: impl Fn(&Lane, &mut dyn Iterator<Item = PlayerId>) -> Result<()> + Sync,
    ) -> Result<()> {
        let with_slot = |id: PlayerId| (slot_of(&id.wallet()), id);
        let players = Vec::from_iter(self.players(plan).step_by(every).map(with_slot));
        let usual = bulk::lanes_per_gateway(plan, players.len() as u64);
        bulk::in_lanes_of(plan, self.connections.map_or(usual, usize::from), |lane| {
            let is_own = |&&(slot, id): &&(u16, PlayerId)| {
                usize::from(id.region) == lane.region && lane.serves_slot(slot)
            };
            work(lane, &mut players.iter().filter(is_own).map(|&(_, id)| id))
        })
    }
}
