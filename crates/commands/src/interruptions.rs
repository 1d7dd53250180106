//! Stands in for a busy thread in the simulator. See [`crate::Executor::simulate_load`].

use std::cell::RefCell;

/// The default never interrupts.
#[derive(Default)]
pub struct Interruptions(Option<RefCell<fastrand::Rng>>);

impl Interruptions {
    pub fn new(seed: Option<u64>) -> Interruptions {
        Interruptions(seed.map(|seed| RefCell::new(fastrand::Rng::with_seed(seed))))
    }

    pub fn one_in(&self, times: u32) -> bool {
        self.0.as_ref().is_some_and(|random| random.borrow_mut().u32(..times) == 0)
    }
}
