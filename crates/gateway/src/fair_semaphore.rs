//! A semaphore at which parties take turns, however many requests each has waiting.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

/// Only a party's oldest request is in the queue for the permits. Its others wait behind that one.
pub struct FairSemaphore<Party> {
    permits: Arc<Semaphore>,
    queues: parking_lot::Mutex<HashMap<Party, Arc<Mutex<()>>>>,
}

impl<Party: Hash + Eq> FairSemaphore<Party> {
    /// With so many permits.
    pub fn new(permits: usize) -> FairSemaphore<Party> {
        FairSemaphore { permits: Arc::new(Semaphore::new(permits)), queues: Default::default() }
    }

    /// Waits behind at most one request of each other party.
    pub async fn acquire(&self, party: Party) -> OwnedSemaphorePermit {
        let queue = self.queue_of(party);
        let _is_first = queue.lock().await;
        self.permits.clone().acquire_owned().await.expect("it is never closed")
    }

    fn queue_of(&self, party: Party) -> Arc<Mutex<()>> {
        let mut queues = self.queues.lock();
        if queues.len() == queues.capacity() {
            queues.retain(|_, queue| Arc::strong_count(queue) > 1);
        }
        queues.entry(party).or_default().clone()
    }
}

#[tokio::test]
async fn a_newcomer_waits_behind_one_request_of_a_party_that_has_many() {
    let (semaphore, mut requests) = (Arc::new(FairSemaphore::new(1)), tokio::task::JoinSet::new());
    let held = semaphore.acquire("hog").await;
    for party in ["hog"; 50].into_iter().chain(["newcomer"]) {
        let semaphore = semaphore.clone();
        requests.spawn(async move { (semaphore.acquire(party).await, party).1 });
    }
    tokio::task::yield_now().await;
    drop(held);
    assert_eq!(requests.join_all().await[..3], ["hog", "newcomer", "hog"]);
}
