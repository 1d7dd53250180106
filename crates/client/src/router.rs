//! The task that owns a client's state. It has a plan for each pipeline, and one repeater for all.

use std::task::{Context, Poll};

use foldhash::HashMap;
use onetrip_repeats::{Batch, Event, Plan, Reading, Repeater, Request};
use tokio::sync::mpsc;
use tokio::time::{Duration, Instant};

use crate::call::Call;

/// A link's replies come in order, so shards that are slow hold up only those that share it. As
/// many further links to each node are for ordered batches, which hold each other up.
const LANES: usize = 16;
const BATCH: usize = 1024;

pub struct Submission {
    pub pipeline: u64,
    pub request: Request,
    pub call: Call,
}

pub struct Router {
    repeater: Repeater,
    patience: Duration,
    /// Those that have a batch.
    plans: HashMap<u64, Plan>,
    /// Those that may have one that is ready.
    touched: Vec<u64>,
    calls: HashMap<u64, Call>,
    next_id: u64,
}

impl Router {
    pub fn new(repeater: Repeater, patience: Duration) -> Router {
        let (plans, touched, calls) = Default::default();
        Router { repeater, patience, plans, touched, calls, next_id: 0 }
    }

    /// Runs until nobody can submit any more, and all that was submitted has been answered.
    pub async fn run(mut self, mut submissions: mpsc::UnboundedReceiver<Submission>) {
        let (mut arrived, mut is_open) = (Vec::new(), true);
        std::future::poll_fn(|cx| {
            while is_open
                && let Poll::Ready(count) = submissions.poll_recv_many(cx, &mut arrived, BATCH)
            {
                is_open = count > 0;
                let now = Instant::now();
                arrived.drain(..).for_each(|submission| self.submit(submission, now));
            }
            self.advance(cx);
            if is_open || !self.calls.is_empty() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await
    }

    fn submit(&mut self, Submission { pipeline, mut request, call }: Submission, now: Instant) {
        (request.id, self.next_id) = (self.next_id, self.next_id + 1);
        self.calls.insert(request.id, call);
        let view = self.repeater.view();
        let route = |slot| {
            view.holder_of(slot).map_or(0, |it| it + 1) * LANES + view.shard_of(slot) % LANES
        };
        let route = request.slot().map_or(0, route) as u32;
        let plan = self.plans.entry(pipeline).or_insert_with(|| Plan::new(pipeline, self.patience));
        // Only a node knows the user's setting at this moment.
        plan.push(request, route, true, now);
        self.touched.push(pipeline);
    }

    fn advance(&mut self, cx: &mut Context) {
        loop {
            for pipeline in self.touched.drain(..) {
                let Some(plan) = self.plans.get_mut(&pipeline) else { continue };
                plan.take_ready(|mut batch: Batch| {
                    let shard = batch.slot().map_or(0, |slot| self.repeater.view().shard_of(slot));
                    batch.lane = match batch.may_hold_up_its_link() {
                        true => LANES + pipeline as usize % LANES,
                        false => shard % LANES,
                    } as u16;
                    self.repeater.begin(batch);
                });
                if plan.is_empty() {
                    self.plans.remove(&pipeline);
                }
            }
            self.repeater.poll(cx, Reading::All);
            let now = Instant::now();
            while let Some(event) = self.repeater.next_event() {
                match event {
                    Event::Reply(id, reply) => {
                        self.calls.remove(&id).expect("each is answered once").answer(&reply)
                    }
                    Event::Finished { key, was_answered } => {
                        let plan = self.plans.get_mut(&key.pipeline).expect("it has this batch");
                        plan.finish(key, was_answered, now);
                        self.touched.push(key.pipeline);
                    }
                    Event::Push(_) | Event::TurnedAway => {}
                }
            }
            if self.touched.is_empty() {
                return;
            }
        }
    }
}
