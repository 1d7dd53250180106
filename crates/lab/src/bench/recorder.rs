//! What becomes of each request: it is checked, timed and counted.

use std::time::{Duration, Instant};

use super::connection::Timing;
use super::ledger::{Ledger, Observation, Tick, Verdict};
use super::plan::Population;
use super::player::PlayerId;
use super::tally::{FAILED, Failure, SLOT_MS, Second, Series, Tally};
use super::workload::{GuildOp, PlayerOp};
use crate::resp::Frame;

/// The timed part of a run. The warm-up comes before it.
#[derive(Clone, Copy)]
pub struct Window {
    pub start: Instant,
    pub end: Instant,
}

impl Window {
    pub fn sleep_until(&self, second: f64) {
        let moment = self.start + Duration::from_secs_f64(second);
        while Instant::now() < moment && !crate::process::interrupted() {
            std::thread::sleep(
                moment.saturating_duration_since(Instant::now()).min(Duration::from_millis(200)),
            );
        }
    }

    /// Seconds since the start.
    pub fn now_s(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    fn offset(&self, moment: Instant) -> Option<Duration> {
        moment.checked_duration_since(self.start).filter(|_| moment < self.end)
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Op {
    Player(usize, PlayerOp),
    SignUp(usize),
    Guild(GuildOp),
}

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub op: Op,
    pub series: Series,
    /// Latency counts from here, however late or often the request is sent.
    pub due: Instant,
    /// For ONCE.
    pub token: Option<u128>,
    pub extras: Extras,
    /// Identifies a player's request to the ledger.
    pub first_sent: Tick,
    pub history: History,
}

/// What sets a request of the uneven workloads apart from a player's routine ones.
#[derive(Clone, Copy, Default)]
pub(super) struct Extras {
    /// The region that sends it, if that may not be the player's.
    pub from: Option<usize>,
    pub partner: Option<Partner>,
}

/// The second player of a trade, or of a read of two, in whichever of this thread's groups.
#[derive(Clone, Copy)]
pub(super) struct Partner {
    pub group: usize,
    pub player: usize,
    pub id: PlayerId,
    /// Identifies the request to that player's ledger.
    pub sent: Tick,
    /// Numbers the thread's trades. None for a read.
    pub trade: Option<u64>,
}

/// The end of a request, for its partner's recorder.
pub(super) struct PartnerNews {
    pub partner: Partner,
    end: End,
}

enum End {
    /// With the partner's balance, and the trades that the first player's showed.
    Answered(Option<i64>, Observation),
    GivenUp {
        in_doubt: bool,
    },
}

/// What has befallen a request's earlier sends.
#[derive(Clone, Copy, Default)]
pub(super) struct History {
    pub failures: u16,
    /// One got TRYAGAIN or UNKNOWN.
    pub refused: bool,
    /// One met a broken connection, or found none.
    pub lost: bool,
    /// One may have been applied, or may yet be.
    pub in_doubt: bool,
    /// The last was refused, and told to wait for so long.
    pub retry_after: Option<Duration>,
}

impl Request {
    pub fn is_repeat(&self) -> bool {
        self.history.refused || self.history.lost
    }
}

pub(super) struct Recorder {
    pub population: Population,
    pub ledger: Ledger,
    pub tally: Tally,
    pub window: Window,
    /// For the thread to pass on. A delay only makes their checks more lenient.
    pub for_partners: Vec<PartnerNews>,
}

impl Recorder {
    /// Checks and times a reply, unless it is one of the two errors that leave the request undone.
    pub fn answered(
        &mut self,
        request: &mut Request,
        reply: &Frame<&[u8]>,
        Timing { sent, unhindered, answered: now }: Timing,
    ) -> Result<(), Failure> {
        let refused = reply.is_error("TRYAGAIN");
        if let Frame::Error(text) = reply
            && (refused || reply.is_error("UNKNOWN"))
        {
            let text = String::from_utf8_lossy(text);
            let (reason, retry_after) = onetrip_resp::split_retry_after(&text);
            request.history.retry_after = retry_after;
            self.tally.note_error(reason, 1);
            if refused {
                self.tally.refusals.record(now - request.due);
                if let Some(second) = self.second_due(sent) {
                    second.sends.refused.record(now - sent);
                    second.sends.refused_unhindered.record(now - unhindered);
                }
            }
            return Err(if refused { Failure::TryAgain } else { Failure::Unknown });
        }
        self.tally.replies_checked += 1;
        if let Err(why) = self.check(request, reply) {
            let what = match request.op {
                Op::Player(player, op) => {
                    format!("{op:?} by {}", self.population.id(player).wallet())
                }
                Op::SignUp(player) => {
                    format!("the sign-up of {}", self.population.id(player).wallet())
                }
                Op::Guild(op) => format!("{op:?}"),
            };
            self.tally.note_wrong(format!("{what}: {why}"));
        }
        self.time(request, now - request.due);
        if request.is_repeat()
            && let Some(second) = self.second_due(sent)
        {
            second.sends.served_repeats.record(now - sent);
        }
        if let Some(offset) = self.window.offset(now).filter(|_| request.series.is_write()) {
            let second = self
                .tally
                .regions
                .entry(self.population.region)
                .or_default()
                .second(offset.as_secs() as usize);
            second.acknowledged += 1;
            second.busy_slots |= 1 << (offset.subsec_millis() as usize / SLOT_MS);
        }
        Ok(())
    }

    fn check(&mut self, request: &Request, reply: &Frame<&[u8]>) -> Verdict {
        match request.op {
            Op::Player(player, _) if request.extras.partner.is_some() => {
                self.check_pair(player, request, reply)
            }
            Op::Player(player, _) => {
                self.ledger.confirm(player, self.population.id(player), request.first_sent, reply)
            }
            Op::SignUp(player) => {
                self.ledger.note_created(player);
                if *reply == Frame::Int(1) { Ok(()) } else { Err(format!("the reply was {reply}")) }
            }
            Op::Guild(GuildOp { guild, deposit, seen }) => {
                let balance = if *reply == Frame::Nil { Some(0) } else { reply.int() };
                let balance = balance.ok_or_else(|| format!("the reply was {reply}"))?;
                let bank = self.tally.banks.entry(guild).or_default();
                bank.highest_reply = bank.highest_reply.max(balance);
                if deposit {
                    bank.deposits += 1;
                    bank.reply_sum += balance;
                }
                if balance >= seen + i64::from(deposit) {
                    Ok(())
                } else {
                    Err(format!("the bank fell to {balance}"))
                }
            }
        }
    }

    fn check_pair(&mut self, player: usize, request: &Request, reply: &Frame<&[u8]>) -> Verdict {
        let (own, partners) = match reply {
            Frame::Array(balances) if balances.len() == 2 => (&balances[0], balances[1].int()),
            _ => (&Frame::Error(reply.bytes().unwrap_or(b"")), None),
        };
        let seen = self.ledger.confirm_balance(player, request.first_sent, own);
        let partner = request.extras.partner.expect("it is a pair's request");
        self.for_partners.push(PartnerNews {
            partner,
            end: End::Answered(partners, seen.clone().unwrap_or_default()),
        });
        seen.map(drop).map_err(|why| format!("{why}, in the reply {reply}"))
    }

    /// Checks the second player's side of a request, and that no trade shows on one side only.
    pub fn hear(&mut self, PartnerNews { partner, end }: PartnerNews) {
        let Partner { player, sent, id, .. } = partner;
        let (balance, other_side) = match end {
            End::GivenUp { in_doubt } => return self.ledger.give_up(player, sent, in_doubt),
            End::Answered(balance, other_side) => {
                (balance.map_or(Frame::<&[u8]>::Nil, Frame::Int), other_side)
            }
        };
        let seen = self.ledger.confirm_balance(player, sent, &balance);
        if let Err(why) = seen.and_then(|seen| seen.agrees_with(&other_side)) {
            self.tally.note_wrong(format!("{}, as the second of two players: {why}", id.wallet()));
        }
    }

    /// Notes a failed send, whether or not it will be repeated.
    pub fn failed(&mut self, request: &mut Request, failure: Failure) {
        if let Op::Player(player, _) = request.op {
            self.ledger.detach(player, request.first_sent);
        }
        let (before, history) = (request.history, &mut request.history);
        history.failures = history.failures.saturating_add(1);
        history.refused |= matches!(failure, Failure::TryAgain | Failure::Unknown);
        history.lost |= matches!(failure, Failure::Lost | Failure::Unsent);
        history.in_doubt |= matches!(failure, Failure::Unknown | Failure::Lost);
        if let Some(second) = self.second_due(request.due) {
            second.refused += u64::from(request.history.refused && !before.refused);
            second.lost += u64::from(request.history.lost && !before.lost);
        }
    }

    pub fn give_up(&mut self, request: &Request, failure: Failure) {
        let in_doubt = request.history.in_doubt;
        match request.op {
            Op::Player(player, _) => self.ledger.give_up(player, request.first_sent, in_doubt),
            // The player stays unknown to the ledger, and is never used.
            Op::SignUp(_) => {}
            Op::Guild(op) => {
                self.tally.banks.entry(op.guild).or_default().doubted +=
                    i64::from(in_doubt && op.deposit)
            }
        }
        self.for_partners.extend(
            request
                .extras
                .partner
                .map(|partner| PartnerNews { partner, end: End::GivenUp { in_doubt } }),
        );
        if self.window.offset(request.due).is_some() {
            *self.tally.failures.entry(failure).or_default() += 1;
        }
        self.time(request, FAILED);
    }

    fn second_due(&mut self, due: Instant) -> Option<&mut Second> {
        let second = self.window.offset(due)?.as_secs() as usize;
        Some(self.tally.regions.entry(self.population.region).or_default().second(second))
    }

    fn time(&mut self, request: &Request, latency: Duration) {
        if let Some(second) = self.second_due(request.due) {
            second.series.entry(request.series).or_default().record(latency);
        }
    }
}
