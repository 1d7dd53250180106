//! A request whose keys are on two shards, run by the steps that a gateway would send.

use onetrip_commands::transaction::{AttemptId, Commit, Step, StepReply, Tries, Wanted};
use onetrip_commands::{Command, Key, Reply};

use super::Shard;

impl Shard {
    fn step(&mut self, step: Step, keys: &[Key]) -> StepReply {
        let reply = self.submit(&step.on(keys.to_vec(), self.now_ms));
        StepReply::decode(&reply.encode()).expect("the step is well formed")
    }

    /// This one shard plays both. The keys for which `is_far` says so are seen only as they are
    /// carried. It gives the reply, the number of attempts, and the bytes that the last one
    /// carried.
    pub fn submit_across(
        &mut self,
        request: &Command,
        is_far: impl Fn(&Key) -> bool,
    ) -> (Reply, usize, usize) {
        self.submit_across_while(request, is_far, |_| {})
    }

    /// The same, with `meanwhile` run between two attempts.
    pub fn submit_across_while(
        &mut self,
        request: &Command,
        is_far: impl Fn(&Key) -> bool,
        mut meanwhile: impl FnMut(&mut Shard),
    ) -> (Reply, usize, usize) {
        let (far, near): (Vec<_>, Vec<_>) = request.keys.iter().cloned().partition(is_far);
        let (mut wanted, mut tries) = (Wanted::guess(request), Tries::default());
        for attempt in 1.. {
            let (replies, missing, bytes) = if request.read_only && self.seq.is_multiple_of(2) {
                let StepReply::Seen(seen) =
                    self.step(Step::Peek { wanted: wanted.clone() }, &request.keys)
                else {
                    panic!("the peek was refused")
                };
                let bytes = seen.size();
                let step = Step::Evaluate {
                    requests: vec![request.clone()],
                    seen: vec![seen],
                    at: Default::default(),
                };
                let StepReply::Evaluated { replies, missing, .. } = self.step(step, &[]) else {
                    panic!()
                };
                (replies, missing, bytes)
            } else {
                let id = AttemptId::new(b"a", self.now_ms, 1, self.seq);
                let lock = Step::Lock {
                    id: id.clone(),
                    is_early: false,
                    may_offer: false,
                    wanted: wanted.clone(),
                    spare_busy: false,
                    stamp_ms: None,
                };
                let carried = match self.step(lock, &far) {
                    StepReply::Granted(carried) => carried,
                    StepReply::TooLarge if self.may_narrow && wanted.narrow() => continue,
                    other => panic!("the lock was refused: {other:?} in try {attempt}"),
                };
                let (bytes, record) =
                    (carried.iter().map(|value| value.size()).sum(), [id.key().clone()]);
                let decide = Step::Decide {
                    id: id.clone(),
                    after: vec![],
                    requests: vec![request.clone()],
                    carried,
                };
                let StepReply::Committed(Commit { replies, missing, write_back, .. }) =
                    self.step(decide, &[&near[..], &record].concat())
                else {
                    panic!("it did not commit")
                };
                self.step(Step::Release { id, changes: write_back }, &far);
                self.step(Step::Forget, &record);
                (replies, missing, bytes)
            };
            let Some(missing) = missing else {
                return (Reply::decode(&replies[0]), attempt, bytes);
            };
            assert!(tries.widen(&mut wanted, &missing), "a gateway would give up here");
            meanwhile(self);
        }
        unreachable!()
    }
}
