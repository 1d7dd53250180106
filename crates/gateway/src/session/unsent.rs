//! Sends a round with many long scripts by degrees.
//!
//! A round counts a script as short, since every send must form the same rounds. But each request
//! has its own copy of its scripts. So some requests only hold their places among the replies, and
//! are made once the first of them is next to be answered. No further command is taken meanwhile.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use onetrip_commands::{Key, Once, Op, Reply, limits};
use onetrip_driver::{Client, Uptime};
use tokio::sync::oneshot;

use super::groups::{Group, long_source_bytes};
use super::requests::Request;
use super::state::Session;
use crate::guards::Guards;
use crate::members::Members;
use crate::replies::Purpose;

const VOLLEY_BYTES: usize = 16 << 20;

/// Counts the long scripts of the requests that are sent together. It is full at [`VOLLEY_BYTES`],
/// or at half of any shard's room.
#[derive(Default)]
pub(super) struct Volley {
    bytes: usize,
    bytes_by_shard: HashMap<u16, usize>,
    pub is_full: bool,
}

impl Volley {
    pub fn add(&mut self, part: &Part, client: &Client) {
        let ops = match part {
            Part::Block(group, ..) => &group.ops[..],
            Part::Single(op, ..) => std::slice::from_ref(op),
        };
        let bytes = ops.iter().map(long_source_bytes).sum::<usize>().min(limits::REQUEST_BYTES);
        if bytes == 0 {
            return;
        }
        let shard_of = |name| Key::user(name).shard(client.map().shards());
        let shard = ops[0].keys().next().map_or(0, |name| shard_of(name));
        let of_shard = self.bytes_by_shard.entry(shard).or_default();
        (self.bytes, *of_shard) = (self.bytes + bytes, *of_shard + bytes);
        self.is_full |= self.bytes >= VOLLEY_BYTES || *of_shard >= client.max_pending().1 / 2;
    }
}

/// What becomes one request of a round.
pub(super) enum Part {
    Block(Group, Once, Option<Arc<Guards>>),
    Single(Op, Option<Once>, Purpose),
}

#[derive(Default)]
pub(super) struct Unsent {
    /// In order, each with the ticket of its reply and the arrival of its round.
    pub parts: VecDeque<(u64, Option<Uptime>, Part)>,
    /// The memory that their round had when it ended.
    pub held_bytes: usize,
    /// Dropped once all have been sent.
    waiter: Option<oneshot::Sender<()>>,
}

impl Part {
    /// The parts of these groups, each with its first place behind `answered`, and the place of
    /// its reply.
    pub fn of_groups(
        round: Vec<(Option<Once>, Group)>,
        answered: usize,
    ) -> Vec<(usize, usize, Part)> {
        let mut parts = Vec::new();
        for (once, group) in round {
            let Some(&needed) = group.places.iter().find(|&&place| place > answered) else {
                continue;
            };
            match once {
                // Only a block's token is blind to whether the script of an EVALSHA is known.
                Some(once) if group.ops.len() > 1 || group.ops[0].is_script() => {
                    parts.push((needed, group.places[0], Part::Block(group, once, None)));
                }
                once => {
                    let has_failed = (group.ops.len() > 1).then(Arc::default);
                    let ops = group.ops.into_iter().zip(group.places);
                    for (op, place) in ops.filter(|&(_, place)| place > answered) {
                        let purpose =
                            has_failed.clone().map_or(Purpose::Answer, Purpose::OrderedRead);
                        parts.push((place, place, Part::Single(op, once.clone(), purpose)));
                    }
                }
            }
        }
        parts
    }

    pub fn into_purpose(
        self,
        (answered, is_repeat): (usize, bool),
        arrived_after: Option<Uptime>,
    ) -> Purpose {
        match self {
            Part::Block(Group { ops, places }, once, guards) => Purpose::Group(Box::new(Members {
                blocks: vec![ops.len()],
                answered,
                waiting: places.into_iter().zip(ops).collect(),
                token: once.token,
                arrived_after,
                is_repeat,
                is_divided: false,
                guards,
            })),
            Part::Single(.., purpose) => purpose,
        }
    }
}

impl Session {
    pub(super) fn request_of(&self, part: &Part) -> Result<Request, Reply> {
        match part {
            Part::Block(group, once, _) => self.group_of(&group.ops, once),
            Part::Single(op, once, _) => self.single_of(op, once.as_ref()),
        }
    }

    pub(super) fn has_unsent(&self) -> bool {
        self.batch.as_ref().is_some_and(|batch| !batch.unsent.parts.is_empty())
    }

    /// What ends once all have been sent, unless they have been already.
    pub(super) fn wait_for_unsent(&mut self) -> Option<oneshot::Receiver<()>> {
        let batch = self.batch.as_mut().filter(|batch| !batch.unsent.parts.is_empty())?;
        let (waiter, all_are_sent) = oneshot::channel();
        batch.unsent.waiter = Some(waiter);
        Some(all_are_sent)
    }

    /// Call before each reply is popped.
    pub(super) fn send_unsent(&mut self) {
        let first_ticket = self.replies.first_ticket();
        let next = self.batch.as_ref().and_then(|batch| batch.unsent.parts.front());
        if next.is_none_or(|&(ticket, ..)| ticket != first_ticket) {
            return;
        }
        let (own_arrival, mut volley) = (self.arrived_after, Volley::default());
        while !volley.is_full
            && let Some(batch) = &mut self.batch
            && let Some((ticket, arrived_after, part)) = batch.unsent.parts.pop_front()
        {
            let progress = (batch.answered, batch.age.is_some());
            volley.add(&part, &self.shared.client);
            self.arrived_after = arrived_after;
            let request = self.request_of(&part);
            let purpose = part.into_purpose(progress, arrived_after);
            self.submit_at((ticket - first_ticket) as usize, request, purpose);
        }
        self.arrived_after = own_arrival;
        if !self.has_unsent() {
            self.batch.iter_mut().for_each(|batch| batch.unsent = Unsent::default());
            self.batch.take_if(|batch| batch.place > batch.count);
        }
    }
}
