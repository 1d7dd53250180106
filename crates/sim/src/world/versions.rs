//! When each host hears that the active version has risen, and the check that nothing is sent or
//! stored in a new form before that.
//!
//! The check knows a form by the names of its variants and fields, and a request by its release. It
//! does not see new meanings of other bytes that are laid out by hand, as in cells and short forms.

use std::sync::LazyLock;

use onetrip_commands::Command;
use onetrip_pins::Vocabulary;
use onetrip_protocol::message::{Read, Request, ToReplica};
use onetrip_protocol::replica::Save;
use onetrip_protocol::version::{ActiveVersion, Version};
use onetrip_protocol::{codec, entry};

use super::env::{Env, Notice};
use super::message::{Host, Message};
use crate::check::Promise;

/// Hosts hear of the raise after different multiples of this.
const HEARING_STEP_US: u64 = 400_000;

static OLD_NAMES: LazyLock<Vocabulary> = LazyLock::new(|| {
    let groups = onetrip_pins::files(&onetrip_pins::previous_release());
    let lines = groups.iter().flat_map(|(_, file)| onetrip_pins::read(file));
    Vocabulary::new(lines.map(|line| &*line.leak()))
});

fn check_release(command: Option<Command>) -> Result<(), String> {
    let newest = ActiveVersion::new(Version::OLDEST).release();
    match command.and_then(|it| it.release()).filter(|&release| release > newest) {
        Some(release) => Err(format!("a request of {release:?}")),
        None => Ok(()),
    }
}

impl Env<'_> {
    /// The active version that a host with a cluster map knows of by now.
    pub(super) fn version_known_to(&self, host: Host) -> Version {
        let late_us = (host.number() as u64 + self.finalized_us % 5) % 5 * HEARING_STEP_US;
        match self.finalized_us == 0 || self.now_us >= self.finalized_us.saturating_add(late_us) {
            true => Version::NEWEST,
            false => Version::OLDEST,
        }
    }

    pub(super) fn check_form_of_message(&mut self, from: Host, message: &Message) {
        self.check_form(from, |old| match message {
            Message::Heartbeat(heartbeat, _) => old.check(heartbeat),
            Message::Peer(_, message) => old.check(message),
            Message::Answer(_, _, answer) => old.check(answer),
            Message::Forwarding(_, _, message) => old.check(message),
            Message::Request(_, _, message) => old.check(message).and(match message {
                ToReplica::Write { request, .. } | ToReplica::ReadersWrite { request, .. } => {
                    let request = codec::decode::<Request>(request).ok();
                    old.check(&request).and(check_release(request.map(|it| it.command)))
                }
                ToReplica::Read { read, .. } | ToReplica::ReadersRead { read, .. } => {
                    let read = codec::decode::<Read>(read).ok();
                    old.check(&read).and(check_release(read.map(|it| it.command)))
                }
                _ => Ok(()),
            }),
            Message::Snapshot(..) | Message::SnapshotReceived { .. } | Message::Connect(_) => {
                Ok(())
            }
        });
    }

    pub(super) fn check_form_of_save(&mut self, host: Host, save: &Save) {
        let mut ops = save.entries.iter().flat_map(|it| entry::ops(entry::data_of(it)));
        self.check_form(host, |old| ops.try_for_each(|op| old.check(&op)));
    }

    pub(super) fn check_form(
        &mut self,
        host: Host,
        check: impl FnOnce(&Vocabulary) -> Result<(), String>,
    ) {
        if self.now_us < self.finalized_us
            && let Err(name) = check(&OLD_NAMES)
        {
            let detail = format!("{host} wrote {name}, which version {} lacks", Version::OLDEST);
            self.notices.push(Notice::Broken(Promise::OldFormsOnly.broken(detail)));
        }
    }
}
