//! FUNCTION and FCALL.

use bytes::Bytes;
use onetrip_commands::functions::{Function, Libraries, Library, check_key_count, failing_call};
use onetrip_commands::{Once, Op, Reply, glob, is_option, limits};
use onetrip_driver::{Completion, Sent, Uptime};
use onetrip_transport::Access;

use super::block::Missing;
use super::state::{Handled, Session};
use super::verbs::{unknown_subcommand, wrong_arity};
use crate::libraries::{LibrariesCopy, change, outlast_earlier_calls};
use crate::replies::{Purpose, reply_of};
use crate::settling::in_doubt;

/// An FCALL or an FCALL_RO.
pub struct Call {
    /// The first is the function's name.
    pub args: Vec<Bytes>,
    is_read_only: bool,
}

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
        match check_key_count(&args) {
            Err(error) if self.block.is_some() => return self.queue(Op::constant(&args, error)),
            checked => checked?,
        }
        let call = Call { args, is_read_only };
        if self.block.is_some() {
            let stand_in = self.failing(&call, "")?;
            self.block.as_mut().expect("it is in a block").note_missing(Missing::Library(call));
            return self.start(stand_in, None);
        }
        // Release 0.3.0 had no FCALL, and so gave the commands behind it other tokens.
        if self.may_have_met_earlier_release() {
            return Err(in_doubt());
        }
        match once {
            Some(_) => self.unless_refused(|session| session.run_call(call, once)),
            None => self.run_call(call, None),
        }
    }

    fn run_call(&mut self, call: Call, once: Option<Once>) -> Handled {
        self.with_libraries(self.current_libraries([&call]), move |session, copy| {
            let op = copy.libraries.call(&call.args, call.is_read_only, copy.in_use.clone());
            match (op, once) {
                (Err(Reply::Error(error)), Some(once)) => session.refuse_call(&call, &once, &error),
                (Err(_), None) if session.batch.is_some() => {
                    session.start(session.script_in_place_of(&call, &copy)?, None)
                }
                (op, once) => session.start(op?, once),
            }
        })
    }

    /// Answers a call under ONCE that cannot run, and leaves its token unspent, so that it can be
    /// sent again once its library is loaded. But an earlier send may have found other libraries.
    /// So we wait until that would have run, and give its reply if it has.
    fn refuse_call(&mut self, call: &Call, once: &Once, error: &str) -> Handled {
        self.time_of_sending(true)?;
        let op = self.failing(call, error)?;
        let request = self.single_of(&op, Some(once))?;
        let refusal = self.keep_refusal(&op, Reply::error(error));
        let question = request.command.is_own_token_used().expect("it is under ONCE");
        let (recipient, ticket) =
            self.replies.expect(Purpose::Answer, self.version, &request.command);
        let (repeat, recipient) = self.attend_to(request, recipient, ticket);
        let (shared, client) = (self.shared.clone(), self.client_of_user());
        let first_send_is_overdue = self.outlast_first_send();
        let answer = async move {
            let is_used = |done: &Completion| Reply::decode(&done.reply) != Reply::Int(0);
            let mut found = client.submit(question.clone()).await?;
            if !is_used(&found) {
                tokio::join!(outlast_earlier_calls(&shared), first_send_is_overdue);
                found = client.submit(question).await?;
            }
            if is_used(&found) {
                return client.submit_sent_at(repeat, Sent::own_work()).await;
            }
            Ok(Completion { reply: refusal.await?.encode(), ..found })
        };
        tokio::spawn(async move { recipient.complete(ticket, answer.await) });
        Ok(())
    }

    /// A call that cannot run becomes a script too. An earlier send may have found other libraries,
    /// so only the token can say what the answer is.
    pub(super) fn script_in_place_of(
        &self,
        call: &Call,
        copy: &LibrariesCopy,
    ) -> Result<Op, Reply> {
        match copy.libraries.call(&call.args, call.is_read_only, copy.in_use.clone()) {
            Err(Reply::Error(error)) => self.failing(call, &error),
            op => op,
        }
    }

    fn failing(&self, call: &Call, error: &str) -> Result<Op, Reply> {
        failing_call(&call.args, !call.is_read_only && self.may_write(), error)
    }

    /// The node's copy, if that is current and has these calls' functions or has just been fetched.
    pub(super) fn current_libraries<'a>(
        &self,
        calls: impl IntoIterator<Item = &'a Call>,
    ) -> Option<LibrariesCopy> {
        let copy = self.shared.libraries.current(&self.shared.client)?;
        let is_known = |call: &Call| copy.libraries.has_function(&call.args[0]);
        (self.look_ups.has_libraries || calls.into_iter().all(is_known)).then_some(copy)
    }

    /// Goes on with the `current` copy, or else with a new one.
    pub(super) fn with_libraries(
        &mut self,
        current: Option<LibrariesCopy>,
        then: impl FnOnce(&mut Session, LibrariesCopy) -> Handled + Send + 'static,
    ) -> Handled {
        if self.replies.first_ticket() < self.changes_libraries_until {
            return self.after_earlier(async {}, |session, ()| session.fetch_libraries(then));
        }
        match current {
            Some(copy) => then(self, copy),
            None => self.fetch_libraries(then),
        }
    }

    fn fetch_libraries(
        &mut self,
        then: impl FnOnce(&mut Session, LibrariesCopy) -> Handled + Send + 'static,
    ) -> Handled {
        let (copies, client) = (self.shared.libraries.clone(), self.client_of_user());
        self.look_up(
            |sent| copies.fetch(client, sent),
            |session, copy| {
                session.look_ups.has_libraries = true;
                then(session, copy)
            },
        )
    }

    /// Only the answer to a change waits for other nodes' calls, so that the commands behind it
    /// keep their deadlines. It waits even if nothing has changed, since it may be a repeat.
    fn change_libraries(
        &mut self,
        success: Reply,
        change: impl Future<Output = Result<Result<(), Reply>, Reply>> + Send + 'static,
    ) -> Handled {
        // A refusal is wrapped, since a bare error would be answered at once.
        let change = async {
            Ok(change.await?.map_or_else(|refusal| Reply::Array(vec![refusal]), |()| success))
        };
        self.in_turn(change, |session, reply| {
            let reply = match reply {
                Reply::Array(mut refusal) => refusal.remove(0),
                success => success,
            };
            let purpose = Purpose::Withheld(Some(Box::new(reply)));
            let signal = session.replies.expect_signal(purpose, session.version);
            session.changes_libraries_until = session.replies.next_ticket();
            session.changed_libraries_at = Some(Uptime::now());
            let shared = session.shared.clone();
            let place = session.batch.is_some().then(|| session.place(Sent::own_work()));
            tokio::spawn(async move {
                let wait = outlast_earlier_calls(&shared);
                if let Some(place) = place {
                    return place.share_wait(wait, || signal.give()).await;
                }
                wait.await;
                signal.give();
            });
            Ok(())
        })?;
        // Right behind another change, all earlier commands have taken effect already.
        if self.changes_libraries_until == self.replies.next_ticket() {
            self.suspended.iter_mut().for_each(|suspended| suspended.behind_earlier = false);
        }
        Ok(())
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
                self.change_libraries(Reply::bulk(&name), async move {
                    let library = Library::new(
                        &source,
                        reply_of(client.submit_sent_at(listing, sent).await),
                    )?;
                    let add = |all: &mut Libraries| all.add(&name, library.clone(), may_replace);
                    match change(&client, sent, add).await? {
                        // Programs meet "already exists" at every start, and it need not wait. A
                        // node whose copy lacks a function fetches another.
                        Err(Reply::Error(text)) if text.starts_with("ERR Library ") => {
                            Err(Reply::Error(text))
                        }
                        result => Ok(result),
                    }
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
                self.change_libraries(Reply::OK, async move { change(&client, sent, delete).await })
            }
            (b"FLUSH", modes @ ([] | [_]))
                if modes.iter().all(|it| is_option(it, "sync") || is_option(it, "async")) =>
            {
                self.require(Access::Admin, "function|flush")?;
                let clear = |all: &mut Libraries| {
                    all.0.clear();
                    Ok(())
                };
                self.change_libraries(Reply::OK, async move { change(&client, sent, clear).await })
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
                    (pattern, options) = (given.to_ascii_lowercase().into(), rest)
                }
                _ => return Err(Reply::error("ERR syntax error")),
            }
        }
        limits::check("the pattern's size in bytes", pattern.len(), limits::KEY_BYTES)?;
        let fetch = self.shared.libraries.clone().fetch(self.client_of_user(), Sent::own_work());
        self.answer_in_turn(async move {
            let all = fetch.await?.libraries;
            let wanted = all
                .0
                .iter()
                .filter(|(name, _)| glob::matches(&pattern, name.to_ascii_lowercase().as_bytes()));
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
