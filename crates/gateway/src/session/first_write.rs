//! A lone node creates its cluster unasked, and cannot know whether a restore is to follow. So it
//! answers no read until a write, a restore or the operator has settled what it begins with.

use bytes::Bytes;
use onetrip_commands::{Op, Reply, is_option};

use super::state::{Handled, Session};
use super::verbs::Verb;

const UNUSED: &str = "TRYAGAIN this node is new, and a restore may yet follow. To begin with no \
                      data, write a key or run `onetrip bootstrap`";

/// `None` if the command neither reads nor writes keys. A refusal fails the rest of its batch too,
/// so the repeat has the tokens of any other send.
fn writes_data(words: &[Bytes]) -> Option<bool> {
    match Verb::named(words.first()?) {
        Some(Verb::Once) => {
            let has_life = is_option(words.get(2)?, "px");
            let command = words.get(if has_life { 4 } else { 2 }..)?;
            (Verb::named(command.first()?) != Some(Verb::Once)).then(|| writes_data(command))?
        }
        Some(Verb::FCall | Verb::FlushDb | Verb::FlushAll) => Some(true),
        Some(
            Verb::Scan | Verb::Keys | Verb::DbSize | Verb::RandomKey | Verb::Memory | Verb::FCallRo,
        ) => Some(false),
        Some(_) => None,
        None if is_option(&words[0], "time") => None,
        None => Op::parse(words.to_vec()).ok().map(|op| op.writes()),
    }
}

impl Session {
    pub(super) fn dispatch_before_first_write(&mut self, words: Vec<Bytes>) -> Handled {
        let Some(writes) = writes_data(&words) else { return self.dispatch(words) };
        match (writes && self.may_write(), self.is_logged_in()) {
            (_, false) => self.dispatch(words),
            (false, _) => Err(Reply::error(UNUSED)),
            (true, _) => self.after(self.shared.admin.begin_empty(), |session, has_begun| {
                if has_begun { session.admit(words) } else { Err(Reply::error(UNUSED)) }
            }),
        }
    }
}
