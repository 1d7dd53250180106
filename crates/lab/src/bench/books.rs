//! What becomes of each request: it is checked, timed and counted.

use std::time::{Duration, Instant};

use super::ledger::{Ledger, Verdict};
use super::plan::Roster;
use super::tally::{FAILED, Failure, SLOT_MS, Series, Tally};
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
    Guild(GuildOp),
}

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub op: Op,
    pub series: Series,
    /// Latency counts from here, however late or often the request is sent.
    pub due: Instant,
    pub token: Option<u64>,
    /// It has failed before, and the books hold it as a write in doubt.
    pub is_repeat: bool,
}

pub(super) struct Books {
    pub roster: Roster,
    pub ledger: Ledger,
    pub tally: Tally,
    pub window: Window,
}

impl Books {
    /// Checks and times a reply, unless it is one of the two errors that leave the request undone.
    pub fn answered(&mut self, request: &Request, reply: &Frame<&[u8]>, now: Instant) -> Result<(), Failure> {
        let refused = reply.is_error("TRYAGAIN");
        if let Frame::Error(text) = reply
            && (refused || reply.is_error("UNKNOWN"))
        {
            self.tally.note_error(&String::from_utf8_lossy(text), 1);
            if refused {
                self.tally.refusals.record(now - request.due);
            }
            return Err(if refused { Failure::TryAgain } else { Failure::Unknown });
        }
        self.tally.replies_checked += 1;
        if let Err(why) = self.check(request, reply) {
            let what = match request.op {
                Op::Player(player, op) => format!("{op:?} by {}", self.roster.id(player).wallet()),
                Op::Guild(op) => format!("{op:?}"),
            };
            self.tally.note_wrong(format!("{what}: {why}"));
        }
        self.time(request, now - request.due);
        if let Some(offset) = self.window.offset(now).filter(|_| request.series.is_write()) {
            let second =
                self.tally.regions.entry(self.roster.region).or_default().second(offset.as_secs() as usize);
            second.acknowledged += 1;
            second.busy_slots |= 1 << (offset.subsec_millis() as usize / SLOT_MS);
        }
        Ok(())
    }

    fn check(&mut self, request: &Request, reply: &Frame<&[u8]>) -> Verdict {
        match request.op {
            Op::Player(player, op) if request.is_repeat => self.ledger.resolve(player, op, reply),
            Op::Player(player, op) => self.ledger.confirm(player, self.roster.id(player), op, reply),
            Op::Guild(GuildOp { guild, deposit, seen }) => {
                let balance = if *reply == Frame::Nil { Some(0) } else { reply.int() };
                let balance = balance.ok_or_else(|| format!("the reply was {reply}"))?;
                let bank = self.tally.banks.entry(guild).or_default();
                bank.highest_reply = bank.highest_reply.max(balance);
                if deposit {
                    bank.deposits += 1;
                    bank.doubted -= i64::from(request.is_repeat);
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

    /// Notes a failed send. If the write may have been applied, or will be repeated, it is in doubt.
    pub fn failed(&mut self, request: &Request, failure: Failure) {
        let in_doubt = request.token.is_some() || matches!(failure, Failure::Unknown | Failure::Lost);
        match request.op {
            _ if !in_doubt || request.is_repeat || !request.series.is_write() => {}
            Op::Player(player, op) => self.ledger.doubt(player, op),
            Op::Guild(op) => self.tally.banks.entry(op.guild).or_default().doubted += 1,
        }
    }

    pub fn give_up(&mut self, request: &Request, failure: Failure) {
        if self.window.offset(request.due).is_some() {
            *self.tally.failures.entry(failure).or_default() += 1;
        }
        self.time(request, FAILED);
    }

    fn time(&mut self, request: &Request, latency: Duration) {
        let Some(offset) = self.window.offset(request.due) else { return };
        let region = self.tally.regions.entry(self.roster.region).or_default();
        region.series.entry(request.series).or_default().record(latency);
        if request.series.is_player_write() {
            region.second(offset.as_secs() as usize).player_writes.record(latency);
            if request.series != Series::PlayerWrites {
                region.series.entry(Series::PlayerWrites).or_default().record(latency);
            }
        }
    }
}
