//! All that the guest can ask of the host.
//!
//! A bug in Lua may let a script take the guest over. So every address and size that comes from the
//! guest is checked, and all that we do for it is charged to the meter.

use std::fmt;
use std::ptr::NonNull;
use std::sync::Arc;

use smallvec::SmallVec;
use wasmtime::{AsContextMut, Caller, Error, Linker, Memory, Result, StoreContextMut, TypedFunc};

use super::pages::Pages;
use super::values;
use crate::meter::{Meter, cost};
use crate::ops::Answer;
use crate::pace::Stopwatch;
use crate::{Reply, limits, sha1_hex};

/// A unit of fuel is one WebAssembly instruction, or one byte copied. The simplest of Lua's
/// instructions take about this many.
const FUEL_PER_STEP: u64 = 64;
/// The kernel must find and clear each new page, and later take it back.
const NEW_BYTES_PER_STEP: usize = 16;
const PAGE_BYTES: usize = 64 << 10;
const TRY_STEPS: usize = 20;
const THROW_STEPS: usize = 100;
const SHA1_STEPS: usize = 100;

/// Runs `redis.call`. It is never given an empty list.
pub type RunCommand<'a> = &'a mut dyn FnMut(&[&[u8]]) -> Answer;

/// What one call into the guest may use.
pub struct Run<'a> {
    pub meter: &'a Meter,
    pub command: RunCommand<'a>,
    pub stopwatch: Option<&'a mut Stopwatch>,
}

/// Why the host unwinds the guest.
#[derive(Debug)]
pub enum Stop {
    /// Lua's `longjmp`, which ends at the nearest `try`. The guest can catch nothing else.
    Throw,
    Limit(Reply),
    Time(Reply),
}

impl fmt::Display for Stop {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{self:?}")
    }
}

impl std::error::Error for Stop {}

/// Calls the guest's function at an address, with two arguments.
type CallByAddress = TypedFunc<(u32, u32, u32), ()>;

/// The host's state for one instance of the guest.
#[derive(Default)]
pub struct Host {
    /// Points into the frame of [`with_run`], and is `None` outside it.
    run: Option<NonNull<Run<'static>>>,
    /// The fuel that the guest had when the meter was last brought up to date.
    fuel: u64,
    pub memory: Option<Memory>,
    pub pages: Option<Arc<Pages>>,
    /// How often the memory has been set to an image.
    pub restores: u64,
    pub call: Option<Arc<CallByAddress>>,
    /// What is being sent to the guest.
    pub outgoing: Vec<u8>,
}

// SAFETY: `run` is followed only within `with_run`, on the thread that set it.
unsafe impl Send for Host {}

pub type Context<'a> = StoreContextMut<'a, Host>;

impl Host {
    fn run(&mut self) -> &mut Run<'static> {
        // SAFETY: the guest runs only within `with_run`, which holds the only other reference and
        // does not use it. Nothing that is borrowed through this outlives the host function that
        // asked.
        unsafe { self.run.expect("a run is in progress").as_mut() }
    }

    pub fn pages(&self) -> &Pages {
        self.pages.as_ref().expect("they are set with the instance")
    }

    fn charge(&mut self, steps: usize) -> Result<()> {
        Ok(self.run().meter.charge(steps).map_err(Stop::Limit)?)
    }

    pub fn check_time(&mut self) -> Result<()> {
        Ok(self
            .run()
            .stopwatch
            .as_deref_mut()
            .map_or(Ok(()), Stopwatch::check)
            .map_err(Stop::Time)?)
    }
}

/// Lets `work` call the guest, at the expense of `run`.
pub fn with_run<T>(
    context: &mut Context,
    mut run: Run,
    work: impl FnOnce(&mut Context) -> Result<T>,
) -> Result<T> {
    context.data_mut().run = Some(NonNull::from(&mut run).cast());
    let result = refuel(context).and_then(|()| work(context));
    // If the guest ran out of fuel, this is what halts the meter.
    let charged = charge_fuel(context);
    context.data_mut().run = None;
    charged.and(result)
}

/// Gives the guest one step more than is left, so that running dry is going over the limit.
fn refuel(context: &mut Context) -> Result<()> {
    let fuel = (context.data_mut().run().meter.steps_left() as u64 + 1) * FUEL_PER_STEP;
    context.data_mut().fuel = fuel;
    context.set_fuel(fuel)
}

fn charge_fuel(context: &mut Context) -> Result<()> {
    let left = context.get_fuel()?;
    let burnt = std::mem::replace(&mut context.data_mut().fuel, left) - left;
    context.data_mut().charge(burnt.div_ceil(FUEL_PER_STEP) as usize)
}

/// The guest's fuel and the host's work come out of one budget, so each crossing settles up.
pub fn metered<T>(
    context: &mut Context,
    work: impl FnOnce(&mut Context) -> Result<T>,
) -> Result<T> {
    charge_fuel(context)?;
    let result = work(context)?;
    refuel(context).map(|()| result)
}

pub fn memory(context: &Context) -> Memory {
    context.data().memory.expect("it is set with the instance")
}

pub fn slice(memory: &[u8], address: usize, size: usize) -> Result<&[u8]> {
    memory
        .get(address..address + size)
        .ok_or_else(|| Error::msg("an address outside the guest's memory"))
}

/// The bytes that the pair of an address and a size at `pair` stands for.
pub fn indirect_slice(memory: &[u8], pair: usize) -> Result<&[u8]> {
    let number =
        |at| Ok::<_, Error>(u32::from_le_bytes(slice(memory, at, 4)?.try_into()?) as usize);
    slice(memory, number(pair)?, number(pair + 4)?)
}

fn check_memory(meter: &Meter, size: usize) -> Result<()> {
    Ok(meter
        .check("the script's memory in bytes", size, limits::SCRIPT_MEMORY_BYTES)
        .map_err(Stop::Limit)?)
}

/// Makes the memory at least `size` bytes long.
pub fn grow(context: &mut Context, size: usize) -> Result<()> {
    let memory = memory(context);
    let old_size = memory.data_size(&*context);
    if size <= old_size {
        return Ok(());
    }
    metered(context, |context| {
        check_memory(context.data_mut().run().meter, size)?;
        let pages = (size - old_size).div_ceil(PAGE_BYTES);
        context.data_mut().charge(pages * PAGE_BYTES / NEW_BYTES_PER_STEP)?;
        if let Err(error) = memory.grow(&mut *context, pages as u64) {
            crate::panics::fail_node(&format!("no memory for a script: {error}"));
        }
        // One instruction can fill all the new pages, and can't be interrupted while the kernel
        // supplies them. So we touch them first, with an eye on the stopwatch.
        let (memory, host) = memory.data_and_store_mut(context);
        for page in memory[old_size..].chunks_mut(PAGE_BYTES) {
            page.iter_mut().step_by(4096).for_each(|byte| *byte = 0);
            host.check_time()?;
        }
        Ok(())
    })
}

/// Puts [`Host::outgoing`] at `address`, and gives its size.
pub fn send(context: &mut Context, address: usize) -> Result<u32> {
    let size = context.data().outgoing.len();
    grow(context, address + size)?;
    let (memory, host) = memory(context).data_and_store_mut(context);
    host.pages().allow(address..address + size);
    memory[address..address + size].copy_from_slice(&host.outgoing);
    Ok(size as u32)
}

fn command(context: &mut Context, words: u32, count: u32, reply_address: u32) -> Result<u32> {
    metered(context, |context| {
        let (memory, host) = memory(context).data_and_store_mut(context);
        host.charge(count as usize)?;
        wasmtime::ensure!(count > 0, "a command with no name");
        let words =
            (0..count as usize).map(|index| indirect_slice(memory, words as usize + 8 * index));
        let words: SmallVec<[_; 8]> = words.collect::<Result<_>>()?;
        let reply = (host.run().command)(&words).unwrap_or_else(|error| error);
        host.run().meter.running().map_err(Stop::Limit)?;
        let size = reply.size();
        host.charge(cost::copying(size))?;
        check_memory(host.run().meter, size)?;
        host.outgoing.clear();
        values::write_reply(&mut host.outgoing, &reply);
        Ok(())
    })?;
    send(context, reply_address as usize)
}

fn sha1(context: &mut Context, text: u32, size: u32, digits: u32) -> Result<()> {
    metered(context, |context| {
        context.data_mut().charge(SHA1_STEPS + size as usize / 2)?;
        let memory = memory(context);
        let hex = sha1_hex(slice(memory.data(&*context), text as usize, size as usize)?);
        Ok(memory.write(context, digits as usize, hex.as_bytes())?)
    })
}

/// Lua's `setjmp`: see `guest/setjmp.h`.
fn try_call(context: &mut Context, arguments: (u32, u32, u32)) -> Result<()> {
    metered(context, |context| context.data_mut().charge(TRY_STEPS))?;
    let call = context.data().call.clone().expect("it is set with the instance");
    match call.call(&mut *context, arguments) {
        Err(error) if matches!(error.downcast_ref(), Some(Stop::Throw)) => {
            metered(context, |context| context.data_mut().charge(THROW_STEPS))
        }
        result => result,
    }
}

pub fn define_imports(linker: &mut Linker<Host>) -> Result<()> {
    linker.func_wrap("host", "command", |mut caller: Caller<Host>, words, count, reply| {
        command(&mut caller.as_context_mut(), words, count, reply)
    })?;
    linker.func_wrap("host", "sha1", |mut caller: Caller<Host>, text, size, digits| {
        sha1(&mut caller.as_context_mut(), text, size, digits)
    })?;
    linker.func_wrap("host", "grow", |mut caller: Caller<Host>, size: u64| {
        grow(&mut caller.as_context_mut(), size as usize)
    })?;
    linker.func_wrap("host", "try", |mut caller: Caller<Host>, function, state, data| {
        try_call(&mut caller.as_context_mut(), (function, state, data))
    })?;
    linker.func_wrap("host", "throw", || -> Result<()> { Err(Stop::Throw.into()) })?;
    Ok(())
}
