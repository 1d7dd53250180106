//! Who serves the [`Reactor`]s.
//!
//! On a quiet node each has a listener, which waits for its sockets. On a busy one the listeners
//! sleep, and the threads that run the workers read and write in [rounds](onetrip_pacing::Pacer).
//! Nobody has to wake a thread then, which spares senders a system call.

use std::time::Instant;

use onetrip_pacing::{Affinity, Round, Seat, thread_cpu_time};

use crate::IoPool;
use crate::reactor::{Output, Reactor};

pub(crate) fn listen(reactor: &Reactor) {
    let (mut affinity, mut ran) = (Affinity::of_this_thread(), thread_cpu_time());
    loop {
        if reactor.pacer.has_rounds() {
            affinity.give_up_core();
            reactor.pacer.wait_until_quiet();
        }
        reactor.listen();
        affinity.review(Instant::now());
        let before = std::mem::replace(&mut ran, thread_cpu_time());
        reactor.pacer.count_listening(ran - before);
    }
}

impl IoPool {
    /// Whether the seat has sockets of its own to read.
    pub fn has_sockets_for(&self, seat: Seat) -> bool {
        !seat.own(self.reactors().len()).is_empty()
    }

    /// Reads the sockets that no other thread has begun to read in this round.
    pub fn read(&self, round: Round, seat: Seat) {
        self.reactors_from(seat).for_each(|reactor| reactor.read(round));
    }

    /// Writes all such output that waits. False if there was none.
    pub fn write(&self, output: Output, seat: Seat) -> bool {
        self.reactors_from(seat).fold(false, |any, reactor| reactor.write(output) | any)
    }

    fn reactors_from(&self, seat: Seat) -> impl Iterator<Item = &Reactor> {
        seat.own_first(self.reactors().len()).map(|number| &self.reactors()[number])
    }
}
