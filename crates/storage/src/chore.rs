//! A thread that does background work with rests in between, and ends when its handle is dropped.

use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

pub struct Chore(Option<(mpsc::SyncSender<()>, JoinHandle<Option<()>>)>);

pub struct Rest(mpsc::Receiver<()>);

impl Rest {
    /// `None`, at once, if the chore is to end.
    pub fn take(&self, length: Duration) -> Option<()> {
        (self.0.recv_timeout(length) == Err(mpsc::RecvTimeoutError::Timeout)).then_some(())
    }
}

impl Chore {
    pub fn start(name: &str, run: impl FnOnce(&Rest) -> Option<()> + Send + 'static) -> Chore {
        let (stop, stopped) = mpsc::sync_channel(0);
        let thread = thread::Builder::new().name(name.into()).spawn(move || run(&Rest(stopped)));
        Chore(Some((stop, thread.expect("the system can start a thread"))))
    }
}

impl Drop for Chore {
    fn drop(&mut self) {
        let (stop, thread) = self.0.take().expect("it is dropped once");
        drop(stop);
        // A thread that panicked has said so already.
        let _ = thread.join();
    }
}
