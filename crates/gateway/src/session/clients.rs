//! CLIENT. An admin sees and may end all of this node's connections, and others their own user's.

use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::{Reply, is_option, parse_integer};
use onetrip_transport::Access;

use super::handshake::checked_name;
use super::state::Session;
use super::verbs::unknown_subcommand;
use crate::resp::Version;
use crate::roster::Card;
use crate::users::DEFAULT_USER;

type Filter = Box<dyn Fn(&Card) -> bool>;

fn syntax_error() -> Reply {
    Reply::error("ERR syntax error")
}

fn positive(word: &[u8]) -> Result<u64, Reply> {
    let number = parse_integer(word).and_then(|number| u64::try_from(number).ok());
    number.filter(|&it| it > 0).ok_or_else(|| Reply::error("ERR expected a number greater than 0"))
}

impl Session {
    /// Call when the connection's name, user or protocol has changed.
    pub(super) fn update_card(&self) {
        let mut details = self.card.details.lock();
        details.name = self.name.clone();
        details.user = self.login.as_ref().map(|login| login.name().unwrap_or(DEFAULT_USER).into());
        details.is_resp3 = self.version == Version::Resp3;
    }

    /// An `Err` is a command that Redis would not queue in a block.
    pub(super) fn client(&mut self, args: &[Bytes]) -> Result<Reply, Reply> {
        let outcome = match (&args[0].to_ascii_uppercase()[..], &args[1..]) {
            (b"ID", []) => Ok(Reply::Int(self.card.id as i64)),
            (b"GETNAME", []) => Ok(self.name.clone().into()),
            (b"SETNAME", [name]) => checked_name(name).map(|name| {
                self.name = name;
                self.update_card();
                Reply::OK
            }),
            (b"SETINFO", [field, value]) if is_option(field, "lib-name") => {
                self.card.details.lock().library = checked_name(value).ok().flatten();
                Ok(Reply::OK)
            }
            (b"SETINFO", [field, value]) if is_option(field, "lib-ver") => {
                self.card.details.lock().library_version = checked_name(value).ok().flatten();
                Ok(Reply::OK)
            }
            (b"INFO", []) => Ok(Reply::bulk(self.card.line())),
            (b"LIST", options) => self.list_clients(options),
            (b"KILL", [_, ..]) if self.block.is_some() => {
                return Err(Reply::error("ERR 'client kill' is not allowed inside a transaction"));
            }
            (b"KILL", [address]) => {
                let options = ["addr".into(), address.clone(), "skipme".into(), "no".into()];
                match self.kill_clients(&options)? {
                    0 => Err(Reply::error("ERR No such client")),
                    _ => Ok(Reply::OK),
                }
            }
            (b"KILL", options @ [_, ..]) => self.kill_clients(options).map(Reply::Int),
            (b"ORDER", []) => Ok(self.tell_order()),
            (b"FROM", [id, epoch]) => self.set_sender(id, epoch),
            (b"MOVED", []) => self.note_move(),
            (b"ORDER", [order]) => self.set_order(order),
            (b"CACHING", [answer]) => self.make_exception(answer),
            (b"TRACKINGINFO", []) => Ok(self.tracking_info()),
            (b"GETREDIR", []) => Ok(self.redirection()),
            _ => {
                let supported =
                    "ID, GETNAME, SETNAME, SETINFO, INFO, LIST, KILL, ORDER and TRACKING";
                return Err(unknown_subcommand("CLIENT", &args[0], supported));
            }
        };
        Ok(outcome.unwrap_or_else(|error| error))
    }

    fn visible_cards(&self) -> Vec<Arc<Card>> {
        let (mut cards, user) = (self.shared.roster.cards(), self.card.details.lock().user.clone());
        if self.require(Access::Admin, "").is_err() {
            cards.retain(|card| card.details.lock().user == user);
        }
        cards
    }

    fn list_clients(&self, options: &[Bytes]) -> Result<Reply, Reply> {
        let mut cards = self.visible_cards();
        match options {
            [] => {}
            [option, kind] if is_option(option, "type") && is_option(kind, "normal") => {}
            [option, ids @ ..] if is_option(option, "id") && !ids.is_empty() => {
                let ids = ids.iter().map(|id| positive(id));
                let ids = ids.collect::<Result<std::collections::BTreeSet<_>, _>>()?;
                cards.retain(|card| ids.contains(&card.id));
            }
            _ => return Err(syntax_error()),
        }
        Ok(Reply::bulk(cards.iter().map(|card| card.line()).collect::<String>()))
    }

    /// Returns how many connections it has ended.
    fn kill_clients(&mut self, options: &[Bytes]) -> Result<i64, Reply> {
        const MOST_OPTION_WORDS: usize = 16;
        let (mut filters, mut skips_own) = (Vec::<Filter>::new(), true);
        for option in options.chunks(2) {
            let ([name, value], ..=MOST_OPTION_WORDS) = (option, options.len()) else {
                return Err(syntax_error());
            };
            let text = String::from_utf8_lossy(value).into_owned();
            match &name.to_ascii_uppercase()[..] {
                b"ID" => {
                    let id = positive(value)?;
                    filters.push(Box::new(move |card| card.id == id));
                }
                b"MAXAGE" => {
                    let age_s = positive(value)?;
                    filters.push(Box::new(move |card| card.since.elapsed().as_secs() >= age_s));
                }
                b"ADDR" => filters.push(Box::new(move |card| card.address.to_string() == text)),
                b"USER" => filters
                    .push(Box::new(move |card| card.details.lock().user.as_ref() == Some(&text))),
                b"TYPE" if is_option(value, "normal") => {}
                b"SKIPME" if is_option(value, "yes") => skips_own = true,
                b"SKIPME" if is_option(value, "no") => skips_own = false,
                _ => return Err(syntax_error()),
            }
        }
        let mut killed = 0;
        for card in self.visible_cards().iter().filter(|card| filters.iter().all(|it| it(card))) {
            match card.id == self.card.id {
                true if skips_own => continue,
                // It gets this reply first.
                true => self.closing = true,
                false => card.kill(),
            }
            killed += 1;
        }
        Ok(killed)
    }
}
