//! A failed assertion is a finding like any other, and must not stop the other schedules.

use std::cell::RefCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use crate::check::{Promise, Violation};

thread_local! {
    /// Present while this thread is inside [`catch`].
    static CAUGHT: RefCell<Option<String>> = const { RefCell::new(None) };
}

pub fn catch(work: impl FnOnce() -> Result<(), Violation>) -> Result<(), Violation> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let is_wanted = cfg!(panic = "unwind") && std::env::var_os("RUST_BACKTRACE").is_none();
            let caught =
                CAUGHT.with_borrow_mut(|caught| caught.as_mut().map(|text| *text = info.to_string()));
            if caught.is_none() || !is_wanted {
                usual(info);
            }
        }));
    });
    CAUGHT.set(Some(String::new()));
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    let text = CAUGHT.take().unwrap_or_default();
    outcome.unwrap_or_else(|_| Err(Promise::NoPanic.broken(text.replace('\n', " "))))
}
