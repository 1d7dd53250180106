//! The configurations that are checked. Each keeps to a few features, so that it can be exhausted.

use super::Break::{self, *};
use super::log::Change;
use super::{Request, Shard};
use crate::check::Check;
use crate::check::Size::{self, Large, Quick};

const X: u8 = 0b01;
const Y: u8 = 0b10;

/// `writes` are (session, keys). Both keys have one tag, which has no home.
fn shard(regions: usize, leader_changes: usize, writes: &[(u8, u8)]) -> Shard {
    Shard {
        regions,
        leader_changes,
        last_leader_serves: false,
        overlapping_terms: false,
        serves_early: false,
        writes: writes.iter().map(|&(session, keys)| Request { session, keys }).collect(),
        read: None,
        tag_of_key: [0, 0],
        homes: [None; 2],
        witnesses: [0; 2],
        changes: Vec::new(),
        changes_made: 0,
        broken: None,
    }
}

impl Shard {
    fn overlapping(self) -> Shard {
        Shard { overlapping_terms: true, ..self }
    }

    fn serving_to_the_end(self) -> Shard {
        Shard { last_leader_serves: true, ..self.overlapping() }
    }

    fn serving_early(self) -> Shard {
        Shard { serves_early: true, ..self }
    }

    /// Two homes whose witnesses share one region. The first tag is at the first.
    fn named(self) -> Shard {
        let witnesses = if self.regions == 3 { [0b011, 0b110] } else { [0b00111, 0b11100] };
        Shard { homes: [Some(0), None], witnesses, ..self }
    }

    fn changing(self, changes: &[Change]) -> Shard {
        Shard { changes: changes.to_vec(), ..self }
    }

    fn replacing(self) -> Shard {
        self.changing(&[
            Change::IncomingVoter,
            Change::EnterJoint,
            Change::LeaveJoint,
            Change::Alone,
        ])
    }

    fn reading(self) -> Shard {
        Shard { read: Some(Request { session: 0, keys: X }), ..self.overlapping() }
    }

    fn family(self, topic: &str, size: Size, breaks: &[Break]) -> Vec<Check> {
        let overlap = match (self.last_leader_serves, self.overlapping_terms) {
            (true, _) => ", all serve",
            (_, true) => ", overlap",
            _ => "",
        };
        let (regions, writes, leaders) = (self.regions, self.writes.len(), self.leader_changes + 1);
        let name =
            format!("{topic}: {regions} replicas, {writes} writes, {leaders} leaders{overlap}");
        Check::family(&name, size, breaks, |broken| Shard { broken, ..self.clone() })
    }
}

const RIVALS: &[(u8, u8)] = &[(0, X), (1, X)];
const STRANGERS: &[(u8, u8)] = &[(0, X), (1, Y)];
const BRIDGED: &[(u8, u8)] = &[(0, X), (1, X | Y), (2, Y)];
const PIPELINE: &[(u8, u8)] = &[(0, X), (0, X)];
const PIPELINE_AND_RIVAL: &[(u8, u8)] = &[(0, X), (0, X), (1, X)];
const CHAIN: &[(u8, u8)] = &[(0, X), (0, X | Y), (0, Y)];
const CHAIN_AND_RIVAL: &[(u8, u8)] = &[(0, Y), (0, X | Y), (1, X)];
const LONE: &[(u8, u8)] = &[(0, X)];

pub fn checks() -> Vec<Check> {
    let topics =
        [superquorum(), following(), serving_early(), named_witnesses(), reads(), membership()];
    topics.into_iter().flatten().flatten().collect()
}

fn superquorum() -> Vec<Vec<Check>> {
    let breaks = [
        WitnessIgnoresConflicts,
        LeaderIgnoresConflicts,
        MajorityIsEnough,
        FastBeforeBarrierCommits,
        EmptyEntryIsBarrier,
        ReplayWhatAnyHolds,
        ReplayWhatAllHold,
        ReplayWhatIsLogged,
        DropOnAppend,
        DropOnNewTerm,
    ];
    let across_terms = [AcceptsOfAnyTerm, AnswerBeforeTermIsSaved, RecoverRecordsOfAnyTerm];
    let topic = "superquorum";
    vec![
        shard(5, 2, RIVALS).family(topic, Quick, &breaks),
        shard(3, 2, RIVALS).overlapping().family(topic, Quick, &across_terms),
        shard(5, 1, BRIDGED).family(topic, Quick, &[OnlyFirstConflictCommits]),
        shard(5, 2, RIVALS).overlapping().family(topic, Large, &[]),
        shard(3, 3, RIVALS).family(topic, Large, &[]),
        shard(3, 2, BRIDGED).family(topic, Large, &[]),
    ]
}

fn following() -> Vec<Vec<Check>> {
    let breaks =
        [ExecuteBeforeFollowed, CompleteBeforeFollowed, ReplayOutOfSequence, ReplayWithoutFollowed];
    let topic = "following";
    vec![
        shard(3, 2, PIPELINE).overlapping().family(topic, Quick, &breaks),
        shard(5, 1, PIPELINE_AND_RIVAL).family(topic, Quick, &[]),
        shard(3, 1, PIPELINE_AND_RIVAL).serving_to_the_end().family(
            topic,
            Large,
            &[FollowedInLaterTerm],
        ),
        shard(3, 2, PIPELINE_AND_RIVAL).named().family(topic, Large, &[]),
        shard(5, 2, PIPELINE).family(topic, Large, &[]),
        shard(3, 2, CHAIN).family("following across keys", Large, &[]),
    ]
}

fn serving_early() -> Vec<Vec<Check>> {
    let topic = "serving during replay";
    vec![
        shard(3, 2, RIVALS).serving_early().family(topic, Quick, &[ServeBeforeReplay]),
        shard(3, 1, CHAIN_AND_RIVAL).serving_early().family(topic, Quick, &[ReplayOneKeyAlone]),
        shard(3, 2, CHAIN_AND_RIVAL).serving_early().family(topic, Large, &[]),
        shard(3, 2, BRIDGED).named().serving_early().family(topic, Large, &[]),
        shard(5, 2, RIVALS).serving_early().family(topic, Large, &[]),
    ]
}

fn named_witnesses() -> Vec<Vec<Check>> {
    let to_other_home = Change::Home { tag: 0, home: Some(1) };
    let renamed = Change::Witnesses { home: 1, regions: 0b10011 };
    let moving = |shard: Shard| shard.named().changing(&[to_other_home]);
    let renaming = |shard: Shard| shard.named().changing(&[to_other_home, renamed]);
    let vacating = |shard: Shard| {
        shard.named().changing(&[Change::Home { tag: 0, home: None }, to_other_home])
    };
    let settling = |shard: Shard| Shard { homes: [None; 2], ..moving(shard) };
    let two_tags = |shard: Shard| {
        Shard { tag_of_key: [0, 1], ..shard.named() }
            .changing(&[Change::Home { tag: 1, home: Some(1) }])
    };
    // Its home begins with the first majority, and is then given one that no other home has.
    let to_gateways = |shard: Shard| {
        let own = Change::Witnesses { home: 1, regions: 0b01101 };
        Shard { witnesses: [0b00111; 2], ..shard.named() }.changing(&[to_other_home, own])
    };
    vec![
        to_gateways(shard(5, 1, RIVALS)).family("gateways alone", Quick, &[OnlyVotersAreHomes]),
        to_gateways(shard(5, 2, LONE)).family("gateways alone", Quick, &[]),
        moving(shard(3, 2, RIVALS)).family(
            "move",
            Quick,
            &[FastDuringQuorumChange, ChangeBeforeReplay],
        ),
        renaming(shard(5, 1, RIVALS)).family("move, rename", Quick, &[FastDuringQuorumChange]),
        renaming(shard(5, 2, LONE)).family("move, rename", Quick, &[]),
        settling(shard(5, 1, STRANGERS)).family("first home", Quick, &[FastDuringQuorumChange]),
        vacating(shard(5, 1, RIVALS)).family("home vacated", Quick, &[FastDuringQuorumChange]),
        two_tags(shard(5, 1, BRIDGED)).family("two tags", Quick, &[]),
        settling(shard(5, 2, RIVALS)).family("first home", Large, &[]),
        moving(shard(5, 2, RIVALS)).family("move", Large, &[]),
        moving(shard(3, 2, PIPELINE)).family("move while following", Large, &[]),
    ]
}

fn reads() -> Vec<Vec<Check>> {
    let breaks = [ReadWithoutProbes, ReadBeforeFollowed];
    vec![
        shard(3, 1, LONE).named().serving_to_the_end().reading().family("read", Quick, &breaks),
        shard(3, 1, RIVALS).named().reading().family("read", Quick, &[ReadSeesUncommitted]),
        shard(3, 2, LONE).named().reading().family("read", Large, &[]),
        shard(3, 1, RIVALS).serving_to_the_end().reading().family("read", Large, &[]),
        shard(3, 1, LONE)
            .changing(&[Change::IncomingVoter, Change::EnterJoint])
            .serving_to_the_end()
            .reading()
            .family("read, incoming voter", Large, &[]),
        Shard { changes_made: 2, ..shard(3, 1, LONE).replacing() }
            .serving_to_the_end()
            .reading()
            .family("read, end of replacement", Large, &[]),
    ]
}

fn membership() -> Vec<Vec<Check>> {
    let breaks = [
        OldVoterCountsAlone,
        IncomingVoterCountsAlone,
        AloneBeforeJointCommits,
        RecoverFromAnyIncomingVoter,
        AcceptsCountedByRegion,
        ForgetfulWitnessKeepsItsId,
    ];
    let handing_off = |shard: Shard| shard.named().changing(&[Change::Handoff, Change::Handoff]);
    let handing_off_in_replacement = |shard: Shard| {
        shard.named().changing(&[
            Change::IncomingVoter,
            Change::EnterJoint,
            Change::Handoff,
            Change::LeaveJoint,
            Change::Alone,
        ])
    };
    vec![
        handing_off(shard(3, 1, RIVALS)).family("handoffs", Quick, &[TransfereeSkipsBarrier]),
        handing_off(shard(3, 2, RIVALS)).family("handoffs", Large, &[]),
        handing_off_in_replacement(shard(3, 1, RIVALS)).family(
            "replacement, handoff",
            Quick,
            &[TransfereeSkipsBarrier],
        ),
        handing_off_in_replacement(shard(3, 2, LONE)).family("replacement, handoff", Large, &[]),
        shard(3, 2, LONE).named().replacing().family("replacement", Quick, &breaks),
        shard(5, 1, RIVALS).replacing().family("replacement", Quick, &[]),
        shard(3, 2, LONE).named().replacing().overlapping().family("replacement", Large, &[]),
        shard(3, 2, RIVALS).named().replacing().family("replacement", Large, &[]),
        shard(5, 2, LONE).replacing().family("replacement", Large, &[]),
    ]
}
