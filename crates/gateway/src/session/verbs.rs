//! The commands that the gateway answers itself. All others belong to `onetrip_commands`.

use bytes::Bytes;
use onetrip_commands::{Reply, is_option};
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

/// What keeps a command from running late, or twice when its batch is repeated.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Role {
    /// Nothing. It concerns its own connection or node, or does no harm if it runs again.
    #[default]
    Anew,
    /// It sends commands on data, which have a deadline and a token.
    Data,
    /// It reads what later commands may change, so a batch keeps its first reply.
    Read,
    /// It changes something. It has a deadline, and only one send of a batch runs it.
    Effect,
    /// It is an effect that must work where no token can be written. No repeat runs it.
    Unrepeated,
}

pub struct About {
    pub name: &'static str,
    /// The number of words, the name included. `-n` means at least `n`.
    pub arity: i8,
    /// `None` if it works before logging in.
    pub needs: Option<Access>,
    pub in_block: InBlock,
    role: Role,
    /// The subcommands that have another role, each by its first words.
    exceptions: &'static [(&'static str, Role)],
}

impl About {
    pub fn role(&self, args: &[Bytes]) -> Role {
        let is_meant = |words: &str| {
            let mut args = args.iter();
            words.split(' ').all(|word| args.next().is_some_and(|arg| is_option(arg, word)))
        };
        self.exceptions.iter().find(|(words, _)| is_meant(words)).map_or(self.role, |it| it.1)
    }

    pub fn accepts(&self, words: usize) -> bool {
        let wanted = usize::from(self.arity.unsigned_abs());
        words == wanted || self.arity < 0 && words > wanted
    }
}

macro_rules! verbs {
    ($(
        $verb:ident $name:literal, $arity:literal, $needs:expr, $in_block:ident, $role:ident
        $(, $words:literal $exception:ident)*;
    )*) => {
        #[derive(Clone, Copy, PartialEq, Eq)]
        pub enum Verb { $($verb),* }

        pub const VERBS: &[(Verb, About)] =
            &[$((
                Verb::$verb,
                About {
                    name: $name,
                    arity: $arity,
                    needs: $needs,
                    in_block: InBlock::$in_block,
                    role: Role::$role,
                    exceptions: &[$(($words, Role::$exception)),*],
                },
            )),*];
    };
}

verbs! {
    Once "once", -3, Some(ReadWrite), Immediate, Data;
    OnceUsed "onceused", 3, Some(ReadWrite), Refused, Read;
    Batch "batch", -3, Some(ReadOnly), Immediate, Anew;
    GiveUp "giveup", -5, Some(ReadWrite), Refused, Data;
    Multi "multi", 1, Some(ReadOnly), Immediate, Anew;
    Exec "exec", 1, Some(ReadOnly), Immediate, Data;
    Discard "discard", 1, Some(ReadOnly), Immediate, Anew;
    Watch "watch", -2, Some(ReadWrite), Immediate, Anew;
    Unwatch "unwatch", 1, Some(ReadOnly), Queued, Anew;
    Script "script", -2, Some(ReadOnly), Refused, Effect, "load" Anew, "exists" Read;
    Function "function", -2, Some(ReadOnly), Refused, Effect, "list" Read;
    FCall "fcall", -3, Some(ReadOnly), Immediate, Data;
    FCallRo "fcall_ro", -3, Some(ReadOnly), Immediate, Data;
    Scan "scan", -2, Some(ReadOnly), Refused, Read;
    DbSize "dbsize", 1, Some(ReadOnly), Refused, Read;
    RandomKey "randomkey", 1, Some(ReadOnly), Refused, Read;
    Keys "keys", 2, Some(Admin), Refused, Read;
    FlushDb "flushdb", -1, Some(Admin), Refused, Effect;
    FlushAll "flushall", -1, Some(Admin), Refused, Effect;
    Onetrip "onetrip", -2, Some(ReadOnly), Refused, Effect, "user list" Read, "config get" Read,
        "trust-disks" Unrepeated, "status" Anew, "top" Anew, "bootstrap" Anew, "digests" Anew,
        "hashing" Anew, "backup" Anew;
    Feed "feed", -2, Some(ReadOnly), Refused, Read;
    SlowLog "slowlog", -2, Some(ReadOnly), Refused, Effect, "get" Read, "len" Read;
    Memory "memory", -2, Some(ReadOnly), Refused, Read;
    Config "config", -2, Some(ReadOnly), Queued, Anew;
    Subscribe "subscribe", -2, Some(ReadOnly), Refused, Anew;
    PSubscribe "psubscribe", -2, Some(ReadOnly), Refused, Anew;
    SSubscribe "ssubscribe", -2, Some(ReadOnly), Refused, Anew;
    Unsubscribe "unsubscribe", -1, Some(ReadOnly), Refused, Anew;
    PUnsubscribe "punsubscribe", -1, Some(ReadOnly), Refused, Anew;
    SUnsubscribe "sunsubscribe", -1, Some(ReadOnly), Refused, Anew;
    PubSub "pubsub", -2, Some(ReadOnly), Queued, Anew;
    Ping "ping", -1, Some(ReadOnly), Queued, Anew;
    Echo "echo", 2, Some(ReadOnly), Queued, Anew;
    Select "select", 2, Some(ReadOnly), Queued, Anew;
    Client "client", -2, Some(ReadOnly), Queued, Anew, "kill" Effect;
    Command "command", -1, Some(ReadOnly), Queued, Anew;
    Info "info", -1, Some(ReadOnly), Queued, Anew;
    Cluster "cluster", -2, Some(ReadOnly), Queued, Anew;
    ReadOnlyMode "readonly", -1, Some(ReadOnly), Queued, Anew;
    ReadWriteMode "readwrite", 1, Some(ReadOnly), Queued, Anew;
    Asking "asking", 1, Some(ReadOnly), Queued, Anew;
    Wait "wait", 3, Some(ReadOnly), Queued, Anew;
    Sent "sent", -1, None, Queued, Anew;
    Hello "hello", -1, None, Refused, Anew;
    Auth "auth", -2, None, Refused, Anew;
    Reset "reset", 1, None, Immediate, Anew;
    Quit "quit", -1, None, Immediate, Anew;
    Post "post", -1, None, Immediate, Anew;
    Host "host:", -1, None, Immediate, Anew;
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
