//! What a command does at SIGINT or SIGTERM: finish the step that is under way, or tidy up and end.

use std::collections::BTreeMap;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::signal::unix::{SignalKind, signal};

static STOPS_BY_ITSELF: AtomicBool = AtomicBool::new(false);
static IS_TOLD_TO_STOP: AtomicBool = AtomicBool::new(false);
static CLEANUPS: Mutex<BTreeMap<u64, Box<dyn Fn() + Send>>> = Mutex::new(BTreeMap::new());

pub fn is_told_to_stop() -> bool {
    IS_TOLD_TO_STOP.load(Relaxed)
}

/// From now on the first SIGINT or SIGTERM is only noted. A second ends the program.
pub fn stop_on_signals() {
    STOPS_BY_ITSELF.store(true, Relaxed);
    tidy_on_signals();
}

/// From now on a signal that ends the program first deletes its folders under `TMPDIR`.
pub fn tidy_on_signals() {
    static WATCHING: Once = Once::new();
    WATCHING.call_once(|| watch().expect("a thread can wait for signals"));
}

/// Something more to do if a signal ends the program before this is dropped.
pub struct Cleanup(u64);

impl Cleanup {
    pub fn on_signal(cleanup: impl Fn() + Send + 'static) -> Cleanup {
        tidy_on_signals();
        let id = rand::random();
        CLEANUPS.lock().insert(id, Box::new(cleanup));
        Cleanup(id)
    }
}

impl Drop for Cleanup {
    fn drop(&mut self) {
        CLEANUPS.lock().remove(&self.0);
    }
}

fn watch() -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let (mut interrupt, mut terminate) = {
        let _within = runtime.enter();
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?)
    };
    let fatal = async move {
        loop {
            let signal = tokio::select! {
                _ = interrupt.recv() => libc::SIGINT,
                _ = terminate.recv() => libc::SIGTERM,
            };
            if !STOPS_BY_ITSELF.load(Relaxed) || IS_TOLD_TO_STOP.swap(true, Relaxed) {
                return signal;
            }
        }
    };
    let thread = std::thread::Builder::new().name("signals".into());
    thread.spawn(move || end_by(runtime.block_on(fatal))).map(drop)
}

fn end_by(signal: libc::c_int) {
    // A cleanup may hang, so one more signal ends the program at once.
    for signal in [libc::SIGINT, libc::SIGTERM] {
        // SAFETY: the default action runs none of our code.
        unsafe { libc::signal(signal, libc::SIG_DFL) };
    }
    let cleanups = CLEANUPS.lock();
    cleanups.values().for_each(|cleanup| cleanup());
    // SAFETY: it only sends a signal.
    onetrip_storage::delete_temporary_dirs_and(|| _ = unsafe { libc::raise(signal) });
}
