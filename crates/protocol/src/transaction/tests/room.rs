//! What a shard's two sessions tell the gateway of a leader that is busy, dead or held up by keys.

use std::sync::Arc;

use onetrip_commands::{Command, Moment};

use crate::client::Outbox;
use crate::credits::Room;
use crate::deadline::NEVER_US;
use crate::forwarding::{Forwarding, ToOwner};
use crate::ids::{Now, ReplicaId};
use crate::message::{ClientBody, ToClient, ToReplica, View, ViewVersion};
use crate::settings::{ClientSettings, TICK_US};
use crate::transaction::{Purpose, Sessions, Ticket, Token};
use crate::worker::News;

/// The sessions with a leader that runs nothing.
struct Node {
    sessions: Sessions<()>,
    out: Outbox<Token<()>>,
    now: Now,
    room: Room,
}

impl Node {
    fn new() -> Node {
        let settings = ClientSettings { give_up_after_us: 60_000_000, ..Default::default() };
        let sessions = Sessions::new(1, 0, 0, vec![0], settings);
        let now = Now { mono_us: 0, wall_ms: 1, slept_us: 0 };
        let mut node = Node { sessions, out: Outbox::default(), now, room: Room::Ample };
        node.hear(view());
        node
    }

    fn hear(&mut self, body: ClientBody) {
        self.sessions.handle(self.now, ToClient { from: ReplicaId(0), body }, &mut self.out);
    }

    /// Returns how many were refused.
    fn submit(&mut self, count: u64, token: impl Fn() -> Token<()>) -> usize {
        for stream in 0..count {
            let incr = Command::parse(&["INCR", "gold"], Moment::default()).unwrap();
            self.sessions.submit(self.now, stream, (incr, NEVER_US), token(), &mut self.out);
        }
        std::mem::take(&mut self.out.done).len()
    }

    /// The leader says this whenever it is asked for the view.
    fn pass(&mut self, ms: u64, answers: &[ClientBody]) -> Room {
        for _ in 0..ms * 1000 / TICK_US {
            self.now.mono_us += TICK_US;
            self.sessions.tick(self.now, &mut self.out);
            if self.out.to_nodes.drain(..).any(|(_, it)| it == ToReplica::AskView) {
                answers.iter().for_each(|it| self.hear(it.clone()));
            }
            if let Some(News::Room { room, .. }) = self.sessions.take_room() {
                self.room = room;
            }
        }
        self.room
    }
}

fn view() -> ClientBody {
    ClientBody::View(Arc::new(View {
        version: ViewVersion { term: 1, index: Some(1) },
        leader: ReplicaId(0),
        voters: vec![ReplicaId(0)],
        incoming: None,
        witnesses: Vec::new(),
        clock_ms: 0,
        date_ms: 0,
    }))
}

fn plain() -> Token<()> {
    Token::Caller(())
}

fn step() -> Token<()> {
    Token::Step(Ticket { purpose: Purpose::Chain(1), shard: 0 })
}

#[test]
fn a_leader_that_answers_only_with_its_view_is_busy_and_not_dead() {
    let mut node = Node::new();
    node.submit(40, plain);
    assert_ne!(node.pass(20_000, &[view()]), Room::Down);
    assert_eq!(node.submit(40, plain), 0);
}

#[test]
fn a_silent_leader_is_down_however_few_requests_of_either_session_wait_for_it() {
    for token in [plain, step] {
        let mut node = Node::new();
        node.submit(1, token);
        assert_ne!(node.pass(2_900, &[]), Room::Down, "a change of leader may take so long");
        assert_eq!(node.pass(200, &[]), Room::Down);
        assert!((24..=25).contains(&node.submit(40, plain)), "a few may still wait");
        assert_ne!(node.pass(300, &[view()]), Room::Down);
        assert_eq!(node.submit(40, plain), 0);
    }
}

#[test]
fn requests_that_wait_for_their_keys_keep_no_room_scarce() {
    let mut node = Node::new();
    node.submit(100, plain);
    assert!(matches!(node.pass(2_000, &[view()]), Room::Scarce { places: 0, .. }));
    assert_eq!(node.pass(1_000, &[view(), ClientBody::WaitingForKeys]), Room::Ample);
}

#[test]
fn an_owner_tells_the_gateways_that_wait_for_it_that_other_keys_are_served() {
    let (mut owner, mut gateway) = (Node::new(), Node::new());
    for is_said in [false, true] {
        let check = Forwarding::ToOwner(ToOwner::Check(2, Vec::new()));
        owner.sessions.handle_forwarding(owner.now, 1, check, &mut owner.out);
        for (_, message) in owner.out.to_gateways.drain(..) {
            let message = Forwarding::ToGateway(message);
            gateway.sessions.handle_forwarding(gateway.now, 0, message, &mut gateway.out);
        }
        assert_eq!(gateway.sessions.serves_other_keys(gateway.now), is_said);
        owner.hear(ClientBody::WaitingForKeys);
    }
}
