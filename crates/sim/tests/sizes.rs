//! Where contents are hidden, no message's size tells whether any of a guess is right.

use onetrip_commands::{Command, Executor, Moment, Once, Op, Reply};
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, World};

const SECRET: &str = "c0ffee15:9d2f4a6b:8c1e3f5a:7b9d0c2e:4f6a8b1c:3d5e7f90";
/// What becomes of a guess: it is wrong, begins right, ends right, or is right.
const GUESSES: [&str; 4] = [
    "aaaaaaaa:aaaaaaaa:aaaaaaaa:aaaaaaaa:aaaaaaaa:aaaaaaaa",
    "c0ffee15:9d2f4a6b:8c1aaaaa:aaaaaaaa:aaaaaaaa:aaaaaaaa",
    "aaaaaaaa:aaaf4a6b:8c1e3f5a:7b9d0c2e:4f6a8b1c:3d5e7f90",
    SECRET,
];

/// Each story's requests are sent together, so that they share an entry. Semicolons part the
/// commands of a block. Before each story, `{v}:session` is set to the secret.
const STORIES: &[&[&str]] = &[
    &["ZADD {v}:tokens 1 SECRET", "ZADD {s}:tokens 1 GUESS"],
    &["HSET {v}:h SECRET 1", "HSET {s}:h GUESS 1"],
    &["SET {v}:coupon:SECRET 1", "SET {s}:coupon:GUESS 1"],
    &["SET {SECRET-v}:a 1", "SET {GUESS-s}:a 1"],
    &["SET {v}:a SECRET", "SET {s}:a GUESS"],
    &["HSET {v}:chat last GUESS; EXPIRE {v}:session 100"],
    &["SET {v}:session GUESS NX; EXPIRE {v}:session 100"],
    &["SET {v}:a SECRET; SET {v}:a GUESS NX"],
    &["SET {v}:a GUESS; COPY {v}:session {v}:a REPLACE"],
    &["HSET {v}:h a SECRET b SECRET c SECRET d GUESS"],
    &["EVAL redis.call('EXPIRE',KEYS[1],100) 1 {v}:session GUESS"],
    &["ONCE SET {v}:session GUESS NX GET"],
    &["ONCE SET {v}:session SECRET NX", "ONCE SET {v}:session GUESS NX"],
    &["SET {s}:a GUESS", "ONCE GETSET {v}:session 1", "GETSET {s}:a 1"],
];

fn command(text: &str, number: usize, moment: Moment) -> Command {
    let once = Once { token: number.to_string().into(), ttl_ms: 60_000 };
    let (text, once) = text.strip_prefix("ONCE ").map_or((text, None), |rest| (rest, Some(once)));
    let op = |text: &str| Op::parse(text.split(' ').map(|it| it.to_owned().into()).collect());
    match &text.split("; ").map(|it| op(it).unwrap()).collect::<Vec<_>>()[..] {
        [op] => Command::single(op, once.as_ref(), moment),
        ops => Command::block(ops, &[], None, moment),
    }
    .unwrap()
}

/// The size of every message that any host sends.
fn sizes(story: &[&str], guess: &str, hides_contents: bool) -> Vec<usize> {
    let (mut setup, mut executor) = (Setup::calm(3), Executor::default());
    setup.replica.hides_contents = hides_contents;
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    world.run_until(5_000_000);
    world.env.fingerprint = Some(Default::default());
    for requests in [&["SET {v}:session SECRET"], story] {
        let moment = Moment { now_ms: world.gateway_date_ms(0), seed: 0 };
        world.gather(0);
        for (number, text) in requests.iter().enumerate() {
            let text = text.replace("SECRET", SECRET).replace("GUESS", guess);
            world.submit(0, 0, command(&text, number, moment), number);
        }
        let (until_us, mut replies) = (world.env.now_us + 2_000_000, Vec::new());
        while world.env.now_us < until_us {
            world.run_until(until_us);
            for notice in world.env.notices.drain(..) {
                let Notice::Answered(_, outcome) = notice else { continue };
                replies.push(Reply::decode(&outcome.unwrap().reply));
            }
        }
        assert!(
            replies.len() == requests.len() && !replies.iter().any(Reply::is_error),
            "{replies:?}"
        );
    }
    world.env.fingerprint.take().unwrap().message_sizes
}

fn tells_of_a_guess(story: &[&str], hides_contents: bool) -> bool {
    let [wrong, others @ ..] = GUESSES.map(|guess| sizes(story, guess, hides_contents));
    others.iter().any(|it| *it != wrong)
}

#[test]
fn no_size_depends_on_how_much_of_a_guess_is_right() {
    let telling = Vec::from_iter(STORIES.iter().filter(|story| tells_of_a_guess(story, true)));
    assert!(telling.is_empty(), "{telling:#?}");
}

#[test]
fn sizes_do_tell_where_contents_are_not_hidden() {
    assert!(tells_of_a_guess(STORIES[0], false) && tells_of_a_guess(STORIES[5], false));
}

#[test]
fn a_value_that_is_stored_as_given_still_travels_once() {
    for store in ["SET {v}:a GUESS", "ONCE HSET {v}:h f GUESS", "MSET {v}:a 1 {v}:b GUESS"] {
        for bytes in [500, 5_000] {
            let total =
                |bytes, hides| sizes(&[store], &"x".repeat(bytes), hides).iter().sum::<usize>();
            assert!(total(bytes, true) < total(bytes, false) + 200, "{store} {bytes}");
        }
    }
}
