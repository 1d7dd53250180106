//! Commands that no honest client sends, each beside one that is like it and is fine.

mod common;

use bytes::Bytes;
use common::{Shard, assert_error};
use onetrip_commands::transaction::{AttemptId, Step, StepReply, Wanted};
use onetrip_commands::{Command, Key, Moment};

fn lock(id: AttemptId, keys: Vec<Key>) -> Command {
    let wanted = Wanted::default();
    Step::Lock { id, is_early: false, may_offer: false, wanted, spare_busy: false, stamp_ms: None }
        .on(keys, 0)
}

#[test]
fn a_command_of_one_key_runs_only_on_its_own_kind() {
    let record = AttemptId::new(b"a", 1, 1, 1).key().clone();
    let other_script = Command::store_script(b"return 2").unwrap().keys.remove(0);
    for command in [
        Command::store_script(b"return 1").unwrap(),
        Command::keep_script(b"return 1", 0).unwrap(),
        Command::watch(b"k", Moment::default()).unwrap(),
        Command::system_swap("map", None, b"junk"),
    ] {
        assert!(!Shard::default().submit(&command).is_error());
        for key in [&record, &other_script] {
            let (mut shard, keys) = (Shard::default(), vec![key.clone()]);
            assert_error(shard.submit(&Command { keys, ..command.clone() }), "malformed");
            assert!(shard.cells.is_empty());
        }
    }
}

#[test]
fn a_step_cannot_hide_its_tag_in_a_longer_encoding() {
    let mut command = Step::Forget.on(vec![AttemptId::new(b"a", 1, 1, 1).key().clone()], 0);
    assert_eq!(command.screen(), Ok(()));
    let (tag, rest) = command.program.split_last().unwrap();
    command.program = [rest, &[tag | 0x80, 0]].concat().into();
    assert!(command.screen().is_err());
}

#[test]
fn a_release_cannot_write_far_more_than_it_is_long() {
    let screen = |key_bytes| {
        let key = Key::user(&vec![b'k'; key_bytes]);
        let edits = Vec::from_iter((0..16_000).map(|field| (field.to_string(), Some(""))));
        let change = postcard::to_stdvec(&(&key, Some((Some(&[2u8, 0][..]), edits)))).unwrap();
        let (id, changes) =
            (AttemptId::new(b"a", 1, 1, 1), vec![postcard::from_bytes(&change).unwrap()]);
        Step::Release { id, changes }.on(vec![key], 0).screen()
    };
    assert!(screen(400).is_ok() && screen(4_000).is_err());
}

#[test]
fn locks_cannot_grow_a_cell_of_the_ledger_beyond_what_the_log_carries() {
    let mut shard = Shard::default();
    let replies = Vec::from_iter((0..6u64).map(|attempt| {
        let keys = (0..1_000).map(|key| Key::user(format!("{attempt}{key:04000}").as_bytes()));
        // The bytes of these ids have one sum, which chooses the cell.
        let lock = lock(AttemptId::new(b"a", 1, attempt, 9 - attempt), keys.collect());
        StepReply::decode(&shard.submit(&lock).encode()).unwrap()
    }));
    assert!(matches!(
        replies[..],
        [.., StepReply::Granted(_), StepReply::GaveWay, StepReply::GaveWay]
    ));
    assert!(shard.cells.values().map(Bytes::len).all(|bytes| bytes <= 16 << 20));
}
