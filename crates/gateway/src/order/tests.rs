use super::*;

#[derive(Debug, PartialEq)]
struct Command {
    ticket: u64,
    keys: Vec<Key>,
    is_ready: bool,
}

impl Planned for Command {
    fn keys(&self) -> &[Key] {
        &self.keys
    }

    fn is_ready(&self) -> bool {
        self.is_ready
    }
}

/// Gives tickets out in turn, and shows runs by their tickets.
#[derive(Default)]
struct Connection {
    planner: Planner<Command>,
    next_ticket: u64,
    first_unanswered: u64,
    /// Those of the next commands, but for their tickets, keys and spans.
    traits: Traits,
}

impl Connection {
    /// Each command is its keys, joined by `+`. Returns the tickets of those that are sent at once.
    fn send(&mut self, commands: &str) -> Vec<u64> {
        commands.split(' ').filter_map(|keys| self.send_with(keys, None, true)).collect()
    }

    fn send_with(&mut self, keys: &str, span: Option<u64>, is_ready: bool) -> Option<u64> {
        let keys = Vec::from_iter(keys.split('+').map(|name| Key::user(name.as_bytes())));
        let (ticket, is_ordered) = (self.next_ticket, keys.iter().any(Key::is_untagged));
        self.next_ticket += 1 + span.unwrap_or(0);
        let traits = Traits { ticket, is_ordered, span, ..self.traits };
        let command = Command { ticket, keys, is_ready };
        self.planner.admit(traits, command, self.first_unanswered).map(|it| it.ticket)
    }

    fn with_due(&mut self, first: Command) -> Vec<Command> {
        let mut run = vec![first];
        while self.planner.has_due() {
            let Some(Run::ByTag(next)) = self.planner.release(0) else { panic!("it was due") };
            run.push(next);
        }
        run
    }

    /// The next run, once all before that ticket is answered. `!` marks a dependent command.
    fn run_at(&mut self, first_unanswered: u64) -> String {
        self.first_unanswered = first_unanswered;
        let list = |run: Vec<Command>| run.iter().map(|it| format!(" {}", it.ticket)).collect();
        let link = |(it, depends): &(Command, bool)| {
            format!(" {}{}", it.ticket, ["", "!"][usize::from(*depends)])
        };
        let (way, tickets): (_, String) = match self.planner.release(first_unanswered) {
            None => return String::new(),
            Some(Run::ByTag(first)) => ("by tag", list(self.with_due(first))),
            Some(Run::Refused(run)) => ("refused", list(run)),
            Some(Run::Chain(chain)) => ("chain", chain.iter().map(link).collect()),
        };
        format!("{way}{tickets}")
    }
}

#[test]
fn commands_with_tags_wait_for_nothing() {
    assert_eq!(Connection::default().send("{a}x {b}x {a}y+{c}z"), [0, 1, 2]);
}

#[test]
fn empty_or_unclosed_braces_are_no_tag() {
    assert_eq!(Connection::default().send("{a}x {}a"), [0]);
    assert_eq!(Connection::default().send("{a}x {a"), [0]);
    assert_eq!(Connection::default().send("{a}x {a}y+b"), [0]);
}

#[test]
fn a_lone_command_and_those_on_one_key_need_no_chain() {
    let mut connection = Connection::default();
    connection.send("a");
    assert_eq!(connection.run_at(0), "by tag 0");
    assert_eq!(connection.send("a {a}x a"), [1, 2, 3]);
    assert_eq!(connection.send("{b}x a"), []);
    assert_eq!([1, 3].map(|ticket| connection.run_at(ticket)), ["", ""]);
    assert_eq!(connection.run_at(4), "chain 4 5");
    assert_eq!(connection.send("a a"), []);
    assert_eq!(connection.run_at(6), "by tag 6 7");
}

#[test]
fn a_pipeline_waits_for_what_is_ahead_and_ends_at_its_last_untagged_key() {
    let mut connection = Connection::default();
    assert_eq!(connection.send("{a}x a {b}x b+c {c}x {d}x"), [0]);
    assert_eq!(connection.run_at(0), "");
    assert_eq!(connection.run_at(1), "chain 1 2 3");
    assert_eq!(connection.run_at(3), "");
    assert_eq!(connection.run_at(4), "by tag 4 5");
    assert_eq!(connection.send("{e}x"), [6]);
}

#[test]
fn a_group_that_may_be_divided_joins_no_chain_and_is_waited_for_to_its_end() {
    let mut connection = Connection::default();
    connection.send("a b");
    connection.send_with("c", Some(2), true);
    assert_eq!(connection.run_at(0), "chain 0 1");
    assert_eq!(connection.run_at(2), "by tag 2");
    connection.first_unanswered = 4;
    assert_eq!(connection.send("c"), []);
    assert_eq!([4, 5].map(|ticket| connection.run_at(ticket)), ["", "by tag 5"]);
}

#[test]
fn a_command_that_is_not_ready_holds_up_those_behind_it() {
    let mut connection = Connection::default();
    connection.send("a b");
    connection.send_with("c", None, false);
    connection.send("d");
    assert_eq!([0, 2].map(|ticket| connection.run_at(ticket)), ["chain 0 1", ""]);
}

#[test]
fn a_failure_stops_the_rest_of_its_batch_and_nothing_else() {
    let mut connection = Connection::default();
    connection.traits.batch = Some(0);
    connection.send("a a");
    assert_eq!(connection.run_at(0), "chain 0 1!");
    connection.send("b c");
    connection.traits.batch = Some(4);
    connection.send("d e");
    connection.traits.batch = None;
    connection.send("f g");
    connection.planner.note_failure(1);
    assert_eq!(connection.run_at(2), "refused 2 3");
    assert_eq!(connection.run_at(4), "chain 4 5! 6 7");
}

#[test]
fn reads_that_are_sent_again_go_ahead_of_those_that_are_held() {
    let mut connection = Connection::default();
    connection.send("a b c");
    assert_eq!(connection.run_at(0), "chain 0 1 2");
    connection.send("d");
    connection.next_ticket = 1;
    connection.send("b c");
    assert_eq!(connection.run_at(1), "chain 1 2 3");
}

/// Every pipeline of five commands of five kinds, with every choice of when replies come.
#[test]
fn no_command_is_under_way_beside_one_that_it_could_overtake() {
    const KINDS: [&str; 5] = ["a", "b", "{a}x", "{b}x", "{a}x+{b}x"];
    for (pipeline, timing) in
        (0..5_usize.pow(5)).flat_map(|it| (0..1 << 10).step_by(7).map(move |timing| (it, timing)))
    {
        let kinds = [0, 1, 2, 3, 4].map(|at| KINDS[pipeline / 5_usize.pow(at) % 5]);
        let (mut connection, mut sent) = (Connection::default(), 0);
        let must_follow = |earlier: &str, later: &str| {
            let is_untagged = |keys: &str| !keys.contains('{');
            let share_a_tag =
                ['a', 'b'].iter().any(|&it| earlier.contains(it) && later.contains(it));
            (is_untagged(earlier) || is_untagged(later)) && !share_a_tag
        };
        for step in 0..15 {
            let mut run = kinds.get(step).map_or(Vec::new(), |keys| connection.send(keys));
            let mut chained_from = u64::MAX;
            let [answers, releases] =
                [0, 1].map(|bit| step >= 5 || timing >> (2 * step + bit) & 1 == 1);
            if run.is_empty() && releases {
                run = match connection.planner.release(connection.first_unanswered) {
                    Some(Run::ByTag(first)) => {
                        connection.with_due(first).iter().map(|it| it.ticket).collect()
                    }
                    Some(Run::Chain(chain)) => {
                        chained_from = chain[0].0.ticket;
                        chain.iter().map(|it| it.0.ticket).collect()
                    }
                    _ => Vec::new(),
                };
            }
            for ticket in run {
                assert_eq!(ticket, sent, "{kinds:?}");
                let mut beside = connection.first_unanswered..ticket.min(chained_from);
                let later = kinds[ticket as usize];
                assert!(!beside.any(|it| must_follow(kinds[it as usize], later)), "{kinds:?}");
                sent += 1;
            }
            connection.first_unanswered += u64::from(answers && connection.first_unanswered < sent);
        }
        assert_eq!(sent, 5, "{kinds:?}");
    }
}

#[test]
fn stale_reads_of_one_key_go_as_a_chain() {
    let mut connection = Connection::default();
    connection.traits.may_be_stale = true;
    connection.send("a");
    assert!(connection.run_at(0).ends_with(" 0"));
    assert!(connection.send("a a a").is_empty());
    assert_eq!(connection.run_at(1), "chain 1 2 3");
}

#[test]
fn a_command_that_is_not_ready_does_not_follow_its_key_at_once() {
    let mut connection = Connection::default();
    connection.send("a");
    connection.run_at(0);
    assert_eq!(connection.send_with("a", None, false), None);
}

#[test]
fn a_command_that_goes_alone_parts_a_chain() {
    let mut connection = Connection::default();
    for (keys, goes_alone) in [("a b", false), ("c", true), ("d e", false)] {
        connection.traits.goes_alone = goes_alone;
        connection.send(keys);
    }
    assert_eq!(connection.run_at(0), "chain 0 1");
    assert!(connection.run_at(2).ends_with(" 2"));
    assert_eq!(connection.run_at(3), "chain 3 4");
}

#[test]
fn a_chain_whose_commands_keep_returning_to_a_key_is_short() {
    let mut connection = Connection::default();
    for number in 0..2 * MOST_RETURNS {
        connection.send(&format!("{number} {number} {{tagged}}"));
    }
    assert!(!connection.planner.has_enough());
    connection.send("index");
    for number in 0..MOST_RETURNS {
        assert!(!connection.planner.has_enough());
        connection.send(&format!("player{number} index"));
    }
    assert!(connection.planner.has_enough());
    assert!(connection.run_at(0).starts_with("chain"));
    assert!(!connection.planner.has_enough());
}
