//! Runs each write at most once, and after the writes that it follows.
//!
//! A client retries a write under the same id until it has a final reply. The log has the id and
//! the reply of every write that ran, so a *repeat* is answered from there.
//!
//! A write that a gateway has forwarded has a second id, its [`Origin`], because the gateway may
//! send further *copies* of it through other sessions. Each copy is an ordinary request of its own
//! session, and is logged as one whether or not it runs. The copy that runs is logged under its
//! origin too, and the reply is kept there.
//!
//! A copy that has run may complete by the fast path, so its replay must run too. Whether it may
//! run depends on the other copies and on the writes that it follows. The copies share its keys, so
//! a replay keeps them in order as it does any conflicting writes. The writes that it follows are
//! committed before it completes, or else are replayed first, as earlier writes of its session. The
//! origin's watermark is different, since a write on any key moves it. So the watermark is never
//! taken as proof that a write has run, and it stands still during a replay.

use super::{Pipeline, commit_rule};
use crate::ids::{ClientId, Regions, RequestId, Seq, SessionId};
use crate::message::{Advice, Class, CommitRule, Origin, Position, Quorum, Request, WriteResult};
use crate::replica::leader::parked::Blocker;
use crate::replica::leader::tail::replies;
use crate::sabotage::{Break, broken};
use crate::state::DedupStatus;

/// What deduplication has made of a write.
#[derive(PartialEq)]
pub enum Deduplicated {
    /// It has never run, and may run now.
    New,
    /// It must not run. Its client has been told whatever there is to tell.
    Handled,
}

impl Pipeline<'_, '_> {
    /// Deals with a write that has run before. Fails while the log is full, or a write that it
    /// follows is missing.
    pub(super) fn deduplicate(
        &mut self,
        request: &Request,
        class: Class,
    ) -> Result<Deduplicated, Blocker> {
        let (id, now, tail) = (request.id, self.cx.now, &self.shard.tail);
        if tail.is_full(self.core) {
            self.refuse(id.session.client);
            return Err(Blocker::FullLog);
        }
        match tail.state().dedup_status(id) {
            DedupStatus::New if super::refuses_session(self.core, tail, id.session, class) => {
                self.refuse_in(class, id.session.client);
            }
            DedupStatus::New => return self.check_order(request),
            DedupStatus::Completed => {}
            status => {
                // A repeat is short to send, and can ask for a long reply.
                self.throttles.costly.check_may_read(now)?;
                let result = match (status, &request.origin) {
                    (
                        DedupStatus::Decided(WriteResult::Reply(_)) | DedupStatus::Stored,
                        Some(origin),
                    ) => self.result_of(origin),
                    (DedupStatus::Decided(WriteResult::Reply(_)), None)
                        if broken(Break::NoDeduplication) =>
                    {
                        return self.check_order(request);
                    }
                    (DedupStatus::Decided(result), _) => result,
                    _ => WriteResult::Reply(replies::read_stored(tail, self.cx.store, id)),
                };
                let bounds = &self.core.settings.bounds;
                self.throttles.costly.note_class_of_reply(bounds, class, result.reply_bytes(), now);
                self.answer_repeat(id, result);
            }
        }
        Ok(Deduplicated::Handled)
    }

    /// Holds a new write back until those that it follows are logged, and skips it if it is a copy
    /// that must not run.
    fn check_order(&mut self, request: &Request) -> Result<Deduplicated, Blocker> {
        self.check_follows(request.id.session, &request.follows)?;
        let skipped = request.origin.as_ref().filter(|origin| !self.shard.may_run_copy(origin));
        let Some(origin) = skipped else { return Ok(Deduplicated::New) };
        self.throttles.costly.check_may_read(self.cx.now)?;
        self.shard.log_skipped_copy(self.core, request, self.phase.watermarks(request));
        self.answer_repeat(request.id, self.result_of(origin));
        Ok(Deduplicated::Handled)
    }

    /// Fails until the session's writes with these numbers are all logged.
    pub(super) fn check_follows(&self, session: SessionId, follows: &[Seq]) -> Result<(), Blocker> {
        let mut ids = follows.iter().map(|&seq| RequestId { session, seq });
        let missing =
            ids.find(|&id| self.shard.tail.state().is_new(id) && !broken(Break::IgnoreFollows));
        missing.map_or(Ok(()), |missing| Err(Blocker::Write(missing)))
    }

    /// The result of a forwarded write, whichever of its copies ran.
    fn result_of(&self, origin: &Origin) -> WriteResult {
        let (tail, id) = (&self.shard.tail, origin.id());
        match tail.state().dedup_status(id) {
            DedupStatus::Decided(WriteResult::SessionExpired { horizon_ms }) => {
                WriteResult::OriginExpired { horizon_ms }
            }
            DedupStatus::Decided(result) => result,
            DedupStatus::Stored => {
                WriteResult::Reply(replies::read_stored(tail, self.cx.store, id))
            }
            DedupStatus::New | DedupStatus::Completed => WriteResult::NotRun,
        }
    }

    /// Sends a result that is in the log already. The first run may lie in an earlier term and may
    /// have met a conflict, so a repeat never takes the fast path.
    fn answer_repeat(&mut self, id: RequestId, mut result: WriteResult) {
        let (settings, now) = (&self.core.settings, self.cx.now);
        self.core.counters.repeated_writes += 1;
        self.throttles.costly.note_reply(&settings.bounds, result.reply_bytes(), now);
        // The client will date its next session by the horizon that we name, and the horizon goes
        // on moving. So we name the time that the clock which set it had reached, or the date by
        // which we judge sessions if that is later. That leaves the new session its whole life.
        if let WriteResult::SessionExpired { horizon_ms }
        | WriteResult::OriginExpired { horizon_ms } = &mut result
        {
            let date_ms = self.shard.tail.session_date_ms(now);
            *horizon_ms = horizon_ms.saturating_add(settings.session_ttl_ms).max(date_ms);
        }
        let mut position = self.after_all_logged(id.session.client);
        if broken(Break::RepeatIsFast) {
            position.commit_rule = CommitRule::Fast(Quorum { named: Regions::NONE, at_least: 1 });
        }
        self.reply(id, result, position, Advice::default());
    }

    /// A position that is final once everything logged so far is committed. `client` will be told
    /// when that is.
    pub(super) fn after_all_logged(&mut self, client: ClientId) -> Position {
        let index = self.shard.tail.open_index(self.core);
        self.shard.tail.notify(client);
        self.shard.tail.close_by(self.core, self.cx.now, 0);
        let commit_rule = commit_rule::ordered(&self.core.settings);
        let commit_rule = self.shard.rule_for_client(self.core, commit_rule, None);
        Position { view: self.shard.views.version(), index: Some(index), commit_rule }
    }
}
