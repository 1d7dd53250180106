//! Changes of the functions between their steps, and calls under ONCE whose code is missing.

mod common;

use common::{Shard, assert_error, op};
use onetrip_commands::functions::pasted::Pasted;
use onetrip_commands::functions::{Current, Function, Libraries, Library, Replacement};
use onetrip_commands::growth::{self, Growth};
use onetrip_commands::missing_code::{Sender, overtaking_mark};
use onetrip_commands::restore::Survey;
use onetrip_commands::token::{self, TokenId};
use onetrip_commands::transaction::{AttemptId, Change, Step, StepReply, Wanted};
use onetrip_commands::{Command, Key, Once, Release, Reply};

fn libraries(version: &str) -> Libraries {
    let source = format!("redis.register_function('version', function() return '{version}' end)");
    let functions = vec![Function { name: "version".into(), description: None, flags: Vec::new() }];
    Libraries([("shop".into(), Library { source: source.into(), functions })].into())
}

/// Offers the next edition after the first shard's to all of them.
fn offer(shards: &mut [Shard], version: &str, sender: u64) -> Command {
    let (current, count) = (shards[0].submit(&Current::fetch()), shards.len() as u16);
    let change =
        Current::from_reply(current).unwrap().replacement(&libraries(version), count, sender);
    let Replacement { offers, switch } = change;
    for offer in offers {
        assert_eq!(shards[usize::from(offer.keys[0].shard(count))].submit(&offer), Reply::OK);
    }
    switch
}

fn take(shards: &mut [Shard; 2], step: Step, key: &Key) -> StepReply {
    let reply = shards[usize::from(key.shard(2))].submit(&step.on(vec![key.clone()], 0));
    StepReply::decode(&reply.encode()).unwrap()
}

struct Decided {
    id: AttemptId,
    reply: Reply,
    changes: Vec<Change>,
}

fn decide(shards: &mut [Shard; 2], switch: &Command, serial: u64) -> Decided {
    let (id, mut carried) = (AttemptId::new(switch.keys[0].tag(), 1, 2, serial), Vec::new());
    for key in &switch.keys {
        let (id, wanted) = (id.clone(), Wanted::default());
        let (is_early, may_offer, spare_busy) = (false, false, false);
        let lock = Step::Lock { id, is_early, may_offer, wanted, spare_busy, stamp_ms: None };
        let StepReply::Granted(values) = take(shards, lock, key) else { panic!("it is free") };
        carried.extend(values);
    }
    let requests = vec![switch.clone()];
    let decision = Step::Decide { id: id.clone(), after: Vec::new(), requests, carried };
    let StepReply::Committed(commit) = take(shards, decision, id.key()) else { panic!() };
    Decided { id, reply: Reply::decode(&commit.replies[0]), changes: commit.write_back }
}

fn release(shards: &mut [Shard; 2], Decided { id, changes, .. }: &Decided, key: &Key) {
    take(shards, Step::Release { id: id.clone(), changes: changes.clone() }, key);
}

fn restored(shards: &[Shard]) -> (Libraries, u64) {
    let mut survey = Survey::default();
    for (cell, value) in shards.iter().flat_map(|shard| &shard.cells) {
        survey.note(cell, value).unwrap();
    }
    let plan = survey.settle().unwrap();
    assert!(plan.settled_cells.is_empty());
    (plan.libraries, plan.keys)
}

#[test]
fn libraries_whose_functions_differ_only_in_case_all_move_into_the_shards() {
    let library = |name: &str| {
        let functions = vec![Function { name: name.into(), description: None, flags: Vec::new() }];
        (name.to_owned(), Library { source: "".into(), functions })
    };
    let stored = Libraries(["grant", "GRANT"].map(library).into());
    assert_eq!(Libraries::default().over(stored.clone()), stored);
}

#[test]
fn only_a_flush_of_the_libraries_passes_on_full_disks() {
    let growth = |next| growth::of_request(&Current::default().replacement(&next, 1, 1).offers[0]);
    assert!(growth(Libraries::default()) == Growth::Slight);
    assert!(growth(libraries("new")) == Growth::Unbounded);
}

#[test]
fn a_load_takes_and_refuses_what_redis_does() {
    let load = |first_line: &str, top: &str, more: &str| {
        let source = format!(
            "#!lua {first_line}\n{top} redis.register_function{{function_name = 'f', \
             callback = function() end, {more}}}"
        );
        let (name, listing) = Library::inspect(source.as_bytes(), Release::V0_7)?;
        let library = Library::new(source.as_bytes(), Shard::default().submit(&listing))?;
        Ok::<_, Reply>((name, library.functions[0].flags.clone()))
    };
    for first_line in ["name=\"shop\"", "name='shop'", "NAME=shop"] {
        let loaded = load(first_line, "", "flags = {'NO-WRITES'}, description = 'sells'");
        assert_eq!(loaded, Ok(("shop".into(), vec!["no-writes".into()])));
    }
    assert_error(load("name=a", "redis.call('TIME')", "").unwrap_err(), "while it is loaded");
    assert_error(load("name=a", "", "flag = {'no-writes'}").unwrap_err(), "unknown argument");
}

#[test]
fn a_library_may_have_dots_at_its_top_once_all_nodes_can_run_it() {
    let source = b"#!lua name=dots\nlocal count = select('#', ...) + #{...}\n\
                   redis.register_function('count', function() return count end)";
    let (shard, mut stored) = (&mut Shard::default(), Pasted::default());
    let mut list = |release| shard.submit(&Library::inspect(source, release).unwrap().1);
    let library = Library::new(source, list(Release::V0_7)).unwrap();
    assert_error(list(Release::V0_5), "outside a vararg function");
    stored.libraries.add("dots", library, false).unwrap();
    let call = stored.call(&["count".into(), "0".into()], false, Default::default()).unwrap();
    assert_eq!(shard.submit(&Command::single(&call, None, shard.moment()).unwrap()), Reply::Int(0));
}

#[test]
fn changes_leave_the_last_edition_alone_in_whichever_order_they_are_released() {
    let shards = &mut [Shard::default(), Shard::default()];
    shards[1].run("SET a kept");
    let switches = [offer(shards, "first", 1), offer(shards, "loser", 2)];
    assert_eq!(restored(shards), (Libraries::default(), 1));
    let [first, loser] = [0, 1].map(|at| decide(shards, &switches[at], at as u64));
    assert_eq!([&first.reply, &loser.reply], [&Reply::OK, &Reply::Nil]);
    assert_eq!(restored(shards), (libraries("first"), 1));

    release(shards, &first, &switches[0].keys[0]);
    switches[1].keys.iter().for_each(|key| release(shards, &loser, key));
    let switch = offer(shards, "second", 3);
    let second = decide(shards, &switch, 3);
    switch.keys.iter().for_each(|key| release(shards, &second, key));
    release(shards, &first, &switches[0].keys[1]);
    assert_eq!(restored(shards), (libraries("second"), 1));
    for shard in shards {
        assert_eq!(shard.run("FCALL version 0"), Reply::bulk("second"));
        let is_library = |value: &[u8]| value.windows(8).any(|it| it == b"register");
        assert_eq!(shard.cells.values().filter(|value| is_library(value)).count(), 1);
    }
}

/// Calls `version` under the token `t`.
fn send(shard: &mut Shard, sender: Sender) -> Reply {
    let (mut call, once) = (op(&["FCALL", "version", "1", "a"]), Once::with_life("t".into(), 1000));
    call.set_sender(sender);
    shard.submit(&Command::single(&call, Some(&once), shard.moment()).unwrap())
}

#[test]
fn a_refusal_holds_for_the_sends_that_were_under_way_and_spends_no_token() {
    let shards = &mut [Shard::default()];
    let [batch, other_batch] = [1, 2].map(Sender::Batch);
    let alone = |mark, heard| Sender::Alone { mark, heard };
    for sender in [batch, alone(5, 0), other_batch, alone(3, 5)] {
        assert_error(send(&mut shards[0], sender), "Function not found");
    }
    let switch = offer(shards, "loaded", 1);
    let [shard] = shards;
    assert_eq!(shard.submit(&switch), Reply::OK);
    assert_error(send(shard, batch), "Function not found");
    assert_error(send(shard, other_batch), "Function not found");
    // No date lets a send pass that has heard of no refusal, or only of an earlier one.
    shard.now_ms += 900;
    for heard in [0, 5] {
        let reply = send(shard, alone(9, heard));
        assert_eq!(overtaking_mark(&reply), Some(3));
        assert_error(reply, "TRYAGAIN");
    }
    let is_used = Command::is_token_used(b"t", b"a").unwrap();
    assert_eq!(shard.submit(&is_used), Reply::Int(0));
    assert_eq!(send(shard, alone(9, 3)), Reply::bulk("loaded"));
    assert_eq!(shard.submit(&is_used), Reply::Int(1));
}

#[test]
fn a_send_that_0_6_0_has_recorded_is_replayed_by_its_date() {
    let shards = &mut [Shard::default()];
    let now_ms = shards[0].now_ms;
    assert_error(send(&mut shards[0], Sender::ArrivedAfter(now_ms)), "Function not found");
    let switch = offer(shards, "loaded", 1);
    let [shard] = shards;
    assert_eq!(shard.submit(&switch), Reply::OK);
    assert_error(send(shard, Sender::ArrivedAfter(now_ms + 499)), "TRYAGAIN");
    assert_eq!(send(shard, Sender::ArrivedAfter(now_ms + 500)), Reply::bulk("loaded"));
}

/// A shard takes the last record that it is given for the newest, so a restore must give only one.
#[test]
fn a_restore_copies_a_tokens_reply_and_none_of_its_refusals() {
    let shards = &mut [Shard::default()];
    let key = Command::is_token_used(b"t", b"a").unwrap().keys.pop().unwrap();
    let header_in = |shard: &Shard| shard.cells[&token::loose_cell(&key)].to_vec();
    let mut records = Vec::new();
    for sender in [Sender::Batch(1), Sender::Alone { mark: 5, heard: 0 }] {
        send(&mut shards[0], sender);
        records.push(header_in(&shards[0]));
    }
    let switch = offer(shards, "loaded", 1);
    shards[0].submit(&switch);
    assert_eq!(send(&mut shards[0], Sender::Batch(2)), Reply::bulk("loaded"));
    records.push(header_in(&shards[0]));

    let (plan, mut copied) = (Survey::default().settle().unwrap(), Vec::new());
    for (number, header) in (0..).zip(&records) {
        let mut pack = Vec::new();
        token::push_record(&mut pack, TokenId::of(&key), header);
        plan.copy(&token::pack_cell(number), &pack, |_, header| copied.push(header.to_vec()));
    }
    assert_eq!(copied, records[2..]);
}
