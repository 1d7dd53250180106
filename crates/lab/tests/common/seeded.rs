//! Data for tests that is the same in every run.

use std::cell::RefCell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;

/// Text that hardly compresses. Each thread gets the same sequence of texts.
pub fn random_text(bytes: usize) -> String {
    thread_local!(static RNG: RefCell<SmallRng> = RefCell::new(SmallRng::seed_from_u64(1)));
    RNG.with_borrow_mut(|rng| Alphanumeric.sample_string(rng, bytes))
}

/// One that no other call gives, and that is far above those that tests write out.
pub fn fresh_token() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1 << 60);
    NEXT.fetch_add(1 << 32, Relaxed)
}
