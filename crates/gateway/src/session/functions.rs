//! FUNCTION and FCALL.

use bytes::Bytes;
use onetrip_commands::functions::{Function, Libraries, Library, check_key_count, failing_call};
use onetrip_commands::{Once, Reply, glob, is_option, limits};
use onetrip_transport::Access;

use super::state::{Handled, Session};
use super::verbs::{unknown_subcommand, wrong_arity};
use crate::libraries::change;
use crate::replies::reply_of;

impl Session {
    pub(super) fn fcall(
        &mut self,
        args: Vec<Bytes>,
        is_read_only: bool,
        once: Option<Once>,
    ) -> Handled {
        if args.len() < 2 {
            return Err(wrong_arity("fcall"));
        }
        check_key_count(&args)?;
        let copy = self.shared.libraries.current(&self.shared.client);
        let copy = copy.filter(|libraries| libraries.has_function(&args[0]));
        let start = move |session: &mut Session, libraries: &Libraries| {
            let is_grouped = session.block.is_some() || session.batch.is_some() && once.is_none();
            let op = match libraries.call(&args, is_read_only) {
                // A repeat may find other libraries, and must form the same blocks all the same.
                Err(Reply::Error(error)) if is_grouped => {
                    failing_call(&args, !is_read_only && session.may_write(), &error)
                }
                op => op,
            };
            session.start(op?, once)
        };
        if let Some(libraries) = copy {
            return start(self, &libraries);
        }
        let fetch = self.shared.libraries.clone().fetch(self.client_of_user());
        self.after(fetch, move |session, fetched| start(session, &*fetched?))
    }

    pub(super) fn function(&mut self, args: Vec<Bytes>) -> Handled {
        let (subcommand, client) = (args[0].to_ascii_uppercase(), self.client_of_user());
        if subcommand == b"LIST" {
            return self.list_functions(&args[1..]);
        }
        self.require(Access::ReadWrite, "function")?;
        let sent = self.time_of_sending(false)?;
        match (&subcommand[..], &args[1..]) {
            (b"LOAD", [options @ .., source])
                if options.iter().all(|it| is_option(it, "replace")) =>
            {
                let ((name, listing), source) = (Library::inspect(source)?, source.clone());
                let may_replace = !options.is_empty();
                self.answer_in_turn(async move {
                    let library = Library::new(
                        &source,
                        reply_of(client.submit_sent_at(listing, sent).await),
                    )?;
                    change(&client, sent, |all| all.add(&name, library.clone(), may_replace))
                        .await?;
                    Ok(Reply::bulk(name))
                })
            }
            (b"DELETE", [name]) => {
                let name = String::from_utf8_lossy(name).into_owned();
                let delete = move |all: &mut Libraries| {
                    all.0
                        .remove(&name)
                        .map(drop)
                        .ok_or_else(|| Reply::error("ERR Library not found"))
                };
                self.answer_in_turn(async move {
                    change(&client, sent, delete).await.map(|()| Reply::OK)
                })
            }
            (b"FLUSH", modes @ ([] | [_]))
                if modes.iter().all(|it| is_option(it, "sync") || is_option(it, "async")) =>
            {
                self.require(Access::Admin, "function|flush")?;
                let clear = |all: &mut Libraries| {
                    all.0.clear();
                    Ok(())
                };
                self.answer_in_turn(async move {
                    change(&client, sent, clear).await.map(|()| Reply::OK)
                })
            }
            _ => Err(unknown_subcommand("FUNCTION", &args[0], "LOAD, DELETE, FLUSH and LIST")),
        }
    }

    fn list_functions(&mut self, mut options: &[Bytes]) -> Handled {
        let (mut pattern, mut with_code) = (Bytes::from("*"), false);
        while let [option, rest @ ..] = options {
            match rest {
                _ if is_option(option, "withcode") => (with_code, options) = (true, rest),
                [given, rest @ ..] if is_option(option, "libraryname") => {
                    (pattern, options) = (given.clone(), rest)
                }
                _ => return Err(Reply::error("ERR syntax error")),
            }
        }
        limits::check("the pattern's size in bytes", pattern.len(), limits::KEY_BYTES)?;
        let fetch = self.shared.libraries.clone().fetch(self.client_of_user());
        self.answer_in_turn(async move {
            let all = fetch.await?;
            let wanted = all.0.iter().filter(|(name, _)| glob::matches(&pattern, name.as_bytes()));
            Ok(Reply::Array(
                wanted.map(|(name, library)| describe(name, library, with_code)).collect(),
            ))
        })
    }
}

fn describe(name: &str, library: &Library, with_code: bool) -> Reply {
    let map = |fields: Vec<(&str, Reply)>| {
        Reply::Map(fields.into_iter().map(|(name, value)| (Reply::bulk(name), value)).collect())
    };
    let function = |function: &Function| {
        map(vec![
            ("name", Reply::bulk(&function.name)),
            ("description", function.description.clone().into()),
            ("flags", Reply::Set(function.flags.iter().map(Reply::bulk).collect())),
        ])
    };
    let mut fields = vec![
        ("library_name", Reply::bulk(name)),
        ("engine", Reply::bulk("LUA")),
        ("functions", Reply::Array(library.functions.iter().map(function).collect())),
    ];
    fields.extend(with_code.then(|| ("library_code", Reply::Bulk(library.source.clone()))));
    map(fields)
}
