//! Work that is shared among as many threads as the system will give.

use std::thread;

/// What `work` makes of each share of `items`, in order. There are up to `threads` shares. The
/// caller does those for which no thread can be started.
pub fn map_shares<T: Sync, R: Send>(
    items: &[T],
    threads: usize,
    work: impl Fn(&[T]) -> R + Sync,
) -> Vec<R> {
    thread::scope(|scope| {
        let work = &work;
        let start =
            |share| (share, thread::Builder::new().spawn_scoped(scope, move || work(share)));
        let started = Vec::from_iter(items.chunks(items.len().div_ceil(threads).max(1)).map(start));
        let results = started.into_iter().map(|(share, thread)| match thread {
            Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            Err(_) => work(share),
        });
        results.collect()
    })
}
