//! Counts one request's work against the limits.

use std::cell::{Cell, OnceCell};

use crate::{Reply, limits};

/// A step is about 5 ns of work. It is counted, never timed, so that replay stops at the same place.
pub mod cost {
    pub const CALL: usize = 40;
    pub const SCRIPT: usize = 500;
    pub const CELL_READ: usize = 50;
    pub const CELL_VISITED: usize = 10;

    pub fn copying(bytes: usize) -> usize {
        bytes / 32
    }
}

#[derive(Default)]
pub struct Meter {
    steps: Cell<usize>,
    /// Set while a script runs that must be brief.
    is_brief: Cell<bool>,
    written_bytes: Cell<usize>,
    /// Once set, the whole request fails with this and changes nothing. Neither `pcall` nor the rest of
    /// a MULTI block goes on past it.
    halt: OnceCell<Reply>,
}

impl Meter {
    /// Gives back the first reason to halt.
    pub fn halt(&self, reason: Reply) -> Reply {
        self.halt.get_or_init(|| reason).clone()
    }

    pub fn running(&self) -> Result<(), Reply> {
        self.halt.get().map_or(Ok(()), |reason| Err(reason.clone()))
    }

    pub fn check(&self, what: &str, size: usize, limit: usize) -> Result<(), Reply> {
        limits::check(what, size, limit).map_err(|reason| self.halt(reason))
    }

    pub fn charge(&self, steps: usize) -> Result<(), Reply> {
        self.steps.set(self.steps.get().saturating_add(steps));
        self.check("the work of this script or request, in steps,", self.steps.get(), self.step_limit())
    }

    pub fn steps_left(&self) -> usize {
        self.step_limit().saturating_sub(self.steps.get())
    }

    fn step_limit(&self) -> usize {
        if self.is_brief.get() { limits::BRIEF_STEPS } else { limits::STEPS }
    }

    pub fn set_brief(&self, is_brief: bool) {
        self.is_brief.set(is_brief);
    }

    pub fn charge_write(&self, bytes: usize) -> Result<(), Reply> {
        self.written_bytes.set(self.written_bytes.get() + bytes);
        self.check("what the request writes, in bytes,", self.written_bytes.get(), limits::EFFECT_BYTES)
    }

    pub fn written_bytes(&self) -> usize {
        self.written_bytes.get()
    }

    pub fn steps(&self) -> usize {
        self.steps.get()
    }
}
