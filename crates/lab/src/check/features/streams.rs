//! A stream loses and doubles no entry, its ids never go back, and what a group has delivered stays
//! pending until it is acknowledged.
//!
//! Producers pay into a wallet and record each payment, in one request. A follower and two workers
//! read the stream with BLOCK. All of them note what they were told in one book, and an auditor
//! holds that against the stream as it is at one instant.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::scope;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rand::prelude::*;

use super::{Player, Promise, Violation, call, require};
use crate::resp::{Client, Value};

const PAY: &str = "local paid = redis.call('INCR', KEYS[1]) \
    return {paid, redis.call('XADD', KEYS[2], '*', 'payment', ARGV[1])}";
/// It is below the players' patience.
const BLOCK_MS: &str = "1000";
const TURNS_A_CONNECTION: usize = 30;
/// The last audit comes after the round, and so may meet the end of a fault.
const LAST_AUDITS: usize = 5;

type Id = (u64, u64);
/// An id, and the name of its payment.
type Entry = (Id, String);

#[derive(Clone, Default)]
struct Book {
    /// By name: the id, and the wallet's count after it.
    paid: BTreeMap<String, (Id, i64)>,
    refused: BTreeSet<String>,
    followed: Vec<Entry>,
    delivered: BTreeMap<Id, String>,
    /// An XACK of these has been sent, and of those answered.
    maybe_acknowledged: BTreeSet<Id>,
    acknowledged: BTreeSet<Id>,
}

struct Game {
    wallet: String,
    stream: String,
    book: Mutex<Book>,
}

type Role = fn(&mut Player, &Game, &mut Client) -> Result<()>;

pub fn play(player: &mut Player) -> Result<()> {
    // A cluster that is being upgraded has no streams either.
    if !player.world.orders_untagged {
        while player.goes_on() {}
        return Ok(());
    }
    let (wallet, stream) = (format!("{{{}}}wallet", player.tag), format!("{{{}}}log", player.tag));
    let game = &Game { wallet, stream, book: Mutex::default() };
    call(&mut player.connect()?, &["XGROUP", "CREATE", &game.stream, "g", "0", "MKSTREAM"])?;
    let roles: [Role; 6] = [pay, pay_seldom, follow, work, work, audit];
    scope(|scope| {
        let threads = roles.map(|role| {
            let mut own = Player::new(player.world, &mut player.rng);
            scope.spawn(move || keep_playing(&mut own, game, role).map(|()| own.judged))
        });
        let mut judged = threads.into_iter().map(|it| it.join().expect("a client panicked"));
        judged.try_for_each(|judged| judged.map(|judged| player.judged += judged))
    })?;
    for _ in 0..LAST_AUDITS {
        match player.connect().and_then(|mut client| audit(player, game, &mut client)) {
            Err(error) if !error.is::<Violation>() => {}
            judged => return judged,
        }
    }
    Ok(())
}

fn keep_playing(player: &mut Player, game: &Game, role: Role) -> Result<()> {
    while player.goes_on() {
        let played = player.connect().and_then(|mut client| {
            for _ in 0..TURNS_A_CONNECTION {
                if player.goes_on() {
                    role(player, game, &mut client)?;
                }
            }
            Ok(())
        });
        played.or_else(|error| if error.is::<Violation>() { Err(error) } else { Ok(()) })?;
    }
    Ok(())
}

fn items(value: &Value) -> &[Value] {
    value.items().unwrap_or_default()
}

fn text(value: Option<&Value>) -> Result<&str> {
    Ok(str::from_utf8(value.and_then(Value::bytes).context("a text is missing")?)?)
}

fn id(value: Option<&Value>) -> Result<Id> {
    let (ms, seq) = text(value)?.split_once('-').context("it is no id")?;
    Ok((ms.parse()?, seq.parse()?))
}

fn word((ms, seq): Id) -> String {
    format!("{ms}-{seq}")
}

fn entries(list: &Value) -> Result<Vec<Entry>> {
    let entry = |entry: &Value| {
        let fields = items(entry).get(1).map_or(&[][..], items);
        Ok((id(items(entry).first())?, text(fields.last())?.to_owned()))
    };
    let all = items(list).iter().map(entry).collect::<Result<_>>();
    all.or_else(|why| bail!(Violation::new(Promise::Streams, format!("{why} in {list}"))))
}

/// Those in the reply of a read of one stream.
fn entries_read(reply: &Value) -> Result<Vec<Entry>> {
    items(reply).first().and_then(|it| items(it).get(1)).map_or(Ok(Vec::new()), entries)
}

/// It leaves most of the other producer's payments with no conflict, and so on the fast path.
fn pay_seldom(player: &mut Player, game: &Game, client: &mut Client) -> Result<()> {
    if player.rng.random_ratio(1, 8) { pay(player, game, client) } else { Ok(()) }
}

/// By a script, by one that spans shards, by one under a token, or by a block.
fn pay(player: &mut Player, game: &Game, client: &mut Client) -> Result<()> {
    let name = format!("{:x}", player.rng.random::<u64>());
    let latest = game.book.lock().paid.values().map(|paid| paid.0).max();
    let script = ["ONCE", &name, "EVAL", PAY, "2", &game.wallet, &game.stream, &name];
    let reply = match player.rng.random_range(0..8) {
        0 => client.call(&["EVAL", PAY, "3", &game.wallet, &game.stream, &name, &name])?,
        1 | 2 => client.call(&script[2..])?,
        3 | 4 => {
            // Only the reply to the second send is heeded, whatever became of the first.
            client.call(&script)?;
            call(&mut player.connect()?, &script)?
        }
        _ => exec(
            client,
            &[&["INCR", &game.wallet], &["XADD", &game.stream, "*", "payment", &name]],
        )?,
    };
    if reply.is_error("TRYAGAIN") {
        game.book.lock().refused.insert(name);
        return Ok(());
    }
    let (count, id) = (items(&reply).first().and_then(Value::int), id(items(&reply).get(1))?);
    game.book.lock().paid.insert(name, (id, count.context("a count is missing")?));
    player.judged += 1;
    require(Some(id) > latest, Promise::Streams, || format!("the id {id:?} came after {latest:?}"))
}

fn exec(client: &mut Client, commands: &[&[&str]]) -> Result<Value> {
    client.send(&["MULTI"]);
    commands.iter().for_each(|command| client.send(command));
    client.send(&["EXEC"]);
    (0..=commands.len()).try_for_each(|_| client.receive().map(drop))?;
    Ok(client.receive()?)
}

fn follow(_: &mut Player, game: &Game, client: &mut Client) -> Result<()> {
    let last = word(game.book.lock().followed.last().map_or((0, 0), |entry| entry.0));
    let reply = call(client, &["XREAD", "BLOCK", BLOCK_MS, "STREAMS", &game.stream, &last])?;
    game.book.lock().followed.extend(entries_read(&reply)?);
    Ok(())
}

/// It leaves some entries pending, and now and then claims and acknowledges old ones.
fn work(player: &mut Player, game: &Game, client: &mut Client) -> Result<()> {
    let (stream, me) = (&*game.stream, format!("worker{}", player.rng.random_range(0..4)));
    let taken = if player.rng.random_ratio(1, 10) {
        let reply = call(client, &["XAUTOCLAIM", stream, "g", &me, "5000", "0", "COUNT", "2"])?;
        entries(items(&reply).get(1).context("the entries are missing")?)?
    } else {
        let read = ["XREADGROUP", "GROUP", "g", &me, "BLOCK", BLOCK_MS, "STREAMS", stream, ">"];
        let new = entries_read(&call(client, &read)?)?;
        for (id, name) in &new {
            let is_new = game.book.lock().delivered.insert(*id, name.clone()).is_none();
            require(is_new, Promise::Streams, || format!("{id:?} was delivered twice as new"))?;
        }
        new
    };
    for (id, _) in taken.into_iter().filter(|_| player.rng.random_ratio(2, 3)) {
        game.book.lock().maybe_acknowledged.insert(id);
        call(client, &["XACK", stream, "g", &word(id)])?;
        game.book.lock().acknowledged.insert(id);
    }
    Ok(())
}

fn audit(player: &mut Player, game: &Game, client: &mut Client) -> Result<()> {
    if !player.world.is_over() && !player.rng.random_ratio(1, 10) {
        return Ok(());
    }
    let (before, stream) = (game.book.lock().clone(), &*game.stream);
    let reads: [&[&str]; 4] = [
        &["GET", &game.wallet],
        &["XRANGE", stream, "-", "+"],
        &["XPENDING", stream, "g", "-", "+", "100000"],
        &["XINFO", "GROUPS", stream],
    ];
    let reply = exec(client, &reads)?;
    let [wallet, all, pending, groups] = items(&reply) else { bail!("{reply}") };
    let (all, wallet) = (entries(all)?, wallet.int().unwrap_or(0));
    let pending: BTreeSet<Id> =
        items(pending).iter().map(|row| id(items(row).first())).collect::<Result<_>>()?;
    let last_delivered = id(items(groups).first().and_then(|group| items(group).get(7))).ok();
    let maybe_acknowledged = game.book.lock().maybe_acknowledged.clone();

    let names = BTreeSet::from_iter(all.iter().map(|entry| &entry.1));
    let is_at = |place: i64, id: Id, name: &String| {
        all.get(place as usize - 1).is_some_and(|entry| entry.0 == id && entry.1 == *name)
    };
    let is_dropped = |id: &Id| !pending.contains(id) && !maybe_acknowledged.contains(id);
    let breach = if wallet != all.len() as i64 || names.len() != all.len() {
        format!("a wallet of {wallet} has {} entries for {} payments", all.len(), names.len())
    } else if !all.is_sorted_by(|left, right| left.0 < right.0) {
        "its ids do not rise".into()
    } else if let Some(it) = before.paid.iter().find(|(name, it)| !is_at(it.1, it.0, name)) {
        format!("the payment {it:?} is not where its producer was told")
    } else if let Some(name) = before.refused.iter().find(|name| names.contains(name)) {
        format!("the refused payment {name} is there")
    } else if !all.starts_with(&before.followed) {
        "its follower has read other entries".into()
    } else if let Some(it) = before.delivered.iter().find(|&(&id, name)| {
        Some(id) > last_delivered || all.binary_search(&(id, name.clone())).is_err()
    }) {
        format!("the group does not know that it has delivered {it:?}")
    } else if let Some(it) = all.iter().find(|it| Some(it.0) <= last_delivered && is_dropped(&it.0))
    {
        format!("{it:?} is neither pending nor acknowledged")
    } else if let Some(id) = before.acknowledged.intersection(&pending).next() {
        format!("{id:?} is still pending after its acknowledgement")
    } else {
        return Ok(());
    };
    bail!(Violation::new(Promise::Streams, format!("in {stream}, {breach}")))
}
