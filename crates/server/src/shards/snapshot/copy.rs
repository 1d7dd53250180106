//! A receiver's copy of one shard: it pulls the cells from one source after another until it has
//! them all, and then hands them to its replica.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Index, ReplicaId};
use onetrip_protocol::replica::Grant;
use onetrip_transport::Stream;
use tokio::sync::{OwnedSemaphorePermit, oneshot, watch};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::Xxh3;

use super::filling::Filling;
use super::transfers::Transfers;
use super::{CopyProgress, FILLING_NICER_BY, Offer, Opening, Part, Request, history, run_apart};
use crate::shards::event::{Done, Event, StagedSnapshot};
use crate::shards::host::Host;

/// A copy is given up if it gets no further for this long, or hears from no leader.
const PATIENCE: Duration = Duration::from_secs(60);
/// A source that is silent for this long is left if the leader no longer names it.
const SHORT_SILENCE: Duration = Duration::from_secs(1);
/// After this long it is left in any case.
const LONG_SILENCE: Duration = Duration::from_secs(20);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);
/// The store needs time to reclaim what was given up. Copies that were refused together come back
/// one by one, since some of them may fit.
const PAUSE_WITHOUT_ROOM: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(15);

/// The offers' handle on a copy.
#[derive(Clone)]
pub struct Copy {
    /// With the time at which it last got further.
    progress: watch::Receiver<(CopyProgress, Instant)>,
    mandate: watch::Sender<Mandate>,
}

/// What the newest leader last said.
#[derive(Clone)]
struct Mandate {
    offer: Offer,
    grant: Grant,
    at: Instant,
}

impl Copy {
    pub fn begin(
        host: &Arc<Host>,
        transfers: &Arc<Transfers>,
        offer: Offer,
        grant: Grant,
        turn: Option<OwnedSemaphorePermit>,
    ) -> Result<Copy> {
        let (filling, at) = (host.snapshots.take_interrupted(offer), Instant::now());
        let index = filling.as_ref().map(|filling| filling.position().index);
        let (tell_progress, progress) = watch::channel((CopyProgress::Copying(index), at));
        let (mandate, newest_mandate) = watch::channel(Mandate { offer, grant, at });
        let receiver = Receiver {
            host: host.clone(),
            transfers: transfers.clone(),
            progress: tell_progress,
            mandate: newest_mandate,
            filling,
            turn,
            failed: Vec::new(),
            lacks_room: false,
        };
        run_apart("snapshot-fill", FILLING_NICER_BY, receiver.run())?;
        Ok(Copy { progress, mandate })
    }

    pub fn is_under_way(&self) -> bool {
        !self.mandate.is_closed()
    }

    /// Waits for news, but no longer than `limit`. Fails if the copy has, or stands still.
    pub async fn next_progress(&mut self, limit: Duration) -> Result<CopyProgress> {
        _ = timeout(limit, self.progress.changed()).await;
        let is_under_way = self.is_under_way();
        let (progress, at) = *self.progress.borrow_and_update();
        ensure!(is_under_way || progress == CopyProgress::Done, "the copy was given up");
        ensure!(at.elapsed() < PATIENCE, "the copy stands still");
        Ok(progress)
    }

    /// Passes on a leader's grant, unless a later term's leader has spoken.
    pub fn renew(&self, offer: Offer, grant: Grant) {
        self.mandate.send_if_modified(|mandate| {
            let is_current = offer.term >= mandate.offer.term;
            if is_current {
                *mandate = Mandate { offer, grant, at: Instant::now() };
            }
            is_current
        });
    }
}

struct Receiver {
    host: Arc<Host>,
    transfers: Arc<Transfers>,
    progress: watch::Sender<(CopyProgress, Instant)>,
    mandate: watch::Receiver<Mandate>,
    /// `None` until a source has begun.
    filling: Option<Filling>,
    turn: Option<OwnedSemaphorePermit>,
    /// The sources that have been tried.
    failed: Vec<ReplicaId>,
    lacks_room: bool,
}

impl Receiver {
    /// It blocks its thread.
    async fn run(mut self) {
        let outcome = match self.fetch().await {
            Ok(snapshot) => self.install(snapshot).await,
            Err(error) => Err(error),
        };
        match outcome {
            Err(error) if !self.is_needless() => {
                tracing::warn!(
                    shard = self.offer().shard,
                    "a snapshot was not received: {error:#}"
                );
                if self.lacks_room {
                    self.host.snapshots.note_lack_of_room();
                    (self.filling, self.turn) = (None, None);
                    sleep(rand::random_range(PAUSE_WITHOUT_ROOM)).await;
                }
            }
            _ => self.tell(CopyProgress::Done),
        }
    }

    fn offer(&self) -> Offer {
        self.mandate.borrow().offer
    }

    /// Notes that the copy has got further. The offers are woken only if there is news for a
    /// leader.
    fn tell(&self, progress: CopyProgress) {
        let replace = |last: &mut (CopyProgress, Instant)| {
            std::mem::replace(last, (progress, Instant::now())).0 != progress
        };
        self.progress.send_if_modified(replace);
    }

    /// `None` if the replica has stopped.
    fn committed(&self) -> Option<Index> {
        let Offer { shard, to, .. } = self.offer();
        self.host.report_of(shard, to, |replica| replica.status.committed)
    }

    /// Whether the leader's log now reaches back to what the replica has.
    fn is_needless(&self) -> bool {
        self.committed().is_some_and(|index| index >= self.mandate.borrow().grant.least_index)
    }

    fn check_is_wanted(&self) -> Result<()> {
        ensure!(self.committed().is_some(), "the replica has stopped");
        ensure!(!self.is_needless(), "it is no longer needed");
        ensure!(self.mandate.borrow().at.elapsed() < PATIENCE, "no leader offers it any more");
        ensure!(self.progress.borrow().1.elapsed() < PATIENCE, "it has stood still for a minute");
        Ok(())
    }

    fn claim_room(&mut self, bytes: usize) -> Result<()> {
        self.lacks_room = self.lacks_room || !self.host.disk.claim_for_copy(bytes);
        ensure!(!self.lacks_room, "this disk has no room for it; free some space");
        Ok(())
    }

    /// Tries the sources, nearest first, and begins again with the nearest once all have failed.
    async fn fetch(&mut self) -> Result<Box<StagedSnapshot>> {
        loop {
            self.check_is_wanted()?;
            self.claim_room(0)?;
            let sources = self.mandate.borrow().grant.sources.clone();
            match sources.into_iter().find(|source| !self.failed.contains(source)) {
                None => self.failed.clear(),
                Some(source) => match self.fetch_from(source).await {
                    Ok(snapshot) => return Ok(snapshot),
                    Err(error) => {
                        let shard = self.offer().shard;
                        tracing::info!(shard, ?source, "a snapshot has broken off: {error:#}");
                        self.failed.push(source);
                    }
                },
            }
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }

    async fn fetch_from(&mut self, source: ReplicaId) -> Result<Box<StagedSnapshot>> {
        let Offer { shard, to, .. } = self.offer();
        let mut stream = self.host.endpoint.open_stream(source.node()).await?;
        let least_index = self.mandate.borrow().grant.least_index;
        let mut request = Request { shard, source, to, least_index, resume: None };
        self.filling.take_if(|filling| !filling.can_resume());
        if let Some(filling) = &mut self.filling {
            tracing::info!(shard, ?source, "resuming a snapshot");
            filling.prepare_to_resume()?;
            request.least_index = least_index.max(filling.newest_index());
            request.resume = Some(filling.position().clone());
        }
        stream.send(&codec::encode(&Opening::Request(request))).await?;
        stream.begin_bulk();

        let mut hasher = Box::new(Xxh3::new());
        let hash = loop {
            let message = self.next_message(&mut stream, source).await?;
            self.claim_room(message.len())?;
            self.transfers.received_bytes.fetch_add(message.len() as u64, Relaxed);
            match codec::decode_prefix(&message)? {
                (Part::End(hash), _) => break hash,
                (Part::Begin(index), _) => {
                    let fresh = Filling::new(&self.host.disk, (shard, to), index);
                    if self.filling.replace(fresh).is_some() {
                        tracing::warn!(shard, ?source, "a snapshot begins anew, for want of log");
                    }
                }
                (part, chunk) => self.filling()?.add(part, chunk)?,
            }
            hasher.update(&message);
            let index = self.filling()?.position().index;
            self.tell(CopyProgress::Copying(Some(index)));
        };
        let mut filling = self.filling.take().context("it has no beginning")?;
        ensure!(hash == hasher.digest(), "its hash is wrong");
        let ((state, tokens), index) = (filling.finish()?, filling.position().index);
        self.turn = None;
        // From here on it cannot be resumed, since the log takes a backfill only once.
        let cells = filling.cells;
        cells.make_durable()?;
        let on_progress = || self.tell(CopyProgress::Copying(Some(index)));
        on_progress();
        let backfill =
            history::receive(&self.host, &mut stream, cells.id(), index, on_progress).await?;
        Ok(Box::new(StagedSnapshot { index, state, tokens, cells, backfill }))
    }

    fn filling(&mut self) -> Result<&mut Filling> {
        self.filling.as_mut().context("it has no beginning")
    }

    async fn next_message(&self, stream: &mut Stream, source: ReplicaId) -> Result<Bytes> {
        let (began, best) = (Instant::now(), self.mandate.borrow().grant.sources.first().copied());
        let neighbour = best.filter(|best| best.region() == self.offer().to.region());
        ensure!(
            neighbour.is_none_or(|it| it == source || self.failed.contains(&it)),
            "a node in this region can send it"
        );
        loop {
            self.check_is_wanted()?;
            if let Ok(message) = timeout(SHORT_SILENCE, stream.recv()).await {
                stream.acknowledge_at_once();
                return Ok(message?);
            }
            let is_named = self.mandate.borrow().grant.sources.contains(&source);
            ensure!(is_named && began.elapsed() < LONG_SILENCE, "its source is silent");
        }
    }

    /// Hands the cells to the replica in the name of a leader that vouches for their index. If an
    /// election comes between, the replica refuses them, and we wait for the next leader.
    async fn install(&mut self, mut snapshot: Box<StagedSnapshot>) -> Result<()> {
        loop {
            let Mandate { offer, grant, .. } = self.mandate.borrow_and_update().clone();
            if snapshot.index <= grant.committed {
                let (Offer { shard, from, to, term }, (refused, wait)) =
                    (offer, oneshot::channel());
                let what = Done::SnapshotStaged { from, term, snapshot, refused };
                self.host.inbox(shard).tell(Event::Done { shard, id: to, what });
                match wait.await.context("the replica has stopped")? {
                    Some(refused) => snapshot = refused,
                    None => return Ok(()),
                }
            }
            _ = timeout(SHORT_SILENCE, self.mandate.changed()).await;
            self.check_is_wanted()?;
        }
    }
}
