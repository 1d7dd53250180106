//! A chain against a model of a node that loses, refuses and delays sends at random.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::oneshot;

use super::*;
use crate::ClientSettings;
use crate::request::Room;

const DOUBT: Duration = Duration::from_secs(11);

fn at(at: Instant) -> Now {
    Now { at, doubt: DOUBT, longest_pause: Duration::from_millis(700) }
}

/// Its bytes and its token are its number.
fn request(number: u8, is_write: bool, until: Instant) -> (Request, oneshot::Receiver<Outcome>) {
    let (caller, answer) = oneshot::channel();
    let bytes = Bytes::from(vec![number, is_write.into()]);
    let request = Request {
        token: is_write.then(|| (bytes.slice(..1), Bytes::new())),
        message: Message {
            bytes,
            replies: 1,
            send_by: until,
            send_by_date: std::time::SystemTime::now(),
            called: Default::default(),
        },
        is_bare_publish: false,
        caller: Some(caller),
        hold: None,
        give_up_at: until,
        fate: Fate::Unapplied,
        why: "",
        _place: Arc::<Room>::default().enter(0, &ClientSettings::default()).unwrap(),
    };
    (request, answer)
}

/// One key. A write appends its number, and every command answers the length of the list.
#[derive(Default)]
struct Model {
    applied: Vec<u8>,
    /// Lost sends that may still run, in their order, each with its deadline and its round.
    strays: Vec<(u8, Instant, u32)>,
}

impl Model {
    fn write(&mut self, number: u8, round: u32) -> Reply {
        // A node keeps a connection's order, so what was sent before it is dropped.
        self.strays.retain(|&(earlier, _, of_round)| of_round != round || earlier > number);
        if !self.applied.contains(&number) {
            self.applied.push(number);
        }
        Reply::Int(self.applied.iter().position(|&it| it == number).unwrap() as i64 + 1)
    }

    fn serve(&mut self, message: &Message, now: Instant, round: u32, fault: u8) -> Outcome {
        let &[number, is_write] = &message.bytes[..] else {
            let number = message.bytes[message.bytes.len() - 9];
            let used = Ok(Reply::Int(self.applied.contains(&number).into()));
            return if fault < 4 { Err(Error::Unknown("")) } else { used };
        };
        match (fault, is_write == 1) {
            _ if message.send_by <= now => return Err(Error::TryAgain("")),
            (0, _) => return Err(Error::TryAgain("")),
            (1, true) => _ = self.write(number, round),
            (2, true) => self.strays.push((number, now + DOUBT, round)),
            (1..4, _) => {}
            (_, true) => return Ok(self.write(number, round)),
            (_, false) => return Ok(Reply::Int(self.applied.len() as i64)),
        }
        Err(Error::Unknown(""))
    }
}

/// Returns how many calls were answered, and how many were not.
fn run(seed: u64) -> [usize; 2] {
    let (mut random, mut now) = (StdRng::seed_from_u64(seed), Instant::now());
    let (mut chain, mut model, mut wire) = (Chain::default(), Model::default(), VecDeque::new());
    let (mut calls, mut round) = (BTreeMap::new(), 0);
    let faults = random.random_range(5..40);
    while calls.len() < 12 || !chain.is_over(at(now)) {
        match random.random_range(0..6) {
            0 if calls.len() < 12 => {
                let (number, is_write) = (calls.len() as u8, random.random_bool(0.7));
                let (request, answer) = request(number, is_write, now + Duration::from_secs(30));
                chain.push(request);
                calls.insert(number, (is_write, answer));
            }
            1 | 2 if let Some(message) = wire.pop_front() => {
                let outcome = model.serve(&message, now, round, random.random_range(0..faults));
                chain.handle(at(now), outcome);
            }
            3 if !model.strays.is_empty() && random.random_bool(0.1) => {
                let stray = model.strays.remove(random.random_range(0..model.strays.len()));
                if now < stray.1 {
                    model.write(stray.0, stray.2);
                }
            }
            4 => {
                now += Duration::from_millis(random.random_range(0..1_000));
                chain.give_up(at(now));
            }
            5 if chain.is_ready(at(now)) => {
                round += u32::from(!chain.is_in_round());
                chain.send(at(now), |message| wire.push_back(message));
            }
            _ => {}
        }
    }
    let applied = &model.applied;
    assert!(applied.is_sorted(), "seed {seed}: {applied:?} is out of order");
    assert!(model.strays.iter().all(|it| it.1 <= now || applied.contains(&it.0)), "seed {seed}");
    let mut counts = [0; 2];
    for (number, (is_write, mut answer)) in calls {
        let answer = answer.try_recv().expect("every caller is told");
        let length = applied.iter().filter(|&&it| it <= number).count() as i64;
        match &answer {
            Ok(reply) if is_write => {
                assert!(applied.contains(&number) && *reply == Reply::Int(length), "seed {seed}")
            }
            Ok(reply) => assert_eq!(*reply, Reply::Int(length), "seed {seed}: read {number}"),
            Err(Error::TryAgain(_)) => assert!(!applied.contains(&number), "seed {seed}"),
            Err(error) => assert!(is_write && matches!(error, Error::Unknown(_)), "seed {seed}"),
        }
        counts[usize::from(answer.is_err())] += 1;
    }
    counts
}

#[test]
fn repeats_keep_the_order_and_errors_are_honest() {
    let [answered, failed] =
        (0..20_000).map(run).fold([0; 2], |sum, run| [sum[0] + run[0], sum[1] + run[1]]);
    assert!(answered > 3 * failed && failed > 1_000, "{answered} answered, {failed} failed");
}

#[test]
fn a_refusal_after_a_lost_send_is_unknown_and_nothing_is_sent_after_its_time() {
    let (mut now, mut chain) = (Instant::now(), Chain::default());
    let until = now + Duration::from_secs(5);
    let (request, mut answer) = request(0, true, until);
    chain.push(request);
    let mut outcome = Err(Error::Unknown("lost"));
    while !chain.is_over(at(now)) {
        if chain.is_ready(at(now)) {
            chain.send(at(now), |_| assert!(now < until));
        }
        if chain.is_in_round() {
            chain.handle(at(now), std::mem::replace(&mut outcome, Err(Error::TryAgain("full"))));
        }
        now += Duration::from_millis(100);
    }
    assert_eq!(answer.try_recv(), Ok(Err(Error::Unknown("full"))));
}

#[test]
fn missing_code_is_reported_only_once_a_lost_send_can_no_longer_run() {
    for why in ["NOSCRIPT No matching script. Please use EVAL.", "ERR Function not found"] {
        let (began, mut chain) = (Instant::now(), Chain::default());
        let (request, mut answer) = request(0, true, began + Duration::from_secs(30));
        chain.push(request);
        chain.send(at(began), drop);
        chain.handle(at(began), Err(Error::Unknown("lost")));
        let mut now = began;
        while answer.is_empty() {
            now += Duration::from_millis(100);
            let mut sent = None;
            if chain.is_ready(at(now)) {
                chain.send(at(now), |message| sent = Some(message.bytes));
            }
            match sent.as_deref() {
                Some([_, _]) => chain.handle(at(now), Err(Error::Failed(why.into()))),
                Some(_) => chain.handle(at(now), Ok(Reply::Int(0))),
                None => {}
            }
        }
        assert!(now >= began + DOUBT);
        assert_eq!(answer.try_recv(), Ok(Err(Error::Failed(why.into()))));
    }
}

#[test]
fn a_refusal_for_load_keeps_the_chain_away_for_as_long_as_it_asks_if_there_is_time() {
    let start = Instant::now();
    for (left_ms, too_early_ms, late_enough_ms) in [(60_000, 1_999, 4_000), (2_000, 999, 1_000)] {
        let after = |ms| start + Duration::from_millis(ms);
        let (mut chain, (request, _answer)) = (Chain::default(), request(0, true, after(left_ms)));
        chain.push(request);
        chain.send(at(start), drop);
        chain.handle(at(start), Err(Error::TryAgain("it is busy; retry after 2000 ms")));
        assert!(!chain.is_ready(at(after(too_early_ms))));
        assert!(chain.is_ready(at(after(late_enough_ms))));
    }
}
