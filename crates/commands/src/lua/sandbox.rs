//! One instance of the guest, and the images of its memory from which every call starts.

use std::ops::Range;
use std::sync::{Arc, LazyLock, Once};
use std::time::Duration;

use wasmtime::unix::StoreExt;
use wasmtime::{
    AsContextMut, Engine, Error, Global, InstancePre, Linker, Module, Result, Store, TypedFunc,
    UpdateDeadline, Val,
};

use super::host::{self, Context, Host, Run, Stop};
use super::pages::Pages;
use super::{config, values};
use crate::meter::Meter;
use crate::ops::Answer;
use crate::{Reply, panics};

/// The guest's memory starts with its stack, which grows down. `guest/build` sets both sizes.
const STACK_BYTES: usize = 32 << 10;
const INITIAL_BYTES: usize = 128 << 10;
/// Protecting the pages costs as much as setting them some tens of times. So it is done only for an
/// instance that is used again and again, and then rarely, to forget the pages that an unusual
/// script wrote.
const PROTECT_FIRST: u64 = 8;
const PROTECT_EVERY: u64 = 4096;
/// How often a running script looks at its stopwatch.
const TICK: Duration = Duration::from_millis(4);

static GUEST: LazyLock<InstancePre<Host>> = LazyLock::new(|| {
    let load = || {
        let engine = Engine::new(&config::config())?;
        let code = include_bytes!(concat!(env!("OUT_DIR"), "/lua.cwasm"));
        // SAFETY: build.rs made these bytes with the same version of wasmtime.
        let module = unsafe { Module::deserialize(&engine, code) }?;
        let mut linker = Linker::new(&engine);
        host::define_imports(&mut linker)?;
        // The C library's way to files and to `exit`.
        linker.define_unknown_imports_as_traps(&module)?;
        linker.instantiate_pre(&module)
    };
    load().unwrap_or_else(|error| {
        panics::fail_node(&format!("cannot load the script sandbox: {error}"))
    })
});

/// Lua with its libraries and no script.
static BLANK: LazyLock<Image> = LazyLock::new(|| {
    let run =
        Run { meter: &Meter::default(), command: &mut |_| Err(super::crashed()), stopwatch: None };
    let opened = Sandbox::new().enter(run, |context, exports| {
        exports.open.call(&mut *context, ())?;
        take_image(context, exports)
    });
    opened.unwrap_or_else(|_| panic!("Lua's libraries open"))
});

/// Has each running script look at its stopwatch. Call it every few milliseconds.
pub fn interrupt_scripts() {
    GUEST.module().engine().increment_epoch();
}

/// Starts a thread that does that.
pub fn start_ticking() {
    static STARTED: Once = Once::new();
    STARTED.call_once(|| {
        let tick = || {
            loop {
                std::thread::sleep(TICK);
                interrupt_scripts();
            }
        };
        std::thread::Builder::new()
            .name("script-timer".into())
            .spawn(tick)
            .expect("a thread can be started");
    });
}

/// The guest's memory between two calls.
pub struct Image {
    /// From the end of its stack to the top of its heap. All the rest is zero.
    bytes: Box<[u8]>,
    /// The pages of the initial memory that may differ from [`BLANK`]'s.
    own_pages: Vec<Range<usize>>,
}

impl Image {
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    fn heap_top(&self) -> usize {
        STACK_BYTES + self.size()
    }

    /// How many zeros the range begins with, and the bytes that follow them. Any more are zeros
    /// again.
    fn part(&self, range: &Range<usize>) -> (usize, &[u8]) {
        let within = |offset: usize| offset.saturating_sub(STACK_BYTES).min(self.size());
        (
            STACK_BYTES.saturating_sub(range.start).min(range.len()),
            &self.bytes[within(range.start)..within(range.end)],
        )
    }

    fn copy_to(&self, memory: &mut [u8], range: Range<usize>) {
        let (zeros, bytes) = self.part(&range);
        let (before, rest) = memory[range].split_at_mut(zeros);
        let (middle, after) = rest.split_at_mut(bytes.len());
        before.fill(0);
        middle.copy_from_slice(bytes);
        after.fill(0);
    }
}

/// Why a call into the guest has no result.
pub enum Failure {
    /// The same call always ends in this.
    Error(Reply),
    /// Its stopwatch stopped it.
    Time(Reply),
}

pub struct Sandbox {
    store: Store<Host>,
    exports: Exports,
}

struct Exports {
    stack_pointer: Global,
    open: TypedFunc<(), ()>,
    heap_top: TypedFunc<(), u32>,
    compile: TypedFunc<u32, u32>,
    run: TypedFunc<(u32, u64), u32>,
}

impl Sandbox {
    pub fn new() -> Sandbox {
        Sandbox::instantiate().unwrap_or_else(|error| {
            panics::fail_node(&format!("cannot make a script sandbox; is `ulimit -v` set? {error}"))
        })
    }

    fn instantiate() -> Result<Sandbox> {
        let mut store = Store::new(GUEST.module().engine(), Host::default());
        // Instantiating runs code that fills the memory.
        store.set_fuel(u64::MAX)?;
        store.set_epoch_deadline(u64::MAX / 2);
        let instance = GUEST.instantiate(&mut store)?;
        store.epoch_deadline_callback(|mut context| {
            context.data_mut().check_time().map(|()| UpdateDeadline::Continue(1))
        });
        store.data_mut().memory = instance.get_memory(&mut store, "memory");
        let memory = host::memory(&store.as_context_mut()).data_mut(&mut store);
        // SAFETY: the store owns both the memory and all that refers to the pages. Outside its
        // calls, which send signals to this handler, only `restore` and `host::send` write, and
        // they allow the pages first.
        unsafe {
            let pages = Arc::new(Pages::new(memory));
            store.data_mut().pages = Some(pages.clone());
            store.set_signal_handler(move |signal, info, _| {
                signal == libc::SIGSEGV && pages.handle_fault((*info).si_addr() as usize)
            });
        }
        store.data_mut().call = Some(Arc::new(instance.get_typed_func(&mut store, "call")?));
        let exports = Exports {
            stack_pointer: instance
                .get_global(&mut store, "__stack_pointer")
                .expect("it is exported"),
            open: instance.get_typed_func(&mut store, "open")?,
            heap_top: instance.get_typed_func(&mut store, "heap_top")?,
            compile: instance.get_typed_func(&mut store, "compile")?,
            run: instance.get_typed_func(&mut store, "run")?,
        };
        assert_eq!(exports.stack_pointer.get(&mut store).i32(), Some(STACK_BYTES as i32));
        Ok(Sandbox { store, exports })
    }

    /// Gives the image of Lua with `source` compiled in it.
    pub fn compile(&mut self, source: &[u8], run: Run) -> Result<Image, Failure> {
        let compiled = self.enter(run, |context, exports| {
            restore(context, exports, &BLANK)?;
            context.data_mut().outgoing.extend_from_slice(source);
            let size = host::send(context, BLANK.heap_top())?;
            Ok(match exports.compile.call(&mut *context, size)? {
                0 => {
                    let image = take_image(context, exports)?;
                    let pages = context.data().pages().all();
                    let own_pages =
                        pages.filter(|page| image.part(page) != BLANK.part(page)).collect();
                    Ok(Image { own_pages, ..image })
                }
                reason => Err(String::from_utf8_lossy(read(context, reason)?).into_owned()),
            })
        });
        compiled?.map_err(|reason| {
            Failure::Error(Reply::error(format!(
                "ERR Error compiling script (new function): {reason}"
            )))
        })
    }

    /// Runs the script `source`, of which `image` was compiled, on KEYS and ARGV.
    pub fn run(
        &mut self,
        (source, image): (&[u8], &Image),
        arguments: [&[&[u8]]; 2],
        seed: u64,
        run: Run,
    ) -> Result<Answer, Failure> {
        let meter = run.meter;
        self.enter(run, |context, exports| {
            restore(context, exports, image)?;
            arguments
                .iter()
                .for_each(|words| values::write_words(&mut context.data_mut().outgoing, words));
            let size = host::send(context, image.heap_top())?;
            let result = exports.run.call(&mut *context, (size, seed))?;
            host::metered(context, |context| {
                Ok(values::read_result(read(context, result)?, source, meter))
            })
        })
    }

    fn enter<T>(
        &mut self,
        run: Run,
        work: impl FnOnce(&mut Context, &Exports) -> Result<T>,
    ) -> Result<T, Failure> {
        self.store.set_epoch_deadline(1);
        let mut context = self.store.as_context_mut();
        let result = host::with_run(&mut context, run, |context| work(context, &self.exports));
        let has_grown = host::memory(&context).data_size(&context) > INITIAL_BYTES;
        self.store.data_mut().outgoing.clear();
        self.store.data_mut().outgoing.shrink_to(INITIAL_BYTES);
        let result = result.map_err(|error| self.explain(&error));
        // A memory cannot shrink, and its size decides which addresses trap. So the next call gets
        // a new one.
        if has_grown {
            *self = Sandbox::new();
        }
        result
    }

    fn explain(&mut self, error: &Error) -> Failure {
        let stack_pointer = self.exports.stack_pointer.get(&mut self.store).unwrap_i32();
        Failure::Error(match error.downcast_ref() {
            Some(Stop::Time(reason)) => return Failure::Time(reason.clone()),
            Some(Stop::Limit(reason)) => reason.clone(),
            _ if stack_pointer < 0 => Reply::error(
                "ERR stack overflow: the script's calls are too deep, or a pattern is too complex; \
                 nothing was changed",
            ),
            _ => super::crashed(),
        })
    }
}

/// Leaves every byte that the guest can reach as in `image`, so that not even a guest gone wild
/// sees an earlier call.
///
/// Invariant: a page that is read-only is as in [`BLANK`].
fn restore(context: &mut Context, exports: &Exports, image: &Image) -> Result<()> {
    host::grow(context, image.heap_top())?;
    let (memory, host) = host::memory(context).data_and_store_mut(&mut *context);
    host.restores += 1;
    if host.restores % PROTECT_EVERY == PROTECT_FIRST {
        host.pages().writable().for_each(|page| BLANK.copy_to(memory, page));
        host.pages().protect_all();
    }
    image.own_pages.iter().for_each(|page| host.pages().allow(page.clone()));
    host.pages().writable().for_each(|page| image.copy_to(memory, page));
    image.copy_to(memory, INITIAL_BYTES..image.heap_top().max(INITIAL_BYTES));
    exports.stack_pointer.set(context, Val::I32(STACK_BYTES as i32))
}

fn take_image(context: &mut Context, exports: &Exports) -> Result<Image> {
    let size = (exports.heap_top.call(&mut *context, ())? as usize).saturating_sub(STACK_BYTES);
    let bytes = host::slice(host::memory(context).data(&*context), STACK_BYTES, size)?.into();
    Ok(Image { bytes, own_pages: Vec::new() })
}

/// The contents of the guest's `Buffer` at this address.
fn read<'a>(context: &'a Context, buffer: u32) -> Result<&'a [u8]> {
    host::indirect_slice(host::memory(context).data(context), buffer as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Scripts that write deep in the stack, in the libraries' tables, high in the heap, and by way
    /// of the host.
    const SCRIPTS: [&str; 6] = [
        "return 1",
        "local function f(n) return n > 0 and ('a'):gsub('.', function() f(n - 1) end) end f(12)",
        "for _, library in pairs{string, math, table, bit} do for name in pairs(library) do \
         library[name] = 0 end end",
        "return #string.rep('x', 12000)",
        "return #redis.call('GET', ARGV[1]) .. redis.sha1hex('a')",
        "error(string.format('%99.50f', 1 / 3))",
    ];

    #[test]
    fn every_byte_is_restored_whichever_pages_earlier_scripts_wrote() {
        let mut sandbox = Sandbox::new();
        let command = &mut |_: &[&[u8]]| Ok(Reply::bulk([1; 9000]));
        let images = SCRIPTS.map(|source| {
            let run = Run { meter: &Meter::default(), command, stopwatch: None };
            sandbox.compile(source.as_bytes(), run).ok().unwrap()
        });
        let mut random = fastrand::Rng::with_seed(1);
        let mut fewest_writable = usize::MAX;
        for _ in 0..PROTECT_EVERY + 200 {
            let image = &images[random.usize(..images.len())];
            let (meter, argument) = (&Meter::default(), vec![2; random.usize(..5000)]);
            let checked =
                sandbox.enter(Run { meter, command, stopwatch: None }, |context, exports| {
                    restore(context, exports, image)?;
                    let mut expected = [&[0; STACK_BYTES][..], &image.bytes].concat();
                    expected.resize(INITIAL_BYTES, 0);
                    assert!(host::memory(context).data(&*context) == expected);
                    fewest_writable =
                        fewest_writable.min(context.data().pages().writable().flatten().count());
                    Ok(())
                });
            let run = Run { meter, command, stopwatch: None };
            assert!(
                checked.is_ok() && sandbox.run((b"", image), [&[], &[&argument]], 0, run).is_ok()
            );
        }
        let host = sandbox.store.data();
        assert!(host.restores > 2 * PROTECT_EVERY, "one instance ran them all");
        assert!(fewest_writable < INITIAL_BYTES || host.pages().all().count() <= 2);
    }
}
