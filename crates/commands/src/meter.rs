//! Counts one request's work against the limits.

use std::cell::{Cell, OnceCell};

use crate::{Reply, limits};

/// A step is about 5 ns of work. It is counted, never timed, so that replay stops at the same
/// place.
pub mod cost {
    pub const CALL: usize = 40;
    pub const SCRIPT: usize = 500;
    /// Sorting one of a script's keys among the others.
    pub const KEY_SORTED: usize = 8;
    pub const CELL_READ: usize = 50;
    pub const CELL_VISITED: usize = 10;

    /// Finding a node of a collection's tree and a place in it, and decoding or encoding one of its
    /// items.
    pub const NODE_VISITED: usize = 8;
    pub const NODE_ITEM: usize = 3;
    /// Adding, moving or removing a member, beside the nodes on its paths.
    pub const MEMBER_CHANGED: usize = 120;
    /// Sorting a member among others, or finding it among them.
    pub const MEMBER_SORTED: usize = 30;

    /// The store's part in reading a cell by its name, in starting a walk, and in each cell of that
    /// walk.
    pub const LOOKUP: usize = 200;
    pub const SEEK: usize = 400;
    pub const NEXT: usize = 25;
    /// The log's part in writing a field.
    pub const FIELD_WRITE: usize = 100;

    /// The store's part in reading a cell of this many bytes. It keeps longer values in files of
    /// their own.
    pub fn reading(bytes: usize) -> usize {
        bytes / 16 + if bytes >= 512 { LOOKUP } else { 0 }
    }

    /// The memory for a node that is read or written: the leader's cache, the log's tail, and
    /// freeing it.
    pub fn holding_node(bytes: usize) -> usize {
        80 + bytes / 6
    }

    /// Reading a double from a text of this many bytes.
    pub fn parsing(bytes: usize) -> usize {
        10 + 2 * bytes
    }

    /// Printing a double [without the C library](crate::text::everyday_double).
    pub const EVERYDAY_DOUBLE: usize = 16;

    /// Printing a double. The C library works with all its digits, which are more the further it is
    /// from one.
    pub fn printing(number: f64) -> usize {
        100 + (number.abs().to_bits() >> 52).abs_diff(1023) as usize / 4
    }

    pub fn copying(bytes: usize) -> usize {
        bytes / 32
    }

    /// Looking at each bit, a word at a time.
    pub fn comparing(bytes: usize) -> usize {
        bytes / 16
    }
}

#[derive(Default)]
pub struct Meter {
    steps: Cell<usize>,
    /// The store's steps. They count towards the limit on all the work, but not towards making a
    /// script long.
    store_steps: Cell<usize>,
    /// Set while a script runs that must be brief.
    is_brief: Cell<bool>,
    /// While a command runs on a [ration](crate::effort): the count of steps beyond which it will
    /// be postponed.
    ration_ends_at: Cell<Option<usize>>,
    /// See [`crate::program::Program::knows_jobs`].
    knows_jobs: Cell<bool>,
    /// That of the request.
    pub release: Cell<crate::Release>,
    /// The request is one command, so a page of a scan may take all its steps, and a move more.
    pub allows_long_pages: Cell<bool>,
    /// What it may take beyond the usual limit.
    extra_steps: Cell<usize>,
    written_bytes: Cell<usize>,
    written_fields: Cell<usize>,
    /// Once set, the whole request fails with this and changes nothing. Neither `pcall` nor the
    /// rest of a MULTI block goes on past it.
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

    pub fn knows_jobs(&self) -> bool {
        self.knows_jobs.get()
    }

    pub fn set_knows_jobs(&self, knows_jobs: bool) {
        self.knows_jobs.set(knows_jobs);
    }

    /// Halts now if a command is about to go through more than `most` members, which would run
    /// into another limit only after holding the thread.
    pub fn foresee(&self, members: usize, most: usize) -> Result<(), Reply> {
        let members = if self.knows_jobs() { members } else { 0 };
        self.check("the number of members that this command handles", members, most)
    }

    /// Called between a search and its move, so that a lone command may do as much of each as its
    /// own limit allows. A third more steps are enough for that.
    pub fn make_room_for_move(&self) {
        if self.allows_long_pages.get() {
            self.extra_steps.set((self.steps() + self.store_steps()).min(limits::STEPS / 3));
        }
    }

    pub fn charge(&self, steps: usize) -> Result<(), Reply> {
        self.steps.set(self.steps.get().saturating_add(steps));
        if self.steps.get() <= self.step_limit() && self.store_steps() <= self.all_steps() {
            return Ok(());
        }
        Err(self
            .halt(limits::exceeded("the work of this script or request, in steps,", limits::STEPS)))
    }

    /// Charges for work that is yet to be done and may be long. It also fails if the request is
    /// sure to be postponed.
    pub fn charge_ahead(&self, steps: usize) -> Result<(), Reply> {
        self.charge(steps)?;
        match self.ration_ends_at.get() {
            Some(end) if self.steps() > end => Err(self.halt(Reply::error("ERR postponed"))),
            _ => Ok(()),
        }
    }

    /// The caller must postpone the request if it takes more than `steps` from now on.
    pub fn set_ration(&self, steps: Option<usize>) {
        self.ration_ends_at.set(steps.map(|steps| self.steps() + steps));
    }

    pub fn charge_store(&self, steps: usize) -> Result<(), Reply> {
        self.store_steps.set(self.store_steps() + steps);
        self.charge(0)
    }

    pub fn store_steps(&self) -> usize {
        self.store_steps.get()
    }

    pub fn steps_left(&self) -> usize {
        self.step_limit().saturating_sub(self.steps.get())
    }

    fn all_steps(&self) -> usize {
        limits::STEPS + self.extra_steps.get()
    }

    fn step_limit(&self) -> usize {
        let limit = self.all_steps().saturating_sub(self.store_steps());
        if self.is_brief.get() { limit.min(limits::BRIEF_STEPS) } else { limit }
    }

    pub fn set_brief(&self, is_brief: bool) {
        self.is_brief.set(is_brief);
    }

    pub fn charge_write(&self, bytes: usize) -> Result<(), Reply> {
        self.written_bytes.set(self.written_bytes.get() + bytes);
        self.check(
            "what the request writes, in bytes,",
            self.written_bytes.get(),
            limits::EFFECT_BYTES,
        )
    }

    /// Counts a field that the request had not written before.
    pub fn count_field(&self) -> Result<(), Reply> {
        self.written_fields.set(self.written_fields.get() + 1);
        self.check(
            "the number of fields written",
            self.written_fields.get(),
            limits::REQUEST_FIELDS,
        )
    }

    pub fn written_bytes(&self) -> usize {
        self.written_bytes.get()
    }

    pub fn steps(&self) -> usize {
        self.steps.get()
    }
}
