//! An archive, and the answers that the program that wrote it gave.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::process::wait_for;
use onetrip_lab::resp::{Client, Frame, Value};
use serde::Deserialize;
use serde_json::{Value as Json, json};
use tempfile::TempDir;

/// In its strings, each character stands for one byte.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Expected {
    /// The nodes that were running.
    pub members: Vec<String>,
    pub passwords: BTreeMap<String, String>,
    /// All keys but those of the open trades.
    pub keys: Vec<String>,
    reads: Vec<Exchange>,
    /// Writes under ONCE, with their first replies.
    tokens: Vec<Exchange>,
    /// Trades under ONCE that got no answer, with the replies that they must get.
    pub open_trades: Vec<Exchange>,
    /// What the feed gave after `feed.cursor`.
    pub changes: Vec<Json>,
}

/// Some commands, and the reply to the last.
#[derive(Debug, Deserialize)]
pub struct Exchange {
    pub sends: Vec<Vec<String>>,
    pub reply: Json,
}

pub fn unpack(archive: &str) -> (TempDir, Expected) {
    let dir = tempfile::Builder::new().prefix("onetrip-test-").tempdir().unwrap();
    let file =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/released/{archive}.tar.xz"));
    let tar = Command::new("tar").arg("-xmJf").arg(file).arg("-C").arg(dir.path()).status();
    assert!(tar.unwrap().success());
    let text = std::fs::read(dir.path().join("expected.json")).unwrap();
    let expected: Expected = serde_json::from_slice(&text).unwrap();
    assert!(expected.reads.len() > expected.keys.len() && !expected.tokens.is_empty());
    (dir, expected)
}

/// A Redis connection that speaks in the forms of [`Expected`].
pub struct Session(pub Client);

impl Session {
    pub fn open(address: &str) -> Session {
        Session(Client::connect(address).unwrap())
    }

    /// Only for reads, writes under ONCE, and others that may be repeated.
    pub fn call(&mut self, command: &[&str]) -> Json {
        self.exchange(&[command.iter().map(|&word| word.into()).collect()])
    }

    fn exchange(&mut self, sends: &[Vec<String>]) -> Json {
        let answer = || {
            let mut reply = Frame::Nil;
            for send in sends {
                let bytes = |word: &String| word.chars().map(|it| it as u8).collect::<Vec<_>>();
                reply = self.0.call(&send.iter().map(bytes).collect::<Vec<_>>())?;
            }
            Ok((!reply.is_error("TRYAGAIN") && !reply.is_error("UNKNOWN")).then_some(reply))
        };
        to_json(
            &wait_for(PATIENCE, answer)
                .unwrap()
                .unwrap_or_else(|| panic!("no answer to {sends:?}")),
        )
    }

    pub fn assert_answers(&mut self, exchange: &Exchange) {
        assert_eq!(self.exchange(&exchange.sends), exchange.reply, "{:?}", exchange.sends);
    }

    /// Every key is as it was, and no repeat under ONCE changes that.
    pub fn assert_holds(&mut self, expected: &Expected) {
        for exchanges in [&expected.reads, &expected.tokens, &expected.reads] {
            exchanges.iter().for_each(|exchange| self.assert_answers(exchange));
        }
        let mut keys: Vec<String> = serde_json::from_value(self.call(&["KEYS", "*"])).unwrap();
        keys.retain(|key| !key.starts_with("trader") && !key.ends_with("new"));
        keys.sort();
        assert_eq!(keys, expected.keys);
    }

    /// Changes old keys of every type and size, and changes them back. Leaves `{a0}:new` behind.
    pub fn assert_takes_writes(&mut self) {
        let mut tokens = 0..;
        let mut write = |line: &str, reply: Json| {
            let line = format!("ONCE new-{} {line}", tokens.next().unwrap());
            assert_eq!(self.call(&line.split(' ').collect::<Vec<_>>()), reply, "{line}");
        };
        for size in [3, 200, 1500] {
            for (add, rest, remove) in
                [("HSET", "x 1", "HDEL"), ("SADD", "x", "SREM"), ("ZADD", "7 x", "ZREM")]
            {
                write(&format!("{add} {{a:{add}:{size}}} {rest}"), json!(1));
                write(&format!("{remove} {{a:{add}:{size}}} x"), json!(1));
            }
        }
        write("INCR a:visits", json!(301));
        write("DECR a:visits", json!(300));
        write("MSETNX {a0}:new 1 {a1}:new 1 {a2}:new 1 {a3}:new 1", json!(1));
    }
}

fn to_json(reply: &Value) -> Json {
    let text = |bytes: &[u8]| bytes.iter().map(|&byte| char::from(byte)).collect::<String>();
    match reply {
        Frame::Nil => Json::Null,
        Frame::Int(number) => json!(number),
        Frame::Simple(bytes) | Frame::Bulk(bytes) => json!(text(bytes)),
        Frame::Error(bytes) => json!({ "error": text(bytes) }),
        Frame::Array(items) => items.iter().map(to_json).collect(),
    }
}
