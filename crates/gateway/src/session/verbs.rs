//! The commands that the gateway answers itself. All others belong to `onetrip_commands`.

use onetrip_commands::Reply;
use onetrip_transport::Access::{self, Admin, ReadOnly, ReadWrite};

/// What becomes of a command between MULTI and EXEC.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum InBlock {
    /// It runs at once, and its reply takes its place in the block's.
    Queued,
    /// It runs and is answered at once.
    Immediate,
    Refused,
}

pub struct About {
    pub name: &'static str,
    /// The number of words, the name included. `-n` means at least `n`.
    pub arity: i8,
    /// `None` if it works before logging in.
    pub needs: Option<Access>,
    pub in_block: InBlock,
}

impl About {
    pub fn accepts(&self, words: usize) -> bool {
        let wanted = usize::from(self.arity.unsigned_abs());
        words == wanted || self.arity < 0 && words > wanted
    }
}

macro_rules! verbs {
    ($($verb:ident $name:literal, $arity:literal, $needs:expr, $in_block:ident;)*) => {
        #[derive(Clone, Copy, PartialEq, Eq)]
        pub enum Verb { $($verb),* }

        pub const VERBS: &[(Verb, About)] =
            &[$((
                Verb::$verb,
                About { name: $name, arity: $arity, needs: $needs, in_block: InBlock::$in_block },
            )),*];
    };
}

verbs! {
    Once "once", -3, Some(ReadWrite), Immediate;
    OnceUsed "onceused", 3, Some(ReadWrite), Refused;
    Batch "batch", -3, Some(ReadOnly), Immediate;
    Multi "multi", 1, Some(ReadOnly), Immediate;
    Exec "exec", 1, Some(ReadOnly), Immediate;
    Discard "discard", 1, Some(ReadOnly), Immediate;
    Watch "watch", -2, Some(ReadWrite), Immediate;
    Unwatch "unwatch", 1, Some(ReadOnly), Queued;
    Script "script", -2, Some(ReadOnly), Refused;
    Function "function", -2, Some(ReadOnly), Refused;
    FCall "fcall", -3, Some(ReadOnly), Immediate;
    FCallRo "fcall_ro", -3, Some(ReadOnly), Immediate;
    Scan "scan", -2, Some(ReadOnly), Refused;
    DbSize "dbsize", 1, Some(ReadOnly), Refused;
    RandomKey "randomkey", 1, Some(ReadOnly), Refused;
    Keys "keys", 2, Some(Admin), Refused;
    FlushDb "flushdb", -1, Some(Admin), Refused;
    FlushAll "flushall", -1, Some(Admin), Refused;
    Onetrip "onetrip", -2, Some(ReadOnly), Refused;
    Feed "feed", -2, Some(ReadOnly), Refused;
    SlowLog "slowlog", -2, Some(ReadOnly), Refused;
    Memory "memory", -2, Some(ReadOnly), Refused;
    Config "config", -2, Some(ReadOnly), Queued;
    Subscribe "subscribe", -2, Some(ReadOnly), Refused;
    PSubscribe "psubscribe", -2, Some(ReadOnly), Refused;
    SSubscribe "ssubscribe", -2, Some(ReadOnly), Refused;
    Unsubscribe "unsubscribe", -1, Some(ReadOnly), Refused;
    PUnsubscribe "punsubscribe", -1, Some(ReadOnly), Refused;
    SUnsubscribe "sunsubscribe", -1, Some(ReadOnly), Refused;
    PubSub "pubsub", -2, Some(ReadOnly), Queued;
    Ping "ping", -1, Some(ReadOnly), Queued;
    Echo "echo", 2, Some(ReadOnly), Queued;
    Select "select", 2, Some(ReadOnly), Queued;
    Client "client", -2, Some(ReadOnly), Queued;
    Command "command", -1, Some(ReadOnly), Queued;
    Info "info", -1, Some(ReadOnly), Queued;
    Cluster "cluster", -2, Some(ReadOnly), Queued;
    ReadOnlyMode "readonly", -1, Some(ReadOnly), Queued;
    ReadWriteMode "readwrite", 1, Some(ReadOnly), Queued;
    Asking "asking", 1, Some(ReadOnly), Queued;
    Hello "hello", -1, None, Refused;
    Auth "auth", -2, None, Refused;
    Reset "reset", 1, None, Immediate;
    Quit "quit", -1, None, Immediate;
    Post "post", -1, None, Immediate;
    Host "host:", -1, None, Immediate;
}

impl Verb {
    pub fn named(name: &[u8]) -> Option<Verb> {
        VERBS
            .iter()
            .find(|(_, about)| name.eq_ignore_ascii_case(about.name.as_bytes()))
            .map(|&(verb, _)| verb)
    }

    pub fn about(self) -> &'static About {
        &VERBS[self as usize].1
    }
}

pub fn wrong_arity(name: &str) -> Reply {
    Reply::error(format!("ERR wrong number of arguments for '{name}' command"))
}

/// `supported` lists the subcommands that there are.
pub fn unknown_subcommand(command: &str, given: &[u8], supported: &str) -> Reply {
    let given = String::from_utf8_lossy(&given[..given.len().min(128)]);
    Reply::error(format!(
        "ERR unknown subcommand or wrong number of arguments for '{command} {given}'; Onetrip \
         has {supported}"
    ))
}
