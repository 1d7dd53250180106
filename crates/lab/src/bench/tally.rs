//! The raw results of a run, in a form that adds up over threads and over generators.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::workload::HOT_GUILD;
use crate::histogram::Histogram;

/// A failed request enters the percentiles with this latency, which no answered request reaches.
pub const FAILED: Duration = Duration::from_secs(60);
/// Acknowledgements are noted in slots of this length, to find the gaps between them.
pub const SLOT_MS: usize = 20;
pub const SLOTS_PER_SECOND: usize = 1000 / SLOT_MS;
const EXAMPLES: usize = 10;

/// A kind of request that is timed. Each request is recorded under one, and the broader kinds
/// include the narrower when they are read: see `includes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Series {
    /// All writes by players to their own keys.
    PlayerWrites,
    /// Those of players who are not changing region.
    StayingWrites,
    BackToBack,
    Pipelined,
    /// Those of players whom somebody has written from abroad.
    VisitedWrites,
    /// Rewards from a lobby's host in the player's own region.
    LocalRewards,
    /// Those of players who are: from a player's first write in a new region until it has made
    /// three there and has nothing in flight.
    MovingWrites,
    /// A player's first write from a new region, then the second and third.
    Move1,
    Move2,
    Move3,
    /// A player's write of its session, sent at the same instant as a second device's.
    RacedWrites,
    /// All reads by players of their own keys.
    Reads,
    StayingReads,
    MovingReads,
    WritesFromAbroad,
    RewardsFromAbroad,
    SecondDevices,
    Trades,
    PairReads,
    /// The first write of a player whom the cluster has never seen, which creates its three keys.
    SignUps,
    ColdWrites,
    ColdReads,
    GuildWrites,
    HotWrites,
    HotReads,
    /// The two reads of a login. The second is sent behind the first, and so times the whole.
    LoginStrings,
    Logins,
}

impl Series {
    /// The next broader kind.
    pub fn parent(self) -> Option<Series> {
        use Series::*;
        match self {
            StayingWrites | MovingWrites | RacedWrites => Some(PlayerWrites),
            BackToBack | Pipelined | VisitedWrites | LocalRewards => Some(StayingWrites),
            Move1 | Move2 | Move3 => Some(MovingWrites),
            StayingReads | MovingReads => Some(Reads),
            _ => None,
        }
    }

    /// This kind, and then each broader one.
    pub fn lineage(self) -> impl Iterator<Item = Series> {
        std::iter::successors(Some(self), |series| series.parent())
    }

    pub fn includes(self, other: Series) -> bool {
        other.lineage().any(|series| series == self)
    }

    pub fn is_write(self) -> bool {
        use Series::*;
        !Reads.includes(self)
            && !matches!(self, HotReads | PairReads | ColdReads | LoginStrings | Logins)
    }

    /// Whether it is what a player does in the reference workload.
    pub fn is_routine(self) -> bool {
        let is_own = Series::PlayerWrites.includes(self) || Series::Reads.includes(self);
        is_own && !matches!(self, Series::LocalRewards | Series::RacedWrites)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    /// The gateway said TRYAGAIN.
    TryAgain,
    /// The gateway said UNKNOWN.
    Unknown,
    /// The connection broke or hung.
    Lost,
    /// No gateway was up, or its connections were full.
    Unsent,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// The latencies of the requests that fell due in this second.
    pub series: BTreeMap<Series, Histogram>,
    /// How many of those met a TRYAGAIN or an UNKNOWN, even if a repeat then succeeded.
    pub refused: u64,
    /// How many met a broken connection, or found none, likewise.
    pub lost: u64,
    /// Writes of any kind that were acknowledged in this second.
    pub acknowledged: u64,
    /// One bit for each slot that saw an acknowledgement.
    pub busy_slots: u64,
    #[serde(default)]
    pub sends: Sends,
}

/// How long the sends of one second took that were refused or were repeats.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sends {
    pub refused: Histogram,
    /// The same, less the wait for the connection's earlier requests to be served.
    pub refused_unhindered: Histogram,
    pub served_repeats: Histogram,
}

impl Sends {
    pub fn add(&mut self, other: &Sends) {
        self.refused.add(&other.refused);
        self.refused_unhindered.add(&other.refused_unhindered);
        self.served_repeats.add(&other.served_repeats);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RegionTally {
    pub seconds: Vec<Second>,
    /// The kinds of which some request went to another region's node: it came from abroad, or this
    /// region's nodes were down.
    #[serde(default)]
    pub sent_elsewhere: BTreeSet<Series>,
}

impl RegionTally {
    pub fn second(&mut self, second: usize) -> &mut Second {
        self.seconds.resize_with(self.seconds.len().max(second + 1), Second::default);
        &mut self.seconds[second]
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Bank {
    pub deposits: i64,
    pub doubted: i64,
    pub reply_sum: i64,
    pub highest_reply: i64,
    /// Read after the run. Of several generators, the last to finish reads the highest.
    pub final_balance: i64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// By index in the topology. Regions that nobody drove are absent.
    pub regions: BTreeMap<usize, RegionTally>,
    pub banks: BTreeMap<usize, Bank>,
    /// Requests that were given up, by their last failure.
    pub failures: BTreeMap<Failure, u64>,
    /// How long each refusal by TRYAGAIN took.
    pub refusals: Histogram,
    /// How often each text of TRYAGAIN and UNKNOWN was seen, repeats and warm-up included.
    pub errors: BTreeMap<String, u64>,
    pub repeats: u64,
    /// How long after it was due each request was queued.
    pub send_lag: Histogram,
    pub replies_checked: u64,
    pub players_audited: u64,
    pub wrong: u64,
    pub wrong_examples: Vec<String>,
}

impl Tally {
    pub fn note_wrong(&mut self, what: String) {
        self.wrong += 1;
        if self.wrong_examples.len() < EXAMPLES {
            self.wrong_examples.push(what);
        }
    }

    pub fn note_error(&mut self, text: &str, count: u64) {
        match self.errors.get_mut(text) {
            Some(seen) => *seen += count,
            None => {
                _ = (self.errors.len() < EXAMPLES).then(|| self.errors.insert(text.into(), count))
            }
        }
    }

    pub fn add(&mut self, other: &Tally) {
        for (&index, theirs) in &other.regions {
            let ours = self.regions.entry(index).or_default();
            ours.sent_elsewhere.extend(&theirs.sent_elsewhere);
            for (number, theirs) in theirs.seconds.iter().enumerate() {
                let ours = ours.second(number);
                for (&series, times) in &theirs.series {
                    ours.series.entry(series).or_default().add(times);
                }
                ours.refused += theirs.refused;
                ours.lost += theirs.lost;
                ours.acknowledged += theirs.acknowledged;
                ours.busy_slots |= theirs.busy_slots;
                ours.sends.add(&theirs.sends);
            }
        }
        for (&guild, theirs) in &other.banks {
            let ours = self.banks.entry(guild).or_default();
            ours.deposits += theirs.deposits;
            ours.doubted += theirs.doubted;
            ours.reply_sum += theirs.reply_sum;
            ours.highest_reply = ours.highest_reply.max(theirs.highest_reply);
            ours.final_balance = ours.final_balance.max(theirs.final_balance);
        }
        other
            .failures
            .iter()
            .for_each(|(&failure, count)| *self.failures.entry(failure).or_default() += count);
        other.errors.iter().for_each(|(text, &count)| self.note_error(text, count));
        self.refusals.add(&other.refusals);
        self.send_lag.add(&other.send_lag);
        self.repeats += other.repeats;
        self.replies_checked += other.replies_checked;
        self.players_audited += other.players_audited;
        self.wrong += other.wrong;
        self.wrong_examples.extend(
            other.wrong_examples.iter().take(EXAMPLES - self.wrong_examples.len()).cloned(),
        );
    }

    /// What is wrong with the guild banks. Unless `whole`, other generators made deposits too.
    pub fn bank_errors(&self, whole: bool) -> Vec<String> {
        let error = |(&guild, bank): (&usize, &Bank)| {
            let Bank { deposits, doubted, reply_sum, highest_reply, final_balance } = *bank;
            let lost = final_balance < deposits.max(highest_reply);
            let doubled = whole && final_balance > deposits + doubted;
            let repeated = whole && doubted == 0 && reply_sum != deposits * (deposits + 1) / 2;
            let name =
                if guild == HOT_GUILD { "the hot guild".into() } else { format!("guild {guild}") };
            (lost || doubled || repeated)
                .then(|| format!("the bank of {name} does not add up: {bank:?}"))
        };
        self.banks.iter().filter_map(error).collect()
    }
}
