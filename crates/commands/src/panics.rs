//! Which panics end the process.
//!
//! A broken invariant must stop the whole node, since a half-dead one would keep its leaderships.
//! But a command that panics would do so again on each leader that replays it, and stop them all. A
//! command changes nothing until its outcome is logged, so its panic can safely become an error
//! reply instead. The command is a pure function of its keys, so a replay panics too, and gives the
//! same reply. Expiring a key is as pure, so its panic fails the requests on that key, and the
//! sweep passes it by.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};

use bytes::Bytes;

use crate::{Cells, NextName, Reply, VisitOrPause};

thread_local! {
    /// Whether a panic on this thread, at this moment, would be a command's. Unwinding leaves it as
    /// it was.
    static IN_COMMAND: Cell<bool> = const { Cell::new(false) };
}

/// Makes every panic but a command's abort the process before anything unwinds. Call it first in
/// `main`.
pub fn abort_on_panic_outside_commands() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        report(info);
        if !is_panic_contained() {
            std::process::abort();
        }
    }));
}

/// Whether a panic on this thread would be a command's. A hook must abort at any other.
pub fn is_panic_contained() -> bool {
    IN_COMMAND.get()
}

/// Runs a command, and turns its panic into an error. The caller must discard whatever `work`
/// changed.
pub(crate) fn contain<T>(work: impl FnOnce() -> T) -> Result<T, Reply> {
    let outer = IN_COMMAND.replace(true);
    match panic::catch_unwind(AssertUnwindSafe(work)) {
        Err(panic) if !IN_COMMAND.get() => panic::resume_unwind(panic),
        result => {
            IN_COMMAND.set(outer);
            // The panic's own text stays out of the reply, since it may differ between builds.
            result.map_err(|_| {
                Reply::error("ERR internal error, which the leader has logged; nothing was changed")
            })
        }
    }
}

/// For a failure of this machine during a command. A replay elsewhere would succeed, so it is no
/// reply.
pub(crate) fn fail_node(why: &str) -> ! {
    IN_COMMAND.set(false);
    panic!("{why}");
}

fn with_flag<T>(in_command: bool, work: impl FnOnce() -> T) -> T {
    let outer = IN_COMMAND.replace(in_command);
    let result = work();
    IN_COMMAND.set(outer);
    result
}

/// A node's store. Its panics are the node's own, such as a failed disk, even if a command was
/// reading.
pub(crate) struct Uncontained<'a>(pub &'a dyn Cells);

impl Cells for Uncontained<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        with_flag(false, || self.0.get(cell))
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        with_flag(false, || {
            self.0.scan(from, until, &mut |cell, value| with_flag(true, || visit(cell, value)))
        });
    }

    fn scan_run(
        &self,
        from: &[u8],
        until: &[u8],
        next: NextName,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        let visit = &mut |cell: &[u8], value: &[u8]| with_flag(true, || visit(cell, value));
        with_flag(false, || self.0.scan_run(from, until, next, visit));
    }

    fn scan_resumably(&self, from: &[u8], until: &[u8], visit: VisitOrPause) {
        with_flag(false, || {
            self.0.scan_resumably(from, until, &mut |cell, value| {
                with_flag(true, || visit(cell, value))
            })
        });
    }

    fn scan_names(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool) {
        with_flag(false, || {
            self.0.scan_names(from, until, &mut |cell| with_flag(true, || visit(cell)))
        });
    }
}

#[cfg(test)]
pub(crate) mod tests;
