//! BLPOP and its kin, outside a block. As in Redis, the connection starts nothing else meanwhile.

use onetrip_commands::blocking::BlockingPop;
use onetrip_commands::{Once, Op};

use super::batch::SKIPPED;
use super::state::{Handled, Session};

impl Session {
    pub(super) fn pop_or_wait(&mut self, op: Op, mut once: Option<Once>) -> Handled {
        self.send_round();
        if let Some(batch) = &self.batch {
            let Some(place) = batch.unanswered_place() else { return self.answer(SKIPPED) };
            once = once.or_else(|| self.token_for(std::slice::from_ref(&op), place));
        }
        let (pop, arrived_after) = (BlockingPop::new(op)?, self.arrived_after);
        self.after_earlier(async {}, move |session, ()| {
            session.arrived_after = arrived_after;
            session.begin_pop(pop, once)
        })
    }

    fn begin_pop(&mut self, pop: BlockingPop, once: Option<Once>) -> Handled {
        let sent = self.time_of_sending(false)?;
        self.is_blocked = true;
        let waited = self.batch.as_ref().map(|batch| batch.age.unwrap_or_default());
        self.after(
            self.shared.services.waiters.clone().pop(pop, once, sent, waited),
            |session, reply| {
                session.is_blocked = false;
                session.answer(session.version.reply_of_shard(reply?))
            },
        )
    }

    /// Whether it waits for an element. Its connection must then watch for the client to leave.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked && self.suspended.is_some()
    }
}
