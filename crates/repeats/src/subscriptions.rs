//! A connection's subscriptions, so that its next link can be given them.

use std::collections::BTreeSet;

use onetrip_resp::{Frame, encode, parse};

const COMMANDS: [&str; 3] = ["subscribe", "psubscribe", "ssubscribe"];
const ENDINGS: [&str; 3] = ["unsubscribe", "punsubscribe", "sunsubscribe"];
/// So many of the longest names fit into one request.
const NAMES_A_COMMAND: usize = 512;

/// Ends the confirmations of a command, of which there may be any number.
pub const PING: &[u8] = b"*1\r\n$4\r\nPING\r\n";

/// The confirmed names, of each kind.
#[derive(Default)]
pub struct Subscriptions([BTreeSet<Vec<u8>>; 3]);

/// The first word of an array or a push.
fn first_word(frame: &[u8]) -> Option<&[u8]> {
    let [b'*' | b'>', b'3' | b'4', b'\r', b'\n', items @ ..] = frame else { return None };
    let (Frame::Bulk(word), _) = parse::<&[u8]>(items).ok()?? else { return None };
    Some(word)
}

pub fn is_confirmation(frame: &[u8]) -> bool {
    first_word(frame).is_some_and(|word| word.ends_with(b"subscribe"))
}

/// In RESP2, only a subscriber can tell this from a reply.
pub fn is_message(frame: &[u8]) -> bool {
    first_word(frame).is_some_and(|word| word.ends_with(b"message"))
}

impl Subscriptions {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(BTreeSet::is_empty)
    }

    /// Takes the frames with which a node has answered a change.
    pub fn note(&mut self, mut frames: &[u8]) {
        while let Ok(Some((frame, length))) = parse::<&[u8]>(frames) {
            frames = &frames[length..];
            let Some([Frame::Bulk(word), Frame::Bulk(name), _]) = frame.items() else { continue };
            let among = |words: [&str; 3]| words.iter().position(|it| it.as_bytes() == *word);
            if let Some(kind) = among(COMMANDS) {
                self.0[kind].insert(name.to_vec());
            } else if let Some(kind) = among(ENDINGS) {
                self.0[kind].remove(*name);
            }
        }
    }

    /// Writes the commands that make them all, each followed by [`PING`], and returns their number.
    pub fn write(&self, out: &mut Vec<u8>) -> usize {
        let mut count = 0;
        for (command, names) in COMMANDS.iter().zip(&self.0) {
            for names in Vec::from_iter(names.iter().map(Vec::as_slice)).chunks(NAMES_A_COMMAND) {
                encode(out, &[&[command.as_bytes()], names].concat());
                out.extend_from_slice(PING);
                count += 1;
            }
        }
        count
    }
}
