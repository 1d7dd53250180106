//! Keeps the order of a publisher that moves from node to node, as a proxy's client does.
//!
//! It raises its epoch as it moves. The node that it has left may be farther from here than its
//! next one, so a new epoch's messages are held until we have heard all that the other nodes had
//! sent by then. That includes every message whose PUBLISH was answered before the move.
//!
//! A node that was paused may still send an earlier epoch's message at any later time, and nobody
//! can take that back. It is dropped here.

use std::collections::{BTreeMap, HashMap, VecDeque};

use onetrip_driver::Uptime;

use super::backlog::{Arrival, Item};
use crate::message::Sender;

/// A publisher is forgotten once at least so many others that have moved were heard after it.
const REMEMBERED: usize = 100_000;
/// Beyond this, the oldest messages wait no longer. To stop reading a line would also stop the
/// answers that they wait for.
const MOST_HELD_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub struct Senders {
    /// The latest epoch that has been let through, of each publisher that has moved.
    recent: HashMap<u64, u64>,
    older: HashMap<u64, u64>,
    /// By id and epoch. Invariant: each is of a later epoch than that, and has a turn.
    held: BTreeMap<(u64, u64), Vec<Arrival>>,
    held_bytes: u64,
    /// Each comes once all that was sent before its time has been heard, and after those ahead.
    turns: VecDeque<(Uptime, Turn)>,
}

enum Turn {
    Epoch(Sender),
    Pass(Item),
}

impl Senders {
    /// Gives the message back if it may be delivered now, and otherwise holds or drops it.
    pub fn admit(&mut self, sender: Sender, arrival: Arrival, now: Uptime) -> Option<Arrival> {
        let latest = self.latest_epoch(sender.id);
        if sender.epoch > latest {
            self.held_bytes += arrival.bytes();
            let held = self.held.entry((sender.id, sender.epoch)).or_default();
            self.turns.extend(held.is_empty().then_some((now, Turn::Epoch(sender))));
            held.push(arrival);
            return None;
        }
        (sender.epoch == latest).then(|| self.remember(sender)).map(|()| arrival)
    }

    /// Gives it back unless it must stay behind messages that are held.
    pub fn pass_behind(&mut self, item: Item) -> Option<Item> {
        let Some(&(since, _)) = self.turns.back() else { return Some(item) };
        self.turns.push_back((since, Turn::Pass(item)));
        None
    }

    pub fn holds_any(&self) -> bool {
        !self.turns.is_empty()
    }

    /// What may go on, in order, if all has come that any node sent before `heard_until`.
    pub fn release(&mut self, heard_until: Uptime) -> Vec<Item> {
        let mut items = Vec::new();
        while let Some((_, turn)) =
            self.turns.pop_front_if(|it| it.0 <= heard_until || self.held_bytes > MOST_HELD_BYTES)
        {
            match turn {
                Turn::Pass(item) => items.push(item),
                Turn::Epoch(Sender { id, epoch }) if epoch > self.latest_epoch(id) => {
                    let due = self.held.extract_if((id, 0)..=(id, epoch), |_, _| true);
                    for arrival in due.flat_map(|(_, arrivals)| arrivals) {
                        self.held_bytes -= arrival.bytes();
                        items.push(Item::Message(arrival));
                    }
                    self.remember(Sender { id, epoch });
                }
                Turn::Epoch(_) => {}
            }
        }
        items
    }

    fn latest_epoch(&self, id: u64) -> u64 {
        self.recent.get(&id).or_else(|| self.older.get(&id)).copied().unwrap_or(0)
    }

    fn remember(&mut self, Sender { id, epoch }: Sender) {
        if epoch > 0 {
            if self.recent.len() >= REMEMBERED && !self.recent.contains_key(&id) {
                self.older = std::mem::take(&mut self.recent);
            }
            self.recent.insert(id, epoch);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn admits(senders: &mut Senders, (id, epoch): (u64, u64), text: &str, now: Uptime) -> bool {
        senders.admit(Sender { id, epoch }, Arrival::of(text.to_owned().into()), now).is_some()
    }

    fn texts(items: Vec<Item>) -> Vec<String> {
        let text = |item| match item {
            Item::Message(it) => String::from_utf8_lossy(&it.publication.payload).into(),
            Item::Call(_) => "call".into(),
        };
        items.into_iter().map(text).collect()
    }

    #[test]
    fn a_new_epoch_waits_for_the_messages_of_earlier_ones() {
        let (senders, start) = (&mut Senders::default(), Uptime::now());
        let at = |ms| start + Duration::from_millis(ms);
        assert!(!admits(senders, (7, 2), "third", at(10)));
        assert!(admits(senders, (7, 0), "first", at(20)) && admits(senders, (8, 0), "", at(20)));
        assert!(!admits(senders, (7, 1), "second", at(30)));
        assert!(senders.pass_behind(Item::Call(Box::new(|| {}))).is_none());
        assert!(!admits(senders, (7, 3), "fifth", at(40)));
        assert!(!admits(senders, (7, 2), "fourth", at(50)));
        assert!(senders.release(at(9)).is_empty());
        assert_eq!(texts(senders.release(at(10))), ["second", "third", "fourth"]);
        assert!(!admits(senders, (7, 1), "too late", at(60)));
        assert_eq!(texts(senders.release(at(40))), ["call", "fifth"]);
        assert!(admits(senders, (7, 3), "sixth", at(70)) && !senders.holds_any());
        assert_eq!(senders.held_bytes, 0);
    }

    #[test]
    fn what_is_held_is_bounded() {
        let (senders, start) = (&mut Senders::default(), Uptime::now());
        let (later, text) = (start + Duration::from_secs(1), "x".repeat(1 << 20));
        let mut released = 0;
        for id in 0..100 {
            admits(senders, (id, 1), &text, later);
            released += senders.release(start).len();
            assert!(senders.held_bytes <= MOST_HELD_BYTES);
        }
        assert_eq!(released + senders.release(later).len(), 100);
    }

    #[test]
    fn an_overtaken_sender_stays_out_while_many_others_move_and_memory_stays_bounded() {
        let (senders, count, now) = (&mut Senders::default(), REMEMBERED as u64, Uptime::now());
        let mut admit =
            |id, epoch| admits(senders, (id, epoch), "", now) || !senders.release(now).is_empty();
        for id in 0..3 * count {
            let admitted = [0, 2, 1, 0, 2].map(|epoch| admit(id, epoch));
            assert_eq!(admitted, [true, true, false, false, true]);
            assert!(!admit(id.saturating_sub(count), 1));
        }
        assert!(senders.recent.len() + senders.older.len() <= 2 * REMEMBERED);
    }
}
