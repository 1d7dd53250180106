//! A lone node creates its cluster unasked, and cannot know whether a restore is to follow. So it
//! answers no read until a write, a restore or the operator has settled what it begins with.

use bytes::Bytes;
use onetrip_commands::{Reply, Spec};

use super::state::{Handled, Session};
use super::verbs::Verb;

const UNUSED: &str = "TRYAGAIN this node is new, and a restore may yet follow. To begin with no \
                      data, write a key or run `onetrip bootstrap`";

impl Session {
    pub(super) fn dispatch_before_first_write(&mut self, words: Vec<Bytes>) -> Handled {
        let writes = match (Verb::named(&words[0]), Spec::named(&words[0])) {
            // A batch's tokens would differ from its repeat's if some commands were refused here.
            (Some(Verb::Batch | Verb::Once | Verb::FCall | Verb::FlushDb | Verb::FlushAll), _) => {
                true
            }
            (Some(Verb::Scan | Verb::Keys | Verb::DbSize | Verb::RandomKey | Verb::FCallRo), _) => {
                false
            }
            (None, Some(spec)) if spec.name != "time" => spec.writes,
            _ => return self.dispatch(words),
        };
        match (writes && self.may_write(), self.is_logged_in()) {
            (_, false) => self.dispatch(words),
            (false, _) => Err(Reply::error(UNUSED)),
            (true, _) => self.after(self.shared.admin.begin_empty(), |session, has_begun| {
                if has_begun { session.admit(words) } else { Err(Reply::error(UNUSED)) }
            }),
        }
    }
}
