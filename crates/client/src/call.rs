//! One call of the application's, while it waits for its reply.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::oneshot;

use crate::error::intern;
use crate::reply::Shape;
use crate::{ClientSettings, Error, Reply};

/// A node puts this before a script's own error that would invite a repeat.
const OWN_ERROR: &str = "ERR the script returned: ";
/// A command that gets one of these has not run, unless it is a script that says so itself.
const REFUSALS: [&str; 3] = ["EXECABORT ", "NOPERM ", "NOAUTH "];
/// No script would say these.
const REJECTIONS: [&str; 3] = [
    "NOPERM this user has no permissions to run ",
    "WRONGPASS invalid username-password pair",
    "ERR the nodes now belong to another cluster",
];

pub struct Call {
    pub caller: oneshot::Sender<Result<Reply, Error>>,
    /// One for each command.
    pub shapes: Vec<Shape>,
    pub is_block: bool,
    pub is_script: bool,
    pub _place: Place,
}

impl Call {
    pub fn answer(self, mut frame: &[u8]) {
        let result = match Reply::read(&mut frame) {
            None => Err(Error::Unknown("the node's reply was not understood")),
            Some(Reply::Error(text)) => Err(self.error_of(text)),
            Some(Reply::Array(replies)) if self.is_block => {
                let shaped =
                    replies.into_iter().zip(&self.shapes).map(|(it, shape)| shape.apply(it));
                Ok(Reply::Array(shaped.collect()))
            }
            Some(reply) => Ok(self.shapes.iter().fold(reply, |it, shape| shape.apply(it))),
        };
        _ = self.caller.send(result);
    }

    fn error_of(&self, text: String) -> Error {
        let is_among = |beginnings: [&str; 3]| beginnings.iter().any(|it| text.starts_with(it));
        match text.split_once(' ') {
            Some(("TRYAGAIN", why)) => Error::TryAgain(intern(why)),
            Some(("UNKNOWN", why)) => Error::Unknown(intern(why)),
            _ if is_among(REJECTIONS)
                || is_among(REFUSALS) && (self.is_block || !self.is_script) =>
            {
                Error::Invalid(text)
            }
            _ => Error::Failed(text.strip_prefix(OWN_ERROR).map_or(text.clone(), String::from)),
        }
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
