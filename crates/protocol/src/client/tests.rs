//! Answers that come in an awkward order. Whole clusters are tested in the simulator.

use onetrip_commands::{Moment, Reply};

use super::*;
use crate::ids::{ReplicaId, Term};
use crate::message::{
    ClientBody, CommitRule, Position, Quorum, ToClient, ViewVersion, WriteResult,
};
use crate::settings::TICK_US;

const NOW: Now = Now { mono_us: 0, wall_ms: 0, slept_us: 0 };

/// A client of three regions, of which the first leads.
struct Reader(ShardClient<()>);

fn voter(region: Region) -> ReplicaId {
    ReplicaId::new(region.into(), region, 1)
}

fn version(term: Term, index: Index) -> ViewVersion {
    ViewVersion { term, index: Some(index) }
}

fn view(version: ViewVersion, ms: u64) -> View {
    let (voters, witnesses) = ((0..3).map(voter).collect(), vec![Regions::all(2); 3]);
    View { version, leader: voter(0), voters, incoming: None, witnesses, clock_ms: ms, date_ms: ms }
}

impl Reader {
    /// It has one read under way, in the first view of the first term.
    fn new() -> Reader {
        let mut reader =
            Reader(ShardClient::new(7, Role::Plain, 0, vec![0, 1, 2], ClientSettings::default()));
        reader.hear_view(version(1, 1));
        let get = Command::parse(&["GET", "gold"], Moment { now_ms: 0, seed: 0 }).unwrap();
        reader.0.submit(NOW, 0, (get, NEVER_US), (), &mut Outbox::default());
        reader
    }

    fn hear(&mut self, from: Region, body: ClientBody) -> Outbox<()> {
        let mut out = Outbox::default();
        self.0.handle(NOW, ToClient { from: voter(from), body }, &mut out);
        out
    }

    /// Says whether the read was sent again.
    fn hear_view(&mut self, version: ViewVersion) -> bool {
        let sent = self.hear(0, ClientBody::View(view(version, 0).into())).to_nodes;
        sent.iter().any(|(_, message)| matches!(message, ToReplica::Read { .. }))
    }

    /// Says whether that completed the read.
    fn hear_value(&mut self, view: ViewVersion) -> bool {
        let commit_rule = CommitRule::Fast(Quorum { named: Regions::NONE, at_least: 2 });
        let position = Position { view, index: None, commit_rule };
        let result = WriteResult::Reply(Reply::Nil.encode());
        let value = ClientBody::ReadValue {
            ticket: 1,
            result,
            position,
            logged_up_to: 0,
            should_be_logged: false,
        };
        !self.hear(0, value).done.is_empty()
    }

    /// Says whether that completed the read.
    fn hear_probed(&mut self, term: Term) -> bool {
        !self.hear(1, ClientBody::Probed { ticket: 1, term }).done.is_empty()
    }
}

#[test]
fn a_read_whose_value_overtook_its_view_is_sent_again_as_soon_as_the_view_comes() {
    let mut reader = Reader::new();
    assert!(!reader.hear_probed(1));
    assert!(!reader.hear_value(version(1, 2)), "the voters may have changed");
    assert!(reader.hear_view(version(1, 2)));
    assert!(!reader.hear_view(version(1, 3)), "no value has been dropped since");
    assert!(reader.hear_value(version(1, 2)));
}

#[test]
fn a_voter_that_confirmed_a_read_in_one_term_must_and_can_do_so_again_in_the_next() {
    let mut reader = Reader::new();
    assert!(!reader.hear_probed(1));
    assert!(reader.hear_view(version(2, 5)));
    assert!(!reader.hear_value(version(2, 5)) && !reader.hear_probed(1));
    assert!(reader.hear_probed(2));
}

#[test]
fn a_voter_in_reserve_is_probed_once_a_tick_until_it_overtakes_a_named_witness() {
    let mut reader = Reader::new();
    let probed_by = |reader: &mut Reader, stream: Option<u64>| {
        let (get, mut out) =
            (Command::parse(&["GET", "gold"], Moment::default()), Outbox::default());
        match stream {
            Some(stream) => reader.0.submit(NOW, stream, (get.unwrap(), NEVER_US), (), &mut out),
            None => reader.0.tick(NOW, &mut out),
        }
        out.to_nodes.retain(|(_, it)| matches!(it, ToReplica::Probe { .. }));
        Vec::from_iter(out.to_nodes.into_iter().map(|(node, _)| node))
    };
    assert_eq!(probed_by(&mut reader, Some(2)), [1]);
    assert_eq!(probed_by(&mut reader, None), [2]);
    assert_eq!(probed_by(&mut reader, Some(3)), [1]);
    reader.hear(2, ClientBody::Probed { ticket: 2, term: 1 });
    assert_eq!(probed_by(&mut reader, Some(4)), [1, 2]);
    reader.hear(1, ClientBody::Probed { ticket: 3, term: 1 });
    assert_eq!(probed_by(&mut reader, Some(5)), [1]);
}

#[test]
fn the_leader_is_told_which_requests_are_a_readers() {
    let (Reader(mut client), mut out) = (Reader::new(), Outbox::default());
    let get = Command::parse(&["GET", "gold"], Moment { now_ms: 0, seed: 0 }).unwrap();
    // The second has the first logged.
    (0..2).for_each(|_| {
        client.submit(NOW, FIRST_READERS_STREAM, (get.clone(), NEVER_US), (), &mut out)
    });
    let sent = || out.to_nodes.iter().map(|(_, message)| message);
    assert!(sent().any(|it| matches!(it, ToReplica::ReadersRead { .. })));
    assert!(sent().any(|it| matches!(it, ToReplica::ReadersWrite { .. })));
}

#[test]
fn a_write_follows_the_logged_reads_of_its_own_stream_alone() {
    let (Reader(mut client), mut out) = (Reader::new(), Outbox::default());
    let get = Command::parse(&["GET", "gold"], Moment::default()).unwrap();
    client.submit(NOW, 0, (get.clone(), NEVER_US), (), &mut out);
    let follows = |stream| client.follows(&client.footprint(stream, &get.keys)).to_vec();
    assert_eq!([0, 1].map(follows), [vec![1], vec![]]);
}

#[test]
fn a_user_who_fills_the_session_has_no_other_user_refused() {
    let set = Command::parse(&["SET", "gold", "1"], Moment::default()).unwrap();
    for rename in [|stream| stream, |stream| owning::owners_stream(9, stream)] {
        let settings = ClientSettings { max_pending: 80, ..ClientSettings::default() };
        let mut client = ShardClient::new(7, Role::Plain, 0, vec![0, 1, 2], settings);
        let taken = [1, 2].map(|user: u64| {
            let mut out = Outbox::default();
            for stream in (0..100).map(|it| rename((user << USER_SHIFT) + it)) {
                client.submit(NOW, stream, (set.clone(), NEVER_US), (), &mut out);
            }
            100 - out.done.len()
        });
        assert_eq!(taken, [80, 10]);
    }
}

#[test]
fn readers_who_fill_the_session_leave_a_writer_all_of_it() {
    let get = Command::parse(&["GET", "gold"], Moment::default()).unwrap();
    let settings = ClientSettings { max_pending: 80, ..ClientSettings::default() };
    let mut client = ShardClient::new(7, Role::Plain, 0, vec![0, 1, 2], settings);
    for first_stream in [FIRST_READERS_STREAM, 0] {
        let mut out = Outbox::default();
        for stream in first_stream..first_stream + 100 {
            client.submit(NOW, stream, (get.clone(), NEVER_US), (), &mut out);
        }
        assert_eq!(out.done.len(), 20);
    }
}

#[test]
fn a_write_is_not_given_up_before_its_deadline_when_the_timeout_is_lowered() {
    let mut client = ShardClient::new(7, Role::Plain, 0, vec![0, 1, 2], ClientSettings::default());
    let (set, mut out) =
        (Command::parse(&["SET", "gold", "1"], Moment::default()), Outbox::default());
    client.submit(NOW, 0, (set.unwrap(), NOW.mono_us + 10_000_000), (), &mut out);
    client.settings_mut().give_up_after_us = 1_000_000;
    for (waited_us, answers) in [(9_999_999, 0), (10_000_000, 1)] {
        client.tick(Now { mono_us: NOW.mono_us + waited_us, ..NOW }, &mut out);
        assert_eq!(out.done.len(), answers);
    }
}

/// The leader runs one in each tick, so the last would have its turn after minutes.
#[test]
fn writes_behind_slow_ones_are_answered_at_their_deadline_and_not_in_their_turn() {
    const WRITES: usize = 8_000;
    let mut client = ShardClient::new(7, Role::Plain, 0, vec![0, 1, 2], ClientSettings::default());
    let (deadline_us, mut out) = (client.settings.give_up_after_us, Outbox::default());
    let from_leader = |body| ToClient { from: voter(0), body };
    client.handle(NOW, from_leader(ClientBody::View(view(version(1, 1), 0).into())), &mut out);
    for number in 0..WRITES as u64 {
        let incr = Command::parse(&["INCR", &format!("{{{}}}", number % 40)], Moment::default());
        client.submit(NOW, number % 40, (incr.unwrap(), deadline_us), (), &mut out);
    }
    for seq in 1..deadline_us / TICK_US {
        let now = Now { mono_us: seq * TICK_US, ..NOW };
        let commit_rule = CommitRule::Fast(Quorum { named: Regions::NONE, at_least: 3 });
        let executed = ClientBody::Executed {
            id: RequestId { session: client.session.id(), seq }.into(),
            result: WriteResult::Reply(Reply::OK.encode()),
            position: Position { view: version(1, 1), index: Some(1 + seq), commit_rule },
            advice: Default::default(),
        };
        client.handle(now, from_leader(executed), &mut out);
        client.tick(now, &mut out);
    }
    assert!(out.done.is_empty());
    let unsent = client.backlog(NOW).unsent as usize;
    assert!((1..WRITES - 1_000).contains(&unsent), "{unsent} wait for credit");
    client.tick(Now { mono_us: deadline_us, ..NOW }, &mut out);
    assert_eq!(out.done.len(), WRITES);
}

#[test]
fn a_new_leader_is_sent_an_old_read_before_a_newer_write() {
    let (mut reader, later) = (Reader::new(), Now { mono_us: 1, ..NOW });
    let incr = Command::parse(&["INCR", "gems"], Moment { now_ms: 0, seed: 0 }).unwrap();
    reader.0.submit(later, 1, (incr, NEVER_US), (), &mut Outbox::default());
    let view = View { version: version(2, 2), ..View::clone(reader.0.view.as_ref().unwrap()) };
    let sent = reader.hear(0, ClientBody::View(view.into())).to_nodes;
    assert!(matches!(sent[..], [(_, ToReplica::Read { .. }), .., (_, ToReplica::Write { .. })]));
}

#[test]
fn the_session_of_steps_does_not_add_an_old_freeze_to_a_new_one() {
    let (give_up_after_us, callers_timeout_us) = (u64::MAX / 2, Some(10_000_000));
    let settings = ClientSettings { give_up_after_us, callers_timeout_us, ..Default::default() };
    let mut client = ShardClient::<()>::new(7, Role::Steps, 0, vec![0, 1, 2], settings);
    for (ms, frozen_ms) in [(0, 0), (1_000, 60_000), (100_000, 62_000)] {
        let now = Now { mono_us: ms * 1000, wall_ms: ms + frozen_ms, slept_us: 0 };
        let body = ClientBody::View(view(version(1, 1), ms + frozen_ms).into());
        client.handle(now, ToClient { from: voter(0), body }, &mut Outbox::default());
    }
    assert_eq!(client.leader_clock.corrected_us(99_000_000, 109_000_000), 107_000_000);
}

#[test]
fn an_import_goes_to_its_witnesses_only_once_it_is_overdue() {
    let recorders = |out: Outbox<()>| {
        let records = |it: &&(_, _)| matches!(it.1, ToReplica::Write { record: true, .. });
        out.to_nodes.iter().filter(records).count()
    };
    for (keys, value_bytes, at_once) in [(20, 700, 0), (2, 7_000, 3), (20, 7, 3)] {
        let (mut client, mut out) = (Reader::new(), Outbox::default());
        let pairs = (0..keys).flat_map(|key| [format!("{{p}}{key}"), "v".repeat(value_bytes)]);
        let words = Vec::from_iter(std::iter::once("MSET".into()).chain(pairs));
        let mset = Command::parse(&words, Moment::default()).unwrap();
        client.0.submit(NOW, 1, (mset, NEVER_US), (), &mut out);
        assert_eq!(recorders(out), at_once);

        let commit_rule = CommitRule::Fast(Quorum { named: Regions::NONE, at_least: 3 });
        let executed = ClientBody::Executed {
            id: RequestId { session: client.0.session.id(), seq: 1 }.into(),
            result: WriteResult::Reply(Reply::OK.encode()),
            position: Position { view: version(1, 1), index: Some(2), commit_rule },
            advice: Default::default(),
        };
        assert_eq!(recorders(client.hear(0, executed)), 0);
        let (overdue_us, mut out) = (client.0.settings.retry_after_us, Outbox::default());
        client.0.tick(Now { mono_us: overdue_us, ..NOW }, &mut out);
        assert_eq!(recorders(out), 3);
    }
}
