//! Charges for Lua's walks along hash chains, and ends a run in the middle of one if need be.
//!
//! Lua's hashes are fixed, so a script can make its keys or strings collide. One instruction that grows such
//! a table takes the square of their number, and Lua's hook comes only between instructions. So `hops.h`
//! has Lua report every *hop* from one link of a chain to the next. The count depends on the heap's contents
//! alone, so a replay stops at the same hop. The half-built table is never used: nothing can catch a limit,
//! and the next run restores the heap.

use std::cell::Cell;
use std::ptr;

use mlua_sys as ffi;

use super::stack::Stack;
use crate::Reply;
use crate::meter::Meter;

const HOPS_PER_STEP: usize = 2;

thread_local! {
    // Lua's hash functions are not told whose tables they walk, but a thread runs one script at a time.
    static TAKEN: Cell<usize> = const { Cell::new(0) };
    static ALLOWED: Cell<usize> = const { Cell::new(usize::MAX) };
    static WATCHED: Cell<*mut ffi::lua_State> = const { Cell::new(ptr::null_mut()) };
}

/// Stops `work` as if out of memory once it has taken more than `allowed` hops, and then says false.
pub fn within<T>(stack: Stack, allowed: usize, work: impl FnOnce() -> T) -> (T, bool) {
    TAKEN.set(0);
    ALLOWED.set(allowed);
    WATCHED.set(stack.0);
    let outcome = work();
    WATCHED.set(ptr::null_mut());
    (outcome, TAKEN.get() <= ALLOWED.get())
}

/// With one hop more, [`charge`] is sure to fail.
pub fn affordable(meter: &Meter) -> usize {
    (meter.steps_left() + 1) * HOPS_PER_STEP
}

/// Charges `steps`, and the hops since the last time. Lua can't be stopped under our own functions, so
/// each loop of theirs that makes strings or walks tables must call this on every turn.
pub fn charge(meter: &Meter, steps: usize) -> Result<(), Reply> {
    let outcome = meter.charge(steps.saturating_add(TAKEN.replace(0) / HOPS_PER_STEP));
    ALLOWED.set(affordable(meter));
    outcome
}

#[unsafe(no_mangle)]
extern "C" fn onetrip_count_hops(hops: usize) -> *mut ffi::lua_State {
    let taken = TAKEN.get().wrapping_add(hops);
    TAKEN.set(taken);
    if taken <= ALLOWED.get() {
        return ptr::null_mut();
    }
    let state = WATCHED.get();
    if !state.is_null() && Stack(state).heap(|heap| heap.is_enforcing()) { state } else { ptr::null_mut() }
}
