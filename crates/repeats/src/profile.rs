//! What a client has set on its connection, so that any link can be given the same.

use std::collections::BTreeMap;

use bytes::Bytes;
use onetrip_dial::Secret;

/// The commands that set a link up. Links with equal profiles can stand in for each other.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Profile(BTreeMap<Setting, Vec<Bytes>>);

/// In the order in which they are sent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Setting {
    Login,
    Protocol,
    Name,
    LibraryName,
    LibraryVersion,
    Order,
    Staleness,
    Tracking,
}

fn is(word: &[u8], name: &str) -> bool {
    word.eq_ignore_ascii_case(name.as_bytes())
}

/// `name` is the first of `words`, in lower case.
pub(crate) fn is_setting(name: &[u8], words: &[Bytes]) -> bool {
    match name {
        b"auth" | b"hello" | b"readonly" | b"readwrite" => true,
        b"client" if words.len() > 2 => {
            ["setname", "setinfo", "order", "tracking"].iter().any(|it| is(&words[1], it))
        }
        _ => false,
    }
}

impl Profile {
    /// That of a connection that has logged in as this user, if any.
    pub fn of_user(login: Option<&(String, Secret)>) -> Profile {
        let words = |(user, password): &(String, Secret)| {
            let words = [b"AUTH", user.as_bytes(), password.expose()];
            (Setting::Login, words.map(Bytes::copy_from_slice).into())
        };
        Profile(login.map(words).into_iter().collect())
    }

    /// Takes a command of [`Kind::Setting`](crate::Kind::Setting) that has succeeded.
    pub fn note(&mut self, words: &[Bytes]) {
        let setting = match words {
            [name, ..] if is(name, "auth") => Setting::Login,
            [name, version, options @ ..] if is(name, "hello") => {
                return self.note_hello(version, options);
            }
            [name, _, ..] if is(name, "readonly") => Setting::Staleness,
            [name] if is(name, "readwrite") => Setting::Staleness,
            [_, what, ..] if is(what, "setname") => Setting::Name,
            [_, what, ..] if is(what, "order") => Setting::Order,
            [_, what, ..] if is(what, "tracking") => Setting::Tracking,
            [_, _, what, _] if is(what, "lib-name") => Setting::LibraryName,
            [_, _, what, _] if is(what, "lib-ver") => Setting::LibraryVersion,
            _ => return,
        };
        match (setting, words) {
            (Setting::Staleness, [_]) => _ = self.0.remove(&setting),
            (Setting::Staleness, [_, ms, ..]) if ms == "0" => _ = self.0.remove(&setting),
            // The client's earlier writes have gone over other links.
            (Setting::Staleness, [name, ms, ..]) => {
                self.0.insert(setting, vec![name.clone(), ms.clone(), "BEHIND".into()]);
            }
            (Setting::Tracking, [_, _, off, ..]) if is(off, "off") => _ = self.0.remove(&setting),
            // A further CLIENT TRACKING ON adds its prefixes.
            (Setting::Tracking, [_, _, _, options @ ..]) if self.tracks() => {
                let earlier = self.0.entry(setting).or_default();
                for pair in options.windows(2).filter(|pair| is(&pair[0], "prefix")) {
                    if !earlier.windows(2).any(|it| is(&it[0], "prefix") && it[1] == pair[1]) {
                        earlier.extend_from_slice(pair);
                    }
                }
            }
            _ => _ = self.0.insert(setting, words.into()),
        }
    }

    fn note_hello(&mut self, version: &Bytes, mut options: &[Bytes]) {
        match version == "2" {
            true => self.0.remove(&Setting::Protocol),
            false => self.0.insert(Setting::Protocol, vec!["HELLO".into(), version.clone()]),
        };
        while let [option, value, ..] = options {
            match options.split_at_checked(3).filter(|_| is(option, "auth")) {
                Some((login, _)) => self.note(login),
                None => self.note(&["CLIENT".into(), option.clone(), value.clone()]),
            }
            options = options.get(2 + usize::from(is(option, "auth"))..).unwrap_or_default();
        }
    }

    /// The login alone.
    pub(crate) fn login(&self) -> Profile {
        let login = self.0.get_key_value(&Setting::Login);
        Profile(login.map(|(setting, words)| (*setting, words.clone())).into_iter().collect())
    }

    pub(crate) fn is_resp3(&self) -> bool {
        self.0.contains_key(&Setting::Protocol)
    }

    pub(crate) fn orders_by_tag(&self) -> bool {
        self.0.get(&Setting::Order).is_some_and(|words| is(&words[2], "tag"))
    }

    pub(crate) fn tracks(&self) -> bool {
        self.0.contains_key(&Setting::Tracking)
    }

    pub(crate) fn allows_stale_reads(&self) -> bool {
        self.0.contains_key(&Setting::Staleness)
    }

    /// Whether a node must see all of the connection's commands, and no other's.
    pub(crate) fn needs_one_link(&self) -> bool {
        self.tracks() || self.allows_stale_reads()
    }

    /// Each with whether a link can do without it, which then reads from the leader or has no name.
    pub(crate) fn commands(&self) -> impl Iterator<Item = (&[Bytes], bool)> {
        use Setting::*;
        (self.0.iter()).map(|(it, words)| (&words[..], !matches!(it, Login | Protocol | Tracking)))
    }
}
