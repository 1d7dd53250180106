//! What clients send as they connect.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::{Reply, is_option, parse_integer};

use super::describe::REDIS_VERSION;
use super::state::{Handled, Session};
use super::verbs::wrong_arity;
use crate::resp::Version;
use crate::users::{Login, REPAIR_USER, UNKNOWN_LOGIN};

/// Slows down guessing.
const WRONG_PASSWORD_DELAY: Duration = Duration::from_millis(100);
const MAX_NAME_BYTES: usize = 256;

pub fn ping(args: Vec<Bytes>) -> Reply {
    match &args[..] {
        [] => Reply::Status(Bytes::from_static(b"PONG")),
        [text] => Reply::bulk(text),
        _ => wrong_arity("ping"),
    }
}

pub fn select(database: &[u8]) -> Reply {
    match parse_integer(database) {
        Some(0) => Reply::OK,
        Some(index) if i32::try_from(index).is_ok() => Reply::error("ERR DB index is out of range"),
        Some(_) => {
            Reply::error("ERR value is out of range, value must between -2147483648 and 2147483647")
        }
        None => Reply::error("ERR value is not an integer or out of range"),
    }
}

impl Session {
    pub(super) fn auth(&mut self, args: Vec<Bytes>) -> Handled {
        let (user, password) = match &args[..] {
            [_] if self.shared.users.anonymous().is_some() => {
                if !self.shared.lease.holds_at(self.now) {
                    return Err(self.put_off_login());
                }
                return Err(Reply::error(
                    "ERR AUTH <password> called without any password configured for the default \
                     user. Are you sure your configuration is correct?",
                ));
            }
            [password] => (Bytes::from_static(b"default"), password.clone()),
            [user, password] => (user.clone(), password.clone()),
            _ => return Err(Reply::error("ERR syntax error")),
        };
        self.log_in(user, password, |session| session.answer(Reply::OK))
    }

    fn log_in(
        &mut self,
        user: Bytes,
        password: Bytes,
        then: impl FnOnce(&mut Session) -> Handled + Send + 'static,
    ) -> Handled {
        let (shared, address) = (self.shared.clone(), self.card.address);
        // Asked first, since the node takes up new users before it renews its lease.
        let can_tell = shared.lease.holds_at(self.now) || user == REPAIR_USER;
        let check = async move {
            let login = shared.users.log_in(&user, &password, address).await;
            if login.is_none() {
                tokio::time::sleep(WRONG_PASSWORD_DELAY).await;
            }
            login
        };
        // What is held must start under the login that it was given under, or not at all.
        let after = if self.holds_commands() { Session::after_earlier } else { Session::after };
        after(self, check, move |session: &mut Session, login: Option<Arc<Login>>| {
            let login = login.ok_or_else(|| match can_tell {
                true => {
                    Reply::error("WRONGPASS invalid username-password pair or user is disabled.")
                }
                false => session.put_off_login(),
            })?;
            if !login.may_write() && session.readers_place.is_none() {
                let Ok(place) = session.shared.readers_places.clone().try_acquire_owned() else {
                    session.shared.note_refusal("read-only users, who may have nine tenths of it");
                    session.closing = true;
                    return Err(Reply::error(crate::refusal::PORT_IS_FULL));
                };
                session.readers_place = Some(place);
            }
            session.login = Some(login);
            session.update_card();
            then(session)
        })
    }

    /// It ends the connection, since a library would take the next command's NOAUTH as final.
    fn put_off_login(&mut self) -> Reply {
        self.closing = true;
        Reply::error(format!("TRYAGAIN {UNKNOWN_LOGIN}"))
    }

    pub(super) fn hello(&mut self, args: Vec<Bytes>) -> Handled {
        let version = match args.first().map(|version| parse_integer(version)) {
            None => self.version,
            Some(Some(2)) => Version::Resp2,
            Some(Some(3)) => Version::Resp3,
            Some(Some(_)) => return Err(Reply::error("NOPROTO unsupported protocol version")),
            Some(None) if is_option(&args[0], "compact") => Version::Compact,
            Some(None) => {
                return Err(Reply::error("ERR Protocol version is not an integer or out of range"));
            }
        };
        if self.caching.is_some() && version != Version::Resp3 {
            return Err(Reply::error("ERR turn tracking off before you leave RESP3"));
        }
        let (mut login, mut name) = (None, self.name.clone());
        let mut options = args.get(1..).unwrap_or_default();
        while let [option, rest @ ..] = options {
            match (&option.to_ascii_uppercase()[..], rest) {
                (b"AUTH", [user, password, rest @ ..]) => {
                    (login, options) = (Some((user.clone(), password.clone())), rest);
                }
                (b"SETNAME", [given, rest @ ..]) => (name, options) = (checked_name(given)?, rest),
                _ => return Err(Reply::error("ERR Syntax error in HELLO option")),
            }
        }
        let greet = move |session: &mut Session| {
            (session.version, session.name) = (version, name);
            session.update_card();
            session.answer(session.hello_reply())
        };
        match login {
            Some((user, password)) => self.log_in(user, password, greet),
            None if self.is_logged_in() => greet(self),
            None => Err(Reply::error(
                "NOAUTH log in first, or use HELLO <proto> AUTH <user> <password>",
            )),
        }
    }

    /// Libraries choose their behaviour by these, so they describe the Redis that we behave as.
    fn hello_reply(&self) -> Reply {
        let fields = [
            ("server", Reply::bulk("redis")),
            ("version", Reply::bulk(REDIS_VERSION)),
            ("proto", Reply::Int(self.version.number().into())),
            ("id", Reply::Int(self.card.id as i64)),
            ("mode", Reply::bulk("standalone")),
            ("role", Reply::bulk("master")),
            ("modules", Reply::Array(Vec::new())),
        ];
        Reply::Map(fields.into_iter().map(|(name, value)| (Reply::bulk(name), value)).collect())
    }

    pub(super) fn reset(&mut self) -> Reply {
        (self.block, self.name, self.version) = (None, None, Version::Resp2);
        self.login = self.shared.users.anonymous();
        self.update_card();
        self.watches.take();
        (self.subscriber, self.caching, self.own_order) = (None, None, None);
        self.told_tag_order = None;
        self.read_write();
        // The rest of a batch is still of its send.
        if self.batch.is_none() {
            self.send_times.forget_sent();
        }
        Reply::Status(Bytes::from_static(b"RESET"))
    }
}

pub(super) fn checked_name(name: &[u8]) -> Result<Option<Bytes>, Reply> {
    if !name.iter().all(u8::is_ascii_graphic) {
        return Err(Reply::error(
            "ERR Client names cannot contain spaces, newlines or special characters.",
        ));
    }
    if name.len() > MAX_NAME_BYTES {
        return Err(Reply::error(format!(
            "ERR a client's name may have {MAX_NAME_BYTES} bytes at most"
        )));
    }
    Ok((!name.is_empty()).then(|| Bytes::copy_from_slice(name)))
}
