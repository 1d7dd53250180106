//! The steps that only nodes make: no Redis command reaches one, and locks keep within bounds.

mod common;

use bytes::Bytes;
use common::Shard;
use onetrip_commands::transaction::{AttemptId, Step, StepReply, Wanted};
use onetrip_commands::{COMMANDS, Command, Key, Moment, Once, Op};

/// A node runs any command that another node sends it, so all depends on what a gateway can be
/// brought to make of a user's words.
#[test]
fn no_words_make_a_step_or_name_a_hidden_key() {
    let step = lock(AttemptId::new(b"a", 1, 1, 1), vec![Key::user(b"k")]);
    let hidden = [
        Command::system_get("map").keys.remove(0),
        Command::fetch_script(b"00").keys.remove(0),
        AttemptId::new(b"a", 1, 1, 1).key().clone(),
    ];
    let words = hidden.iter().map(|key| Bytes::copy_from_slice(key.as_bytes()));
    let mut made = 0;
    for word in words.chain([step.program]) {
        let once = Once::with_life(word.clone(), 1);
        assert!(Op::parse(vec![word.clone()]).is_err());
        assert!(Command::is_token_used(&word, &word).unwrap().keys[0].is_token());
        for (spec, count) in COMMANDS.iter().flat_map(|spec| (0..6).map(move |n| (spec, n))) {
            // Some commands want the number of their keys first, and others second.
            for number_at in 0..3 {
                let mut argv = vec![word.clone(); count + 1];
                argv[number_at.min(count)] = "1".into();
                argv[0] = spec.name.into();
                let Ok(op) = Op::parse(argv) else { continue };
                let single = Command::single(&op, Some(&once), Moment::default());
                let block = Command::block(&[op], &[], Some(&once), Moment::default()).unwrap();
                assert!(!Step::is_step(&block));
                // A command that would wait is refused outside a block.
                assert!(single.iter().all(|it| !Step::is_step(it) && it.keys == block.keys));
                let (token, named) = block.keys.split_last().unwrap();
                assert!(token.is_token());
                assert!(named.iter().all(|key| key.user_name().is_some()));
                made += 1;
            }
        }
    }
    assert!(made > 4 * COMMANDS.len());
}

fn lock(id: AttemptId, keys: Vec<Key>) -> Command {
    let wanted = Wanted::default();
    Step::Lock { id, is_early: false, may_offer: false, wanted, spare_busy: false, stamp_ms: None }
        .on(keys, 0)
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
