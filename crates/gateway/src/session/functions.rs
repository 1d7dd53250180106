//! FUNCTION and FCALL.

use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::functions::pasted::Stage;
use onetrip_commands::functions::{self, Function, Libraries, Library, check_key_count};
use onetrip_commands::{Once, Op, Reply, glob, is_option, limits};
use onetrip_driver::{Sent, Uptime};
use onetrip_protocol::version::Version;
use onetrip_services::StaleReads;
use onetrip_transport::Access;

use super::state::{Handled, Session};
use super::verbs::{unknown_subcommand, wrong_arity};
use crate::libraries::{self, Edit};
use crate::pasted::{self, outlast_old_code};
use crate::replies::{Purpose, invites_repeat, reply_of};
use crate::settling::in_doubt;

/// An FCALL or an FCALL_RO.
pub struct Call {
    /// The first is the function's name.
    pub args: Vec<Bytes>,
    pub is_read_only: bool,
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
        let run = move |session: &mut Session, once| match session.shared.libraries.stage() {
            Stage::Unmoved | Stage::Sealed => session.call_by_copy(call, once),
            Stage::Copied | Stage::Moved => session.call_by_name(&call, once),
        };
        if self.block.is_some() {
            return run(self, None);
        }
        // Release 0.3.0 had no FCALL, and so gave the commands behind it other tokens.
        if self.may_have_met_earlier_release() {
            return Err(in_doubt());
        }
        match once {
            Some(_) => self.unless_refused(|session| run(session, once)),
            None => run(self, None),
        }
    }

    /// The op for a call whose function the shard looks up.
    pub(super) fn op_of(&self, call: &Call) -> Result<Op, Reply> {
        let mut op = functions::call(&call.args, call.is_read_only)?;
        if !self.may_write() {
            op.demote_call();
        }
        Ok(op)
    }

    /// The answer if a function that may write is called by a user who may not.
    pub(super) fn refusal_of_demoted_call(&self) -> Reply {
        const TEXT: &str = "NOPERM this user has no permissions to run 'write' commands";
        match self.batch.as_ref().is_some_and(|batch| batch.age.is_some()) {
            true => Reply::error(format!("UNKNOWN an earlier send may have run, but now: {TEXT}")),
            false => Reply::error(TEXT),
        }
    }

    pub(super) fn call_by_name(&mut self, call: &Call, once: Option<Once>) -> Handled {
        let mut op = self.op_of(call)?;
        if let Some(once) = &once {
            op.set_sender(self.sender(&op, once)?);
        }
        self.start(op, once)
    }

    /// Answers `success` once the edit that `prepare` gives has been applied.
    fn change_libraries(
        &mut self,
        sent: Sent,
        success: Reply,
        prepare: impl Future<Output = Result<Edit, Reply>> + Send + 'static,
    ) -> Handled {
        if !self.shared.client.version().has(Version::V0_7) {
            return self.change_pasted_libraries(sent, success, prepare);
        }
        let (shared, client) = (self.shared.clone(), self.client_of_user());
        let change = async move {
            let edit = prepare.await?;
            pasted::finish_move(&shared).await.map_err(libraries::unchanged)?;
            match libraries::change(&shared, &client, sent, &edit).await {
                Err(error) if invites_repeat(&error) => Err(error),
                outcome => Ok(outcome.map(|()| success)),
            }
        };
        let life = StaleReads::OLDEST_CODE;
        self.answer_change(change, life, async move { outlast_old_code(Uptime::now(), life).await })
    }

    /// Calls may begin with the old code for `life` after a change, and all have ended after
    /// `wait`. Only the answer waits for that, so that the commands behind it keep their deadlines.
    /// It waits even if the change is refused or changes nothing, since it may be a repeat.
    pub(super) fn answer_change(
        &mut self,
        change: impl Future<Output = Result<Result<Reply, Reply>, Reply>> + Send + 'static,
        life: Duration,
        wait: impl Future<Output = ()> + Send + 'static,
    ) -> Handled {
        // A refusal is wrapped, since a bare error would be answered at once.
        let change = async { Ok(change.await?.unwrap_or_else(|it| Reply::Array(vec![it]))) };
        self.in_turn(change, move |session, reply| {
            let reply = match reply {
                Reply::Array(mut refusal) => refusal.remove(0),
                success => success,
            };
            let purpose = Purpose::Withheld(Some(Box::new(reply)));
            let signal = session.replies.expect_signal(purpose, session.version);
            session.changes_libraries_until = session.replies.next_ticket();
            session.changed_libraries = Some((Uptime::now(), life));
            let place = session.batch.is_some().then(|| session.place(Sent::own_work()));
            tokio::spawn(async move {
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
                let (name, listing) = Library::inspect(source, client.version().release())?;
                let source = source.clone();
                let may_replace = !options.is_empty();
                self.change_libraries(sent, Reply::bulk(&name), async move {
                    let listed = reply_of(client.submit_sent_at(listing, sent).await);
                    let library = Library::new(&source, listed)?;
                    let add =
                        move |all: &mut Libraries| all.add(&name, library.clone(), may_replace);
                    Ok(Box::new(add) as Edit)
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
                self.change_libraries(sent, Reply::OK, async { Ok(Box::new(delete) as Edit) })
            }
            (b"FLUSH", modes @ ([] | [_]))
                if modes.iter().all(|it| is_option(it, "sync") || is_option(it, "async")) =>
            {
                self.require(Access::Admin, "function|flush")?;
                let clear = |all: &mut Libraries| {
                    all.0.clear();
                    Ok(())
                };
                self.change_libraries(sent, Reply::OK, async move { Ok(Box::new(clear) as Edit) })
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
        let (pasted, client) = (self.fetch_pasted_libraries(), self.client_of_user());
        self.answer_in_turn(async move {
            let all = match pasted.await? {
                Some(all) => all,
                None => libraries::fetch(&client, Sent::own_work()).await?.libraries,
            };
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
