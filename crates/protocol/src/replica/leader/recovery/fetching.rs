//! Fetches the listed requests that a new leader lacks, each from its nearest holder.
//!
//! No key is served until all have come, so it must take few round trips. But all of a node's
//! shards may ask one holder at once, and its link drops what it has no room for. So the fetches go
//! in rounds, which begin small and grow with what the last one brought, up to the window that a
//! link keeps for one shard.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::backlog::Bodies;
use crate::codec;
use crate::ids::{Regions, ReplicaId, RequestId};
use crate::message::PeerBody;
use crate::replica::{Context, Core};
use crate::settings::FULL_MESSAGE_BYTES;

/// A round of fetches, or a page of a list, may be this many times what the last one brought.
pub const GROWTH: usize = 4;

/// What the witnesses' lists say of one request.
#[derive(Clone, Copy, Default)]
pub struct Held {
    pub holders: Regions,
    /// The length of its record.
    pub bytes: u32,
}

/// The fetches that follow one listing.
pub struct Fetching {
    /// The witnesses whose lists count, nearest first.
    witnesses: Vec<ReplicaId>,
    missing: BTreeMap<RequestId, Held>,
    /// The present round has asked for all that are missing up to this one.
    asked_to: Option<RequestId>,
    /// How many have come since it began.
    received: usize,
}

impl Fetching {
    pub fn new(
        core: &Core,
        cx: &Context,
        mut witnesses: Vec<ReplicaId>,
        missing: BTreeMap<RequestId, Held>,
    ) -> Fetching {
        let geography = &cx.surroundings.geography;
        witnesses.sort_by_key(|witness| geography.rtt_us(core.id.region(), witness.region()));
        Fetching { witnesses, missing, asked_to: None, received: 0 }
    }

    pub fn is_done(&self) -> bool {
        self.missing.is_empty()
    }

    /// Whether all that the present round has asked for is here.
    pub fn is_round_over(&self) -> bool {
        self.missing.keys().next().is_none_or(|&first| Some(first) > self.asked_to)
    }

    /// Whether anything has come in the present round.
    pub fn has_progressed(&self) -> bool {
        self.received > 0
    }

    /// Asks for the first of the missing requests. It asks for none only if none is left.
    pub fn begin_round(&mut self, core: &Core, cx: &mut Context, bodies: &mut Bodies) {
        let (settings, term, of_term) = (&core.settings, core.term(), bodies.of_term);
        let window_bytes = settings.in_flight_bytes.max(FULL_MESSAGE_BYTES);
        let max_bytes = settings.page_bytes();
        let most = GROWTH * std::mem::take(&mut self.received);
        let mut ask = |witness, ids| {
            core.tell_peer(cx, witness, PeerBody::FetchRecords { term, of_term, ids, max_bytes })
        };
        // By witness: the ids of its next message, and the bytes of the answer.
        let mut open = vec![(Vec::new(), 0); self.witnesses.len()];
        let (mut fetches, mut asked, mut asked_bytes, mut found) = (0, 0, 0, Vec::new());
        for (&id, held) in &self.missing {
            if fetches >= settings.bounds.fetches_per_round
                && (asked >= most || asked_bytes >= window_bytes)
            {
                break;
            }
            // What was sent as we were elected is in our own term's records.
            let refused = || core.refused.get(of_term, id);
            if let Some(body) = core.witness.body_of_term(term, id).or_else(refused) {
                found.push((id, Bytes::copy_from_slice(body)));
                continue;
            }
            let nearest = self.witnesses.iter().position(|it| held.holders.contains(it.region()));
            let nearest = nearest.expect("only what a witness that counts holds was kept");
            let (ids, bytes) = &mut open[nearest];
            ids.push(id);
            *bytes += held.bytes as usize;
            (asked, asked_bytes) = (asked + 1, asked_bytes + held.bytes as usize);
            self.asked_to = Some(id);
            if ids.len() >= settings.bounds.ids_per_fetch || *bytes >= max_bytes {
                ask(self.witnesses[nearest], std::mem::take(&mut open[nearest]).0);
                fetches += 1;
            }
        }
        let rest = self.witnesses.iter().zip(open).filter(|(_, (ids, _))| !ids.is_empty());
        rest.for_each(|(&witness, (ids, _))| ask(witness, ids));
        found.iter().for_each(|(id, _)| _ = self.missing.remove(id));
        bodies.fetched.extend(found);
    }

    /// Takes the answer to a fetch of any round. True if it had something that was missing.
    pub fn take(&mut self, answer: Vec<Bytes>, bodies: &mut Bodies) -> bool {
        let received = self.received;
        for body in answer {
            if let Ok((id, _)) = codec::decode_prefix::<RequestId>(&body)
                && self.missing.remove(&id).is_some()
            {
                bodies.fetched.insert(id, body);
                self.received += 1;
            }
        }
        self.received > received
    }
}
