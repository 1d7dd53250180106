//! The sizes at which the model is checked, each with the breaks that it must catch.

use super::{Break, Restarts};
use crate::check::{Check, Size};

pub fn checks() -> Vec<Check> {
    let family = |size, model: Restarts, breaks: &[Break]| {
        let Restarts { replicas, leaders, entries, restarts, excused, .. } = model;
        let name = format!(
            "restarts: {replicas} replicas, {} excused, {leaders} leaders, {entries} entries, \
             {restarts} old disks",
            excused.count_ones()
        );
        let more = [
            (model.stops == 1, ", a stop"),
            (model.stops > 1, ", several stops"),
            (model.has_hung_disks, ", hung disks"),
            (model.has_extensions, ", extensions"),
            (model.has_loss, ", a loss"),
            (model.has_spare, ", a change"),
        ];
        let name = more.iter().filter(|it| it.0).fold(name, |name, it| name + it.1);
        Check::family(&name, size, breaks, |broken| Restarts { broken, ..model })
    };
    let three = Restarts {
        replicas: 3,
        leaders: 3,
        entries: 2,
        restarts: 1,
        excused: 0,
        has_slow_votes: true,
        has_slow_appends: true,
        stops: 0,
        has_any_copy: true,
        has_hung_disks: false,
        has_extensions: false,
        has_loss: false,
        has_spare: false,
        broken: None,
    };
    let five = Restarts { replicas: 5, leaders: 2, restarts: 2, has_slow_votes: false, ..three };
    let doubt = [
        Break::CountDoubtedVotes,
        Break::WelcomeBeforeCommit,
        Break::SureOnceWelcomed,
        Break::ExcuseBeforeCommit,
    ];
    let fence = [Break::SendToBarred, Break::CountBarredVotes, Break::UnbarBeforeCommit];
    let plain = Restarts { has_slow_votes: false, ..three };
    let loss = Restarts { has_loss: true, excused: 0b100, ..plain };
    let stop = Restarts { stops: 1, leaders: 2, ..plain };
    let change = Restarts { replicas: 4, has_spare: true, has_slow_appends: false, ..stop };
    let prompt = Restarts { has_slow_appends: false, ..five };
    let note =
        [Break::NoteServesTwice, Break::TrustBehindCustodians, Break::ResumeAfterReadmission];
    [
        family(Size::Quick, loss, &[Break::OverruleForTheSilent]),
        family(Size::Quick, stop, &note),
        family(
            Size::Quick,
            Restarts { leaders: 3, entries: 1, ..stop },
            &[Break::ResumeAfterElection],
        ),
        family(Size::Quick, Restarts { stops: 1, entries: 1, ..loss }, &[Break::ResumeByBarred]),
        family(Size::Large, change, &[Break::ResumeAfterChange]),
        family(Size::Large, Restarts { stops: 1, ..prompt }, &[Break::ResumeByDoubted]),
        family(
            Size::Large,
            Restarts { has_loss: true, excused: 0b11000, ..prompt },
            &[Break::OverruleForTheBarred],
        ),
        family(
            Size::Large,
            Restarts { has_loss: true, stops: 0, entries: 1, excused: 0b100, ..change },
            &[],
        ),
        family(Size::Large, Restarts { stops: 1, has_slow_votes: true, entries: 1, ..loss }, &[]),
        family(Size::Large, Restarts { stops: 1, entries: 1, ..three }, &[]),
        family(Size::Quick, Restarts { stops: 2, ..stop }, &[]),
        family(
            Size::Large,
            Restarts { stops: 3, has_any_copy: false, leaders: 3, entries: 1, ..stop },
            &[],
        ),
        family(Size::Large, Restarts { stops: 2, entries: 1, ..loss }, &[]),
        family(Size::Large, Restarts { stops: 2, has_any_copy: false, entries: 1, ..change }, &[]),
        family(Size::Large, Restarts { stops: 2, has_any_copy: false, ..prompt }, &[]),
        family(
            Size::Quick,
            Restarts { has_hung_disks: true, has_extensions: true, entries: 1, ..three },
            &[],
        ),
        family(
            Size::Large,
            Restarts { has_hung_disks: true, has_extensions: true, excused: 0b100, ..plain },
            &[],
        ),
        family(
            Size::Quick,
            Restarts { has_extensions: true, leaders: 3, entries: 1, ..stop },
            &[Break::ExtensionReplacesEntries],
        ),
        family(
            Size::Large,
            Restarts {
                has_hung_disks: true,
                has_extensions: true,
                entries: 1,
                excused: 0b10000,
                ..prompt
            },
            &[],
        ),
        family(
            Size::Large,
            Restarts { has_hung_disks: true, has_extensions: true, stops: 0, entries: 1, ..change },
            &[],
        ),
        family(Size::Quick, three, &doubt),
        family(Size::Quick, Restarts { excused: 0b100, ..three }, &fence),
        family(Size::Large, Restarts { entries: 3, ..three }, &[]),
        family(Size::Large, Restarts { restarts: 2, excused: 0b100, ..three }, &[]),
        family(Size::Large, five, &[]),
        family(Size::Large, Restarts { excused: 0b11000, ..five }, &[]),
        family(Size::Large, Restarts { excused: 0b10000, ..five }, &[]),
    ]
    .into_iter()
    .flatten()
    .collect()
}
