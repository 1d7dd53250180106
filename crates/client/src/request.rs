//! One call of the application's, and what is known of it after all its sends so far.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use onetrip_commands::Reply;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::connection::Message;
use crate::stretch::Hold;
use crate::{ClientSettings, Error};

pub struct Request {
    pub message: Message,
    /// A write's ONCE token, and a key with the tag that the token is kept under.
    pub token: Option<(Bytes, Bytes)>,
    /// A PUBLISH counts its subscribers only without a token, and so is never repeated in doubt.
    pub is_bare_publish: bool,
    /// `None` once it has been told.
    pub caller: Option<oneshot::Sender<Result<Reply, Error>>>,
    /// Held until then.
    pub hold: Option<Hold>,
    pub give_up_at: Instant,
    pub fate: Fate,
    /// Why it has no answer yet.
    pub why: &'static str,
    pub _place: Place,
}

/// What the sends that have ended without an answer may have done.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    /// None was applied, and none will be. That is always so for a read.
    Unapplied,
    /// One may have been applied, or may be yet. The last of them ended at that time.
    InDoubt(Instant),
    /// Its token is used, so a repeat only fetches the reply.
    Applied,
}

impl Fate {
    pub fn in_doubt_since(self) -> Option<Instant> {
        if let Fate::InDoubt(at) = self { Some(at) } else { None }
    }
}

impl Request {
    pub fn has_effect(&self) -> bool {
        self.token.is_some() || self.is_bare_publish
    }

    /// Only the first call has an effect.
    pub fn tell(&mut self, result: Result<Reply, Error>) {
        if let Some(caller) = self.caller.take() {
            _ = caller.send(result);
        }
        self.hold = None;
    }

    /// Tells the caller what is known. No send may be under way.
    pub fn fail(&mut self) {
        let error = if self.fate == Fate::Unapplied { Error::TryAgain } else { Error::Unknown };
        self.tell(Err(error(self.why)));
    }

    /// Asks whether a write's token is used.
    pub fn check(&self) -> Message {
        let (token, key) = self.token.as_ref().expect("only a write can be in doubt");
        let mut bytes = Vec::new();
        onetrip_resp::encode(&mut bytes, &[b"ONCEUSED", &token[..], &key[..]]);
        Message { bytes: bytes.into(), replies: 1, ..self.message }
    }
}

/// Counts the requests that are under way for one shard.
#[derive(Default)]
pub struct Room {
    requests: AtomicUsize,
    bytes: AtomicUsize,
}

/// One request's part of a [`Room`].
pub struct Place {
    room: Arc<Room>,
    bytes: usize,
}

impl Room {
    /// `None` if it is full.
    pub fn enter(self: &Arc<Room>, bytes: usize, bounds: &ClientSettings) -> Option<Place> {
        let before = (self.requests.fetch_add(1, Relaxed), self.bytes.fetch_add(bytes, Relaxed));
        let place = Place { room: self.clone(), bytes };
        (before.0 < bounds.max_pending && before.1 < bounds.max_pending_bytes).then_some(place)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.room.requests.fetch_sub(1, Relaxed);
        self.room.bytes.fetch_sub(self.bytes, Relaxed);
    }
}
