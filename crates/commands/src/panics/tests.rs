//! We know of no command that panics, so these tests plant two that do.

use std::collections::BTreeMap;
use std::os::unix::process::ExitStatusExt;

use bytes::Bytes;

use crate::transaction::{AttemptId, Commit, Step, StepReply};
use crate::{Cells, Command, Effects, Executor, Key, Moment, Op, Outcome, Reply, Version};

/// Called with each argument of a command, and with the key of a WATCH.
pub fn planted_bug(word: &[u8]) {
    assert!(word != b"panic", "a planted bug");
}

fn command(words: &[&str]) -> Command {
    Command::parse(words, Moment::default()).unwrap()
}

fn done(outcome: Outcome) -> (Reply, Effects) {
    let Outcome::Done { reply, effects } = outcome else { panic!("{outcome:?}") };
    (Reply::decode(&reply), effects)
}

fn run(executor: &mut Executor, command: &Command, cells: &dyn Cells) -> (Reply, Effects) {
    done(executor.execute(command, Version::default(), 0, cells))
}

fn is_internal_error(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(text) if text.contains("internal error"))
}

const SCRIPT: &str = "redis.call('SET', KEYS[1], 1) pcall(redis.call, 'ECHO', 'panic')";

#[test]
fn a_panic_is_the_same_error_with_no_effects_however_the_command_is_run() {
    let op = |words: &[&'static str]| {
        Op::parse(words.iter().copied().map(Bytes::from).collect()).unwrap()
    };
    let block = [op(&["SET", "k", "1"]), op(&["SET", "k", "panic"])];
    let (mut executor, cells, writer) = (Executor::default(), BTreeMap::new(), Version::default());
    for panicking in [
        Command::block(&block, &[], None, Moment::default()).unwrap(),
        command(&["EVAL", SCRIPT, "1", "k"]),
        Command::watch(b"panic", Moment::default()).unwrap(),
    ] {
        let first = run(&mut executor, &panicking, &cells);
        assert!(is_internal_error(&first.0) && first.1.is_empty(), "{first:?}");
        assert_eq!(done(executor.execute_briefly(&panicking, writer, 0, &cells).unwrap()), first);
        assert_eq!(done(Executor::default().replay(&panicking, writer, 0, &cells).unwrap()), first);
        assert_eq!(
            run(&mut executor, &command(&["EVAL", "return 1", "0"]), &cells).0,
            Reply::Int(1)
        );
    }
}

#[test]
fn a_panic_fails_no_other_request_of_a_transactions_batch() {
    let id = AttemptId::new(b"k", 1, 1, 1);
    let keys = vec![Key::user(b"k"), id.key().clone()];
    let requests = vec![command(&["EVAL", SCRIPT, "1", "k"]), command(&["INCR", "k"])];
    let step = Step::Decide { id, after: Vec::new(), requests, carried: Vec::new() }.on(keys, 0);
    let (reply, _) = run(&mut Executor::default(), &step, &BTreeMap::new());
    let Some(StepReply::Committed(Commit { replies, .. })) = StepReply::decode(&reply.encode())
    else {
        panic!("{reply:?}")
    };
    assert!(is_internal_error(&Reply::decode(&replies[0])));
    assert_eq!(Reply::decode(&replies[1]), Reply::Int(1));
}

struct FailedDisk;

impl Cells for FailedDisk {
    fn get(&self, _: &[u8]) -> Option<Bytes> {
        panic!("the disk has failed")
    }

    fn scan(&self, _: &[u8], _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {}
}

/// It runs itself again in a process of its own, which it expects to abort.
#[test]
fn the_process_outlives_a_commands_panic_and_no_other() {
    const CAUSE: &str = "ONETRIP_TEST_PANIC";
    if let Ok(cause) = std::env::var(CAUSE) {
        super::abort_on_panic_outside_commands();
        run(&mut Executor::default(), &command(&["EVAL", SCRIPT, "1", "k"]), &BTreeMap::new());
        println!("outlived the command");
        assert_eq!(cause, "store", "a broken invariant");
        run(&mut Executor::default(), &command(&["GET", "k"]), &FailedDisk);
        return;
    }
    for cause in ["invariant", "store"] {
        let mut child = std::process::Command::new("sh");
        child.args(["-c", "ulimit -c 0; exec \"$0\" --nocapture the_process_outlives"]);
        let output =
            child.arg(std::env::current_exe().unwrap()).env(CAUSE, cause).output().unwrap();
        assert!(
            String::from_utf8_lossy(&output.stdout).contains("outlived the command"),
            "{output:?}"
        );
        assert_eq!(output.status.signal(), Some(libc::SIGABRT), "{output:?}");
    }
}

#[test]
fn a_key_whose_expiry_panics_stays_and_holds_up_no_other() {
    let (mut executor, mut cells) = (Executor::default(), BTreeMap::new());
    let names = ["a", "expiry:panic", "z"];
    for name in names {
        let effects = run(&mut executor, &command(&["SET", name, "v", "PX", "5"]), &cells).1;
        cells.extend(effects.into_iter().filter_map(|(cell, value)| Some((cell, value?))));
    }
    let keys = names.map(|name| Key::user(name.as_bytes()));
    assert!(is_internal_error(&executor.expire(&keys[1], &cells).unwrap_err()));
    let swept = executor.sweep(crate::Deadlines::Expiries, 10, b"", 10, &cells);
    for mut sweep in [swept, executor.expire_among(&keys, 10, &cells)] {
        sweep.expired.sort();
        assert_eq!(sweep.expired, [keys[0].clone(), keys[2].clone()]);
        assert!(
            sweep.effects.iter().all(|(cell, _)| !cell.windows(5).any(|part| part == b"panic"))
        );
    }
}
