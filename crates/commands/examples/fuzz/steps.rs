//! Random steps of transactions: mostly the next that a coordinator would send, and else any.

use onetrip_commands::Command;
use onetrip_commands::transaction::{
    AttemptId, Carried, Change, Commit, Seen, Step, StepReply, Wanted,
};
use rand::Rng;
use rand::rngs::StdRng;

/// One transaction at a time. The one shard plays both the locked one and the deciding one.
#[derive(Default)]
pub struct Coordinator {
    ids: Vec<AttemptId>,
    request: Option<Command>,
    /// How many of the request's keys are on the locked shard.
    far_keys: usize,
    wanted: Wanted,
    carried: Vec<Carried>,
    changes: Vec<Change>,
    seen: Vec<Seen>,
    next: Next,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Next {
    #[default]
    Begin,
    Lock,
    Decide,
    Release,
    Forget,
    Resolve,
    ScanLedger,
    Peek,
    Evaluate,
    ForLeaders,
}

impl Coordinator {
    pub fn is_under_way(&self) -> bool {
        self.next != Next::Begin
    }

    /// It begins a transaction of `request` unless one is under way.
    pub fn step(&mut self, random: &mut StdRng, request: Command, now_ms: u64) -> Command {
        use Next::*;
        if self.next == Begin {
            self.ids.push(AttemptId::new(b"a", now_ms, random.random(), 1));
            (self.far_keys, self.wanted) =
                (random.random_range(0..=request.keys.len()), Wanted::guess(&request));
            self.next = if request.read_only && random.random() { Peek } else { Lock };
            self.request = Some(request);
        }
        let any = [Lock, Decide, Release, Forget, Resolve, ScanLedger, Peek, Evaluate, ForLeaders];
        let kind = if random.random_ratio(1, 4) {
            any[random.random_range(0..any.len())]
        } else {
            self.next
        };
        let request = self.request.as_ref().expect("it was set at the beginning");
        let (id, earlier) = self.ids.split_last().expect("one was added at the beginning");
        let (id, wanted, record) = (id.clone(), self.wanted.clone(), vec![id.key().clone()]);
        let after = if random.random_ratio(1, 4) { earlier.to_vec() } else { Vec::new() };
        let records: Vec<_> = self.ids.iter().map(|id| id.key().clone()).collect();
        let (far, near) = request.keys.split_at(self.far_keys);
        let most_copies = (8 << 20) / (request.program.len() + 64 * request.keys.len() + 1);
        let copies = if random.random_ratio(1, 8) { 1 << random.random_range(0..14) } else { 2 };
        let requests =
            vec![request.clone(); random.random_range(1..=copies.min(most_copies).max(1))];
        let (step, keys) = match kind {
            Begin | Lock => (
                Step::Lock {
                    id,
                    is_early: random.random(),
                    may_offer: false,
                    wanted,
                    spare_busy: random.random(),
                    stamp_ms: None,
                },
                far.to_vec(),
            ),
            Decide => (
                Step::Decide { id, after, requests, carried: self.carried.clone() },
                [near, &records].concat(),
            ),
            Release => (Step::Release { id, changes: self.changes.clone() }, request.keys.clone()),
            Forget => (Step::Forget, record),
            Resolve => (Step::Resolve, record),
            ScanLedger => (Step::ScanLedger, record),
            Peek => (Step::Peek { wanted }, [&request.keys[..], &records].concat()),
            Evaluate => (
                Step::Evaluate { requests, seen: self.seen.clone(), at: Default::default() },
                record,
            ),
            ForLeaders => match random.random_range(0..3) {
                0 => (Step::DecideEarly { id, after, requests }, records),
                1 => (Step::Read { requests, wanted, busiest: 0 }, record),
                _ => (Step::Unassisted, record),
            },
        };
        if kind == self.next {
            self.next = match kind {
                Lock => Decide,
                Decide => Release,
                Release if random.random() => Forget,
                Peek => Evaluate,
                _ => Begin,
            };
        }
        step.on(keys, now_ms)
    }

    /// Takes from the reply to a step what later steps need.
    pub fn hear(&mut self, reply: StepReply) -> &'static str {
        match reply {
            StepReply::Granted(carried) => {
                self.carried = carried;
                "step: granted"
            }
            StepReply::Committed(Commit { write_back, missing, .. }) => {
                missing.inspect(|missing| _ = self.wanted.add(missing));
                self.changes = write_back;
                "step: committed"
            }
            StepReply::Seen(seen) => {
                self.seen = vec![seen];
                "step: seen"
            }
            StepReply::Evaluated { .. } => "step: evaluated",
            StepReply::Blocked(_) => "step: blocked",
            StepReply::Done => "step: done",
            _ => "step: other",
        }
    }
}
