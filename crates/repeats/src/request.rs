//! A command or a block, with all that decides where and when it may be sent.

use std::hash::{BuildHasher, Hasher};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use crc::{CRC_16_XMODEM, Crc};
use foldhash::fast::FixedState;
use onetrip_resp::encode;
use smallvec::SmallVec;

use crate::clock::Moment;
use crate::cluster::Cluster;
use crate::profile::is_setting;
use crate::scripts::Script;
use crate::table::{Table, lower_case};

/// The hash slots of Redis Cluster.
pub(crate) const SLOTS: usize = 16_384;
/// A few commands with more words are too much for one block, which the node then halves at length.
const MANY_WORDS: usize = 512;
static SLOT_HASH: Crc<u16> = Crc::<u16>::new(&CRC_16_XMODEM);

/// How a request keeps its place among those of its pipeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// PING or ECHO, which neither sees nor changes anything.
    Free,
    /// Its keys tell.
    Keyed,
    /// It has no keys, or unknown ones, and so keeps its place among all.
    Ordered,
    /// A PUBLISH with no token. It follows all earlier requests, and holds up no keyed one.
    Message,
    /// SUBSCRIBE or one of its kin.
    Subscription,
    /// It begins or extends a watch.
    Watch,
    /// It changes the connection's [profile](crate::Profile).
    Setting,
    /// A blocking pop, whose element must be put back if it is given up.
    Pop,
    /// Another command that waits, or an unknown one, which may.
    Waiting,
}

/// A command or a block. It gets one reply, which for a block is that of its EXEC.
pub struct Request {
    /// The caller's, which comes back with the reply. Those of a pipeline must ascend.
    pub id: u64,
    /// It is an UNWATCH, or the first block behind a WATCH.
    pub ends_watch: bool,
    pub(crate) send_limit: Option<(Moment, Duration)>,
    pub(crate) kind: Kind,
    pub(crate) bytes: Vec<u8>,
    pub(crate) commands: usize,
    /// Their hashes.
    pub(crate) tags: SmallVec<[u64; 2]>,
    /// That of its first key.
    pub(crate) slot: Option<u16>,
    pub(crate) has_untagged_key: bool,
    pub(crate) writes: bool,
    pub(crate) is_script: bool,
    /// Each with the bytes that its command has up to the end of its source or digest.
    pub(crate) scripts: SmallVec<[(Script, Range<usize>); 1]>,
    /// It has a message, or a script that is not known to be quiet.
    pub(crate) publishes: bool,
    pub(crate) has_token: bool,
    /// The nodes' table lacks its command.
    pub(crate) is_unknown: bool,
    pub(crate) has_many_words: bool,
    /// It is an XREADGROUP alone. Like a pop, another with the same words takes other entries.
    pub(crate) reads_group: bool,
    /// No node is taken for dead because it is slow to answer this.
    pub(crate) may_take_long: bool,
    /// The commands in it that change the profile.
    pub(crate) settings: Vec<Vec<Bytes>>,
    pub(crate) settings_bytes: usize,
}

/// The command that is under `ONCE token [PX ms]`, or else all the words.
pub fn without_once(words: &[Bytes]) -> &[Bytes] {
    match words {
        [once, ..] if !once.eq_ignore_ascii_case(b"once") => words,
        [_, _, px, _, _, ..] if px.eq_ignore_ascii_case(b"px") => &words[4..],
        [_, _, _, ..] => &words[2..],
        _ => words,
    }
}

fn tag_of(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[key.iter().position(|&byte| byte == b'{')? + 1..];
    Some(&rest[..rest.iter().position(|&byte| byte == b'}')?]).filter(|tag| !tag.is_empty())
}

impl Request {
    pub(crate) fn empty() -> Request {
        Request {
            id: 0,
            send_limit: None,
            ends_watch: false,
            kind: Kind::Keyed,
            bytes: Vec::new(),
            commands: 0,
            tags: SmallVec::new(),
            slot: None,
            has_untagged_key: false,
            writes: false,
            is_script: false,
            scripts: SmallVec::new(),
            publishes: false,
            has_token: false,
            is_unknown: false,
            has_many_words: false,
            reads_group: false,
            may_take_long: false,
            settings: Vec::new(),
            settings_bytes: 0,
        }
    }

    /// One command, which has at least its name.
    pub fn single(table: &Table, words: &[Bytes]) -> Request {
        let mut request = Request::empty();
        request.kind = match request.add(table, words) {
            Kind::Pop if request.has_token => Kind::Waiting,
            kind @ (Kind::Keyed | Kind::Waiting) => kind,
            _ if request.has_token => Kind::Ordered,
            kind => kind,
        };
        request
    }

    /// Begins a block.
    pub fn block() -> Request {
        let mut request = Request::empty();
        request.append(&["MULTI"]);
        request
    }

    /// Adds a command to a block, where none waits.
    pub fn queue(&mut self, table: &Table, words: &[Bytes]) {
        if !matches!(self.add(table, words), Kind::Free | Kind::Keyed) {
            self.kind = Kind::Ordered;
        }
    }

    /// Ends a block with these words, which are EXEC or that under ONCE.
    pub fn end_block(&mut self, words: &[Bytes]) {
        self.append(words);
        (self.has_token, self.may_take_long) = (words.len() > 1, false);
        if !self.settings.is_empty() {
            self.kind = Kind::Setting;
        } else if self.tags.is_empty() {
            self.kind = Kind::Ordered;
        }
    }

    /// Has it sent for no longer than this from now, as a token of the caller's may require.
    pub fn limit_sends(&mut self, cluster: &Cluster, within: Duration) {
        self.send_limit = Some((cluster.shared.freezes.now(), within));
    }

    /// How it keeps its place.
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// As it is sent.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Hashes its words, but for whether a script is given by its source or its digest.
    pub fn hash_meaning(&self, hasher: &mut impl Hasher) {
        let mut start = 0;
        for (script, bytes) in &self.scripts {
            hasher.write(&self.bytes[start..bytes.start]);
            hasher.write(&script.digest);
            start = bytes.end;
        }
        hasher.write(&self.bytes[start..]);
    }

    /// The hashes of its keys' tags.
    pub fn tags(&self) -> &[u64] {
        &self.tags
    }

    /// About how much memory it takes.
    pub fn held_bytes(&self) -> usize {
        self.bytes.len() + self.tags.len() * size_of::<u64>() + self.settings_bytes
    }

    /// That of its first key.
    pub fn slot(&self) -> Option<u16> {
        self.slot
    }

    /// Whether it runs a script, which may return any error.
    pub fn is_script(&self) -> bool {
        self.is_script
    }

    /// Whether the same words would take effect again in another batch.
    pub fn is_unsafe_to_resend(&self) -> bool {
        self.writes && !self.has_token && self.kind != Kind::Pop && !self.reads_group
    }

    /// Whether a node runs it, or should run it, apart from the other commands on its tags.
    pub(crate) fn is_step(&self) -> bool {
        self.has_token || self.commands > 1 || self.has_many_words && self.writes
    }

    fn append(&mut self, words: &[impl AsRef<[u8]>]) {
        self.bytes.reserve(words.iter().map(|word| word.as_ref().len() + 16).sum());
        encode(&mut self.bytes, words);
        self.commands += 1;
        self.has_many_words |= words.len() > MANY_WORDS;
    }

    /// Returns the kind that the command has by itself, and with no token.
    fn add(&mut self, table: &Table, all_words: &[Bytes]) -> Kind {
        let start = self.bytes.len();
        self.append(all_words);
        let (words, mut buffer) = (without_once(all_words), Default::default());
        self.has_token = words.len() < all_words.len();
        let name = lower_case(&words[0], &mut buffer);
        match name {
            b"ping" | b"echo" => return Kind::Free,
            b"watch" if words.len() > 1 => {
                self.add_key(&words[1]);
                return Kind::Watch;
            }
            b"subscribe" | b"psubscribe" | b"ssubscribe" => return Kind::Subscription,
            b"unsubscribe" | b"punsubscribe" | b"sunsubscribe" => return Kind::Subscription,
            b"publish" | b"spublish" => {
                (self.writes, self.publishes) = (true, true);
                return Kind::Message;
            }
            b"flushdb" | b"flushall" | b"function" | b"onetrip" => self.writes = true,
            b"script" if words.len() == 3 && words[1].eq_ignore_ascii_case(b"load") => {
                table.scripts.learn(&words[2]);
            }
            b"keys" | b"dbsize" => self.may_take_long = true,
            b"xreadgroup" => self.reads_group = self.commands == 1,
            _ if !self.has_token && is_setting(name, words) => {
                self.settings.push(words.iter().map(|it| Bytes::copy_from_slice(it)).collect());
                self.settings_bytes +=
                    words.iter().map(|it| it.len() + 2 * size_of::<Bytes>()).sum::<usize>();
                return Kind::Setting;
            }
            _ => {}
        }
        let Some(row) = table.row(name) else {
            (self.writes, self.may_take_long, self.is_unknown) = (true, true, true);
            return Kind::Waiting;
        };
        self.writes |= row.writes || self.has_token;
        self.is_script |= row.is_script;
        if row.is_script {
            let script = table.scripts.called_by(name, &words[1..]);
            self.publishes |= !script.is_some_and(|script| script.is_quiet);
            let framed = |word: &Bytes| word.len() + word.len().max(1).ilog10() as usize + 6;
            let end = self.bytes.len() - words.iter().skip(2).map(framed).sum::<usize>();
            self.scripts.extend(script.map(|script| (script, start..end)));
        }
        let earlier_tags = self.tags.len();
        let has_all_keys = row.visit_keys(words, |key| self.add_key(key)).is_some();
        let says_block = || words.iter().any(|word| word.eq_ignore_ascii_case(b"block"));
        match name {
            _ if self.commands > 1 || !row.may_block => {}
            [b'b', ..] => return Kind::Pop,
            [b'x', ..] if !says_block() => {}
            _ => {
                self.may_take_long = true;
                return Kind::Waiting;
            }
        }
        if has_all_keys && self.tags.len() > earlier_tags { Kind::Keyed } else { Kind::Ordered }
    }

    fn add_key(&mut self, key: &[u8]) {
        let tag = tag_of(key);
        self.has_untagged_key |= tag.is_none();
        let tag = tag.unwrap_or(key);
        self.slot.get_or_insert_with(|| SLOT_HASH.checksum(tag) % SLOTS as u16);
        self.tags.push(FixedState::default().hash_one(tag));
    }
}
