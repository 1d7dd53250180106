//! Holds a message back until its pipeline's earlier calls have been answered.
//!
//! Its subscribers may read what those have written, whatever their tags. Calls behind a message do
//! not wait for it.

use std::sync::{Arc, Mutex};

use tokio::sync::mpsc::UnboundedSender;

/// The calls between two messages. Each holds it until it is answered, and so does the stretch
/// before it. Dropping it sends the message that ends it.
pub struct Stretch<M>(Mutex<Option<End<M>>>);

struct End<M> {
    message: M,
    router: UnboundedSender<M>,
    next: Arc<Stretch<M>>,
}

impl<M> Default for Stretch<M> {
    fn default() -> Self {
        Stretch(Mutex::new(None))
    }
}

impl<M> Stretch<M> {
    /// Replaces it by the next.
    pub fn end_with(self: &mut Arc<Self>, message: M, router: UnboundedSender<M>) {
        let ended = std::mem::take(self);
        *ended.0.lock().expect("nothing panics under this lock") =
            Some(End { message, router, next: self.clone() });
    }

    fn take_end(&mut self) -> Option<End<M>> {
        self.0.get_mut().ok()?.take()
    }
}

impl<M> Drop for Stretch<M> {
    /// A loop, since thousands of messages in a row would overflow the stack.
    fn drop(&mut self) {
        let mut end = self.take_end();
        while let Some(End { message, router, next }) = end {
            _ = router.send(message);
            end = Arc::into_inner(next).and_then(|mut next| next.take_end());
        }
    }
}
