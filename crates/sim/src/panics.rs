//! A failed assertion is a finding like any other, and must not stop the other schedules.

use std::backtrace::Backtrace;
use std::cell::RefCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use crate::check::{Promise, Violation};

struct Caught {
    text: String,
    wants_backtrace: bool,
}

thread_local! {
    /// Present while this thread is inside [`catch`].
    static CAUGHT: RefCell<Option<Caught>> = const { RefCell::new(None) };
}

pub fn catch(
    wants_backtrace: bool,
    work: impl FnOnce() -> Result<(), Violation>,
) -> Result<(), Violation> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            CAUGHT.with_borrow_mut(|caught| match caught {
                Some(caught) => {
                    caught.text = info.to_string().replace('\n', " ");
                    if caught.wants_backtrace {
                        caught.text += &format!("\n{}", Backtrace::force_capture());
                    }
                }
                _ => usual(info),
            });
        }));
    });
    CAUGHT.set(Some(Caught { text: String::new(), wants_backtrace }));
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    let text = CAUGHT.take().map(|caught| caught.text).unwrap_or_default();
    // The executor turns a command's panic into a reply, but it is a bug all the same.
    outcome.ok().filter(|_| text.is_empty()).unwrap_or_else(|| Err(Promise::NoPanic.broken(text)))
}
