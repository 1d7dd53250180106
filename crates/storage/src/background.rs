//! A thread that does background work with sleeps in between, and ends when its handle is dropped.
//!
//! The work gets a [`Sleeper`], whose sleep returns `None` once the handle has been dropped. So the
//! thread can end with `?` wherever it sleeps.

use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

pub struct BackgroundThread(Option<(mpsc::SyncSender<()>, JoinHandle<Option<()>>)>);

pub struct Sleeper(mpsc::Receiver<()>);

impl Sleeper {
    /// `None`, at once, if the thread is to end.
    pub fn sleep(&self, length: Duration) -> Option<()> {
        (self.0.recv_timeout(length) == Err(mpsc::RecvTimeoutError::Timeout)).then_some(())
    }
}

impl BackgroundThread {
    pub fn start(
        name: &str,
        run: impl FnOnce(&Sleeper) -> Option<()> + Send + 'static,
    ) -> BackgroundThread {
        let (stop, stopped) = mpsc::sync_channel(0);
        let thread = thread::Builder::new().name(name.into()).spawn(move || run(&Sleeper(stopped)));
        BackgroundThread(Some((stop, thread.expect("the system can start a thread"))))
    }
}

impl Drop for BackgroundThread {
    fn drop(&mut self) {
        let (stop, thread) = self.0.take().expect("it is dropped once");
        drop(stop);
        // A thread that panicked has said so already.
        let _ = thread.join();
    }
}
