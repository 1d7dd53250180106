//! Sandboxed Lua 5.1 whose every run is a pure function of its script, arguments and keys.
//!
//! The whole interpreter lives in one [`heap::Heap`]. Once a script is compiled, that heap is copied out
//! as an *image*, and each run starts by copying the image back. So every run begins in the very same
//! interpreter, byte for byte: nothing survives from the run before, memory use does not depend on
//! history, and neither do the addresses by which Lua orders tables.
//!
//! Lua raises errors with `longjmp`, which must not skip a Rust destructor. Our functions therefore do
//! their work inside [`stack::host`], where Lua cannot raise, and raise only after leaving it.

mod bit;
mod convert;
mod heap;
mod hops;
mod json;
mod library;
mod metered;
mod pattern;
mod redis;
mod stack;

use std::ffi::c_int;
use std::ptr::{self, NonNull};
use std::time::Instant;

use foldhash::HashMap;
use mlua_sys as ffi;

use crate::meter::{Meter, cost};
use crate::ops::Answer;
use crate::pace::{BRIEF_MS, Pace, Stopwatch};
use crate::{Postponed, Reply, limits, sha1_hex};
use heap::{Heap, Image};
use stack::{Stack, Value};

/// Bound on the cached images. When it is reached they are all dropped, and compiled again as needed.
const CACHE_BYTES: usize = 16 << 20;
const INSTRUCTIONS_PER_CHECK: usize = 100;
/// A name takes a few hops, unless it was chosen to collide.
const COMPILING_HOPS_PER_BYTE: usize = 32;

/// Where an image's stack holds the error handler and the compiled script.
const HANDLER: c_int = 1;
const SCRIPT: c_int = 2;

pub struct Invocation<'a> {
    pub keys: &'a [&'a [u8]],
    pub argv: &'a [&'a [u8]],
    pub seed: u64,
    pub meter: &'a Meter,
    /// Runs `redis.call`. It is never given an empty list.
    pub call: &'a mut dyn FnMut(&[&[u8]]) -> Answer,
}

/// Costs nothing until the first script.
#[derive(Default)]
pub struct Interpreter {
    machine: Option<Machine>,
    pub pace: Option<Pace>,
    /// What the scripts of the current request may take.
    pub allowance: Allowance,
}

pub enum Allowance {
    /// Decided at the request's first script, so that a batch of many is never given up halfway.
    BriefIfTime,
    Brief(Option<Stopwatch>),
    Long(Option<Stopwatch>),
    /// A script was not run to its end, so the request's outcome is worthless.
    Exceeded(Postponed),
}

impl Allowance {
    /// Has the request treated like a long script: it is never replayed, and completes only once committed.
    pub fn insist_on_the_log(&mut self) {
        if !matches!(self, Allowance::Long(_)) {
            *self = Allowance::Exceeded(Postponed::Long);
        }
    }
}

impl Default for Allowance {
    fn default() -> Allowance {
        Allowance::Long(None)
    }
}

struct Machine {
    shared: NonNull<Shared>,
    stack: Stack,
    /// With the libraries and no script.
    blank: Image,
    /// By source.
    images: HashMap<Box<[u8]>, Image>,
    image_bytes: usize,
}

// SAFETY: the pointers lead only to memory that the machine owns, and Lua keeps no per-thread state.
unsafe impl Send for Machine {}

/// What Lua's callbacks can reach.
struct Shared {
    heap: Heap,
    /// Points into the frame of [`Machine::run`], and is null outside it.
    run: *mut Run<'static>,
}

struct Run<'a> {
    meter: &'a Meter,
    call: &'a mut dyn FnMut(&[&[u8]]) -> Answer,
    stopwatch: Option<&'a mut Stopwatch>,
    random: u64,
    /// Where the error that ended the script was raised.
    failed_at_line: c_int,
}

impl Interpreter {
    /// Says whether `source` compiles.
    pub fn check(&mut self, source: &[u8], meter: &Meter) -> Result<(), Reply> {
        self.within_allowance(meter, |machine, _| machine.load(source))
    }

    /// An error means that the script raised one or hit a limit. One that it returns is `Ok`.
    pub fn run(&mut self, source: &[u8], invocation: Invocation) -> Answer {
        self.within_allowance(invocation.meter, |machine, stopwatch| {
            machine.run(source, invocation, stopwatch)
        })
    }

    fn within_allowance<T>(
        &mut self,
        meter: &Meter,
        work: impl FnOnce(&mut Machine, Option<&mut Stopwatch>) -> Result<T, Reply>,
    ) -> Result<T, Reply> {
        let machine = self.machine.get_or_insert_with(Machine::new);
        if let Allowance::BriefIfTime = self.allowance {
            self.allowance = match &self.pace {
                Some(pace) if !pace.allows_brief() => Allowance::Exceeded(Postponed::Busy),
                pace => Allowance::Brief(pace.as_ref().map(|_| Stopwatch::start(BRIEF_MS))),
            };
        }
        let stopwatch = match &mut self.allowance {
            Allowance::Long(stopwatch) => return work(machine, stopwatch.as_mut()),
            Allowance::Brief(stopwatch) => stopwatch.as_mut(),
            Allowance::BriefIfTime | Allowance::Exceeded(_) => {
                return Err(meter.halt(Reply::error("ERR postponed")));
            }
        };
        let began = self.pace.is_some().then(Instant::now);
        meter.set_brief(true);
        let answer = work(machine, stopwatch);
        meter.set_brief(false);
        self.pace.iter_mut().zip(began).for_each(|(pace, began)| pace.note_brief(began));
        if meter.steps() > limits::BRIEF_STEPS {
            self.allowance = Allowance::Exceeded(Postponed::Long);
        }
        answer
    }
}

impl Machine {
    fn run(
        &mut self,
        source: &[u8],
        invocation: Invocation,
        mut stopwatch: Option<&mut Stopwatch>,
    ) -> Answer {
        let Invocation { keys, argv, seed, meter, call } = invocation;
        // Charged as if it had to be compiled, whether it is cached or not.
        meter.charge(cost::SCRIPT + source.len())?;
        check_time(stopwatch.as_deref_mut(), meter)?;
        self.load(source)?;
        let run = Run { meter, call, stopwatch, random: seed, failed_at_line: 0 };
        let (answer, _) =
            hops::within(self.stack, hops::affordable(meter), || self.call(source, keys, argv, run));
        self.stack.heap(Heap::release_pages);
        answer
    }

    /// Runs the script that has just been loaded.
    fn call(&self, source: &[u8], keys: &[&[u8]], argv: &[&[u8]], mut run: Run) -> Answer {
        let (stack, meter) = (self.stack, run.meter);
        for (name, words) in [("KEYS", keys), ("ARGV", argv)] {
            stack.push_table(words.len(), 0);
            for (index, word) in words.iter().enumerate() {
                stack.push_string(word);
                stack.set_index(index + 1);
                hops::charge(meter, 0)?;
            }
            stack.set_global(name);
        }

        // SAFETY: `run` outlives the call, and the stack holds the handler and the script.
        let status = unsafe {
            (*self.shared.as_ptr()).run = (&raw mut run).cast();
            stack.heap(|heap| heap.enforce_limits(true));
            let status = ffi::lua_pcall(stack.0, 0, 1, HANDLER);
            stack.heap(|heap| heap.enforce_limits(false));
            (*self.shared.as_ptr()).run = ptr::null_mut();
            status
        };
        stack.check_limits(meter).and_then(|()| match status {
            0 => convert::to_reply(stack, meter, 0),
            _ => Err(failure(stack, source, run.failed_at_line)),
        })
    }

    fn new() -> Machine {
        let shared = NonNull::from(Box::leak(Box::new(Shared { heap: Heap::new(), run: ptr::null_mut() })));
        // SAFETY: `shared` lives as long as the state, and allocation cannot fail while limits are off.
        let stack = unsafe {
            let state = ffi::lua_newstate(heap::allocate, shared.as_ptr().cast());
            // A collection's timing would show in the order of tables. Restoring an image frees everything.
            ffi::lua_gc(state, ffi::LUA_GCSTOP, 0);
            Stack(state)
        };
        library::open(stack);
        stack.push_function(library::note_failed_line);
        // SAFETY: the hook runs only inside `Machine::run`, since nothing else runs Lua code from here on.
        unsafe {
            ffi::lua_sethook(
                stack.0,
                Some(count_instructions),
                ffi::LUA_MASKCOUNT,
                INSTRUCTIONS_PER_CHECK as c_int,
            )
        };
        Machine { shared, stack, blank: stack.heap(Heap::image), images: HashMap::default(), image_bytes: 0 }
    }

    /// Leaves the interpreter as it was just after compiling `source` in a blank one.
    fn load(&mut self, source: &[u8]) -> Result<(), Reply> {
        let stack = self.stack;
        if let Some(image) = self.images.get(source) {
            stack.heap(|heap| heap.restore(image));
            return Ok(());
        }
        let words = source.split(|byte| !byte.is_ascii_alphabetic());
        let branches = words.filter(|word| matches!(*word, b"and" | b"or" | b"elseif" | b"break")).count();
        limits::check("the script's number of and, or, elseif and break", branches, limits::SCRIPT_BRANCHES)?;
        stack.heap(|heap| heap.restore(&self.blank));
        // Not charged to the meter, which must read the same whether the script was cached or not.
        let allowed = (cost::SCRIPT + source.len()) * COMPILING_HOPS_PER_BYTE;
        stack.heap(|heap| heap.enforce_limits(true));
        let (compiled, is_within) = hops::within(stack, allowed, || stack.compile(source, c"@user_script"));
        stack.heap(|heap| heap.enforce_limits(false));
        if !is_within {
            return Err(limits::exceeded(
                "the number of collisions among the script's names and constants",
                allowed,
            ));
        }
        if let Err(reason) = compiled {
            return Err(Reply::error(format!("ERR Error compiling script (new function): {reason}")));
        }
        assert_eq!(stack.height(), SCRIPT);
        let image = stack.heap(Heap::image);
        let bytes = source.len() + image.size();
        if self.image_bytes + bytes > CACHE_BYTES {
            self.images.clear();
            self.image_bytes = 0;
        }
        self.image_bytes += bytes;
        self.images.insert(source.into(), image);
        Ok(())
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        // SAFETY: it was leaked in `new`. The Lua state owns nothing outside the heap, so it needs no closing.
        drop(unsafe { Box::from_raw(self.shared.as_ptr()) });
    }
}

unsafe extern "C-unwind" fn count_instructions(state: *mut ffi::lua_State, _: *mut ffi::lua_Debug) {
    // One instruction can join or compare two strings, so long strings make all of them dearer.
    // SAFETY: Lua calls this during a run.
    unsafe {
        stack::host(state, |stack, run| {
            run.meter
                .charge(INSTRUCTIONS_PER_CHECK * (1 + stack.heap(|heap| heap.largest_string() / 2048)))?;
            check_time(run.stopwatch.as_deref_mut(), run.meter)?;
            Ok(0)
        });
    }
}

fn check_time(stopwatch: Option<&mut Stopwatch>, meter: &Meter) -> Result<(), Reply> {
    stopwatch.map_or(Ok(()), Stopwatch::check).map_err(|reason| {
        let reason = meter.halt(reason);
        // This makes a brief script long. It also ends a batch of transactions, whose others are not to blame.
        _ = meter.charge(limits::STEPS);
        reason
    })
}

/// Words the error on top of the stack as Redis does.
fn failure(stack: Stack, source: &[u8], line: c_int) -> Reply {
    let quote = |text: &[u8]| String::from_utf8_lossy(&text[..text.len().min(4096)]).into_owned();
    let text = match stack.value(-1) {
        Value::Table => stack.string_field("err").map_or("ERR unknown error".into(), quote),
        Value::String(_) | Value::Number(_) => format!("ERR {}", quote(stack.text(-1).unwrap_or_default())),
        Value::Boolean(flag) => format!("ERR {flag}"),
        _ => "ERR nil".into(),
    };
    Reply::error(format!("{text} script: {}, on @user_script:{line}.", sha1_hex(source)))
}
