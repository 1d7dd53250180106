//! A source's end of its stream, which sends no faster than the disk and the link have room for.

use std::sync::Arc;
use std::time::{Duration, Instant};

use onetrip_protocol::ids::ReplicaId;
use onetrip_transport::{Error, Stream};
use parking_lot::Mutex;

use crate::shards::host::Host;
use crate::shards::pace::Pace;
use crate::shards::throttle::Throttle;

/// However long a link's queue is, it is sent this much, so that a rebuild ends.
const LEAST_BYTES_PER_S: u64 = 4 << 20;
/// Within a region, a late acknowledgement is far more often a busy receiver than a full link.
const LEAST_WITHIN_REGION: u64 = 256 << 20;

/// The rate of all streams to one node, with their quickest round trip since the pace last asked.
/// Only a queue that stands delays them all.
pub struct LinkPace(Mutex<(Pace, Option<Duration>)>);

impl LinkPace {
    pub fn new(is_within_region: bool) -> LinkPace {
        let least = if is_within_region { LEAST_WITHIN_REGION } else { LEAST_BYTES_PER_S };
        LinkPace(Mutex::new((Pace::new(least, u64::MAX, Instant::now()), None)))
    }
}

/// The runtime's timers fire only once in a busy node's round, which may be many pieces' time.
fn sleep_until(start: Instant) {
    std::thread::sleep(start.saturating_duration_since(Instant::now()));
}

/// It blocks its thread.
pub struct Outlet<'a> {
    stream: Stream,
    link: Arc<LinkPace>,
    disk: &'a Throttle,
    pub sent_bytes: usize,
}

impl Outlet<'_> {
    pub fn new(host: &Host, to: ReplicaId, mut stream: Stream) -> Outlet<'_> {
        stream.begin_bulk();
        let link = host.snapshots.pace_to(to.node(), to.region() == host.settings.region);
        Outlet { stream, link, disk: &host.throttle, sent_bytes: 0 }
    }

    /// How much to send at once.
    pub fn piece_bytes(&self) -> usize {
        self.disk.piece_bytes().min(self.link.0.lock().0.piece_bytes())
    }

    pub async fn send(&mut self, message: &[u8]) -> Result<(), Error> {
        sleep_until(self.disk.reserve(message.len()));
        self.send_changes(message).await
    }

    /// Sends what the log would otherwise have had to bring. It does not count against the
    /// operator's limit, or a copy would never end while clients wrote faster than that.
    pub async fn send_changes(&mut self, message: &[u8]) -> Result<(), Error> {
        let bytes = self.stream.send_counting(message).await?;
        self.sent_bytes += bytes;
        let start = {
            let (pace, quickest) = &mut *self.link.0.lock();
            *quickest = quickest.iter().copied().chain(self.stream.round_trip()).min();
            pace.reserve(Instant::now(), bytes, || quickest.take())
        };
        sleep_until(start);
        Ok(())
    }

    /// Waits until the receiver has read everything and hung up.
    pub async fn finish(mut self) {
        _ = self.stream.recv().await;
    }
}
