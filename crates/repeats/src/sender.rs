//! Marks a client's messages, so that the nodes can drop one that a later one has overtaken.

/// Invariant: two messages that must keep their order, and have one epoch, take the same way.
pub struct Sender {
    id: u64,
    epoch: u64,
    /// Nodes remember only epochs above zero, so one that no message can have had is kept.
    is_epoch_used: bool,
}

impl Sender {
    pub fn new() -> Sender {
        // Numbers in the Redis protocol have a sign.
        Sender { id: rand::random::<u64>() >> 1, epoch: 0, is_epoch_used: false }
    }

    /// The id and the epoch for a send that may publish.
    pub fn mark(&mut self) -> [u64; 2] {
        self.is_epoch_used = true;
        [self.id, self.epoch]
    }

    /// Call whenever the next send may take another way than an earlier one with its keys.
    pub fn note_move(&mut self) {
        self.epoch += u64::from(std::mem::take(&mut self.is_epoch_used));
    }
}
