//! What the network between this node and one peer does to packets.
//!
//! CUBIC takes every lost packet for a full link, so at 0.1% of random loss it carries a few MB/s.
//! BBR ignores loss, so on a link that really is full it has a third of its packets dropped. All
//! connections to a peer therefore report their losses here, and follow one [`Verdict`]. A little
//! loss is taken for chance, and much for our own doing. `journal/ordinary-networks.md` has the
//! measurements.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

/// Losses are judged over periods of this length, which hold a round trip.
const PERIOD: Duration = Duration::from_millis(400);
/// A period in which more was lost shows a full link. Fewer packets than that prove nothing.
const FULL_SHARE: f64 = 0.03;
const FULL_PACKETS: u64 = 20;
/// How long we back off before we try whether the link is still full. If it is, that shows at once.
/// One burst of losses looks the same at first, so the first time is short.
const BACKING_OFF: Holds = Holds { first_s: 2, longest_s: 64, again_within_s: 3 };
/// Backing off ends early once it has left half of the link unused for so many periods in a row.
const WASTED_PERIODS: u32 = 4;
/// A path that has lost nothing for so long is clean again.
const CLEAN_AFTER: Duration = Duration::from_secs(60);
/// How long QUIC is avoided after it has failed.
const SHUNNING: Holds = Holds { first_s: 6, longest_s: 384, again_within_s: 60 };
/// How long it is refused to the peer too, after it has held data up for seconds.
const REFUSING: Holds = Holds { first_s: 48, longest_s: 384, again_within_s: 60 };
/// A link counts as on QUIC for so long after it last was.
const ON_QUIC_FOR: Duration = Duration::from_secs(12);
/// Older packets count for less in [`Losses::recent_share`], by a factor of e in this time.
const MEMORY: Duration = Duration::from_secs(30);
/// Added to the packets that were sent, so that a quiet link's one loss is no large share.
const BENEFIT_OF_DOUBT_PACKETS: f64 = 2_000.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing has been lost of late.
    Clean,
    /// It loses a few packets however little we send, so sending less would not help.
    Lossy,
    /// It is too small for what we send.
    Full,
}

/// Counts of packets that carried data.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Packets {
    pub sent: u64,
    /// Of those, the ones that were taken for lost, and so were sent again.
    pub lost: u64,
}

impl Packets {
    fn add(&mut self, more: Packets) {
        self.sent += more.sent;
        self.lost += more.lost;
    }
}

pub fn is_full(Packets { sent, lost }: Packets) -> bool {
    lost >= FULL_PACKETS && lost as f64 > FULL_SHARE * sent as f64
}

/// What this node has sent to one peer, and how much of it was lost.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Losses {
    /// The packets with data since the process started.
    pub sent_packets: u64,
    /// Those that had to be sent again.
    pub resent_packets: u64,
    /// Their share in about the last half minute, from 0 to 1.
    pub recent_share: f64,
    /// The round trip is long enough for a lost packet to matter.
    pub is_long: bool,
    /// QUIC has lately carried some of them.
    pub is_on_quic: bool,
}

pub struct Path(Mutex<State>);

struct State {
    total: Packets,
    /// The packets sent and lost up to `period_began`, each with the weight of its age.
    recent: (f64, f64),
    period: Packets,
    period_began: Instant,
    last_period: Packets,
    lost_at: Option<Instant>,
    backing_off: Hold,
    /// The packets a second that were sent just before it was last full.
    capacity: f64,
    wasted_periods: u32,
    shunning_quic: Hold,
    refusing_quic: Hold,
    silences: watch::Sender<()>,
    jams: watch::Sender<()>,
    cuts: watch::Sender<()>,
    is_long: bool,
    used_quic_at: Option<Instant>,
}

/// The lengths of a wait that grows eightfold if its cause comes back soon after its end.
struct Holds {
    first_s: u64,
    longest_s: u64,
    again_within_s: u64,
}

/// The length in seconds and the end of the last such wait.
#[derive(Default)]
struct Hold(Option<(u64, Instant)>);

impl Hold {
    fn is_on(&self, now: Instant) -> bool {
        self.0.is_some_and(|(_, ends)| now < ends)
    }

    /// The length of the last one, unless it has ended too long ago to count.
    fn recent_s(&self, now: Instant, holds: &Holds) -> Option<u64> {
        let (length_s, ends) = self.0?;
        ((now - ends).as_secs() < holds.again_within_s).then_some(length_s)
    }

    fn begin(&mut self, now: Instant, holds: &Holds) {
        if !self.is_on(now) {
            let grown_s = self.recent_s(now, holds).map(|last_s| holds.longest_s.min(8 * last_s));
            let length_s = grown_s.unwrap_or(holds.first_s);
            self.0 = Some((length_s, now + Duration::from_secs(length_s)));
        }
    }
}

impl Path {
    pub fn new(now: Instant) -> Path {
        Path(Mutex::new(State {
            total: Packets::default(),
            recent: (0.0, 0.0),
            period: Packets::default(),
            period_began: now,
            lost_at: None,
            backing_off: Hold::default(),
            capacity: 0.0,
            wasted_periods: 0,
            last_period: Packets::default(),
            shunning_quic: Hold::default(),
            refusing_quic: Hold::default(),
            silences: watch::Sender::new(()),
            jams: watch::Sender::new(()),
            cuts: watch::Sender::new(()),
            is_long: false,
            used_quic_at: None,
        }))
    }

    /// Takes what one connection has sent since its last report.
    pub fn report(&self, now: Instant, packets: Packets) -> Verdict {
        let mut state = self.0.lock();
        state.total.add(packets);
        state.period.add(packets);
        if packets.lost > 0 {
            state.lost_at = Some(now);
            state.back_off_if_full(now);
        }
        state.end_period_if_due(now);
        if state.backing_off.is_on(now) {
            Verdict::Full
        } else if state.lost_at.is_some_and(|at| now - at < CLEAN_AFTER) {
            Verdict::Lossy
        } else {
            Verdict::Clean
        }
    }

    pub fn note_long(&self) {
        self.0.lock().is_long = true;
    }

    pub fn note_use_of_quic(&self, now: Instant) {
        self.0.lock().used_quic_at = Some(now);
    }

    /// The peer has seen a loss.
    pub fn suspect(&self, now: Instant) {
        self.0.lock().lost_at = Some(now);
    }

    pub fn shun_quic(&self, now: Instant) {
        self.0.lock().shunning_quic.begin(now, &SHUNNING);
    }

    /// QUIC has fallen silent on one connection, and so is not to be trusted on any.
    pub fn note_silence(&self, now: Instant) {
        self.shun_quic(now);
        self.0.lock().silences.send_replace(());
    }

    /// Ends at the first [`Path::note_silence`] after this call.
    pub fn next_silence(&self) -> impl Future<Output = ()> + use<> {
        next_change(self.0.lock().silences.subscribe())
    }

    /// QUIC carries far less than one connection has given it, and the others share that fate.
    pub fn note_jam(&self, now: Instant) {
        let mut state = self.0.lock();
        state.refusing_quic.begin(now, &REFUSING);
        state.jams.send_replace(());
    }

    /// Ends at the first [`Path::note_jam`] after this call.
    pub fn next_jam(&self) -> impl Future<Output = ()> + use<> {
        next_change(self.0.lock().jams.subscribe())
    }

    /// Whether the peer is to get no QUIC either. It would otherwise find the jam for itself.
    pub fn refuses_quic(&self, now: Instant) -> bool {
        self.0.lock().refusing_quic.is_on(now)
    }

    /// The network has stopped carrying the control lane. Whatever has done that, such as a
    /// firewall that has forgotten its flows, is likely to have ended the other lanes' connections
    /// too.
    pub fn note_cut(&self) {
        self.0.lock().cuts.send_replace(());
    }

    /// Ends at the first [`Path::note_cut`] after this call.
    pub fn next_cut(&self) -> impl Future<Output = ()> + use<> {
        next_change(self.0.lock().cuts.subscribe())
    }

    /// A link that stays full has no room for parity.
    pub fn shuns_quic(&self, now: Instant) -> bool {
        let state = self.0.lock();
        state.shunning_quic.is_on(now)
            || state.refusing_quic.is_on(now)
            || state.backing_off.recent_s(now, &BACKING_OFF) > Some(BACKING_OFF.first_s)
    }

    pub fn losses(&self, now: Instant) -> Losses {
        let mut state = self.0.lock();
        state.end_period_if_due(now);
        let (Packets { sent, lost }, recent) = (state.total, state.recent);
        let recent_share = recent.1 / (recent.0 + BENEFIT_OF_DOUBT_PACKETS);
        let is_on_quic = state.used_quic_at.is_some_and(|at| now - at < ON_QUIC_FOR);
        let is_long = state.is_long;
        Losses { sent_packets: sent, resent_packets: lost, recent_share, is_long, is_on_quic }
    }
}

async fn next_change(mut changes: watch::Receiver<()>) {
    _ = changes.changed().await;
}

impl State {
    fn end_period_if_due(&mut self, now: Instant) {
        let length = now - self.period_began;
        if length < PERIOD {
            return;
        }
        let Packets { sent, lost } = std::mem::take(&mut self.period);
        self.period_began = now;
        let kept = (-length.div_duration_f64(MEMORY)).exp();
        self.recent = (self.recent.0 * kept + sent as f64, self.recent.1 * kept + lost as f64);

        self.last_period = Packets { sent, lost };

        // Either the load has gone, or CUBIC is giving way to losses that are not ours.
        let is_wasted = self.backing_off.is_on(now)
            && (sent as f64) < self.capacity * length.as_secs_f64() / 2.0;
        self.wasted_periods = if is_wasted { self.wasted_periods + 1 } else { 0 };
        if self.wasted_periods >= WASTED_PERIODS {
            self.backing_off = Hold::default();
        }
    }

    /// It does not wait for the period's end, since BBR doubles its rate with each round trip.
    fn back_off_if_full(&mut self, now: Instant) {
        let (sent, lost) = (self.period.sent.max(self.last_period.sent), self.period.lost);
        if is_full(Packets { sent, lost }) && !self.backing_off.is_on(now) {
            self.backing_off.begin(now, &BACKING_OFF);
            self.capacity = self.last_period.sent as f64 / PERIOD.as_secs_f64();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::{Clean, Full, Lossy};
    use super::*;

    struct Reporter(Path, Instant);

    impl Reporter {
        fn new() -> Reporter {
            let now = Instant::now();
            Reporter(Path::new(now), now)
        }

        fn period(&mut self, sent: u64, lost: u64) -> Verdict {
            self.1 += PERIOD;
            self.0.report(self.1, Packets { sent, lost })
        }

        /// For how long periods like this one leave the verdict as it is.
        fn lasts(&mut self, verdict: Verdict, sent: u64, lost: u64) -> Duration {
            let began = self.1;
            while self.period(sent, lost) == verdict {}
            self.1 - began
        }
    }

    #[test]
    fn a_little_loss_is_chance_until_it_has_long_been_over() {
        let mut path = Reporter::new();
        assert_eq!(path.period(5_000, 0), Clean);
        for (sent, lost) in [(5_000, 1), (5_000, 100), (30, 10)] {
            assert_eq!(path.period(sent, lost), Lossy);
        }
        assert_eq!(path.lasts(Lossy, 5_000, 0), CLEAN_AFTER);
        assert_eq!(path.period(5_000, 0), Clean);
    }

    #[test]
    fn a_link_that_stays_full_is_tried_ever_more_seldom() {
        let mut path = Reporter::new();
        let holds_s = [(); 4].map(|()| {
            assert_eq!(path.period(5_000, 1_000), Full);
            path.lasts(Full, 4_000, 4).as_secs()
        });
        assert_eq!(holds_s, [2, 16, 64, 64]);
        assert!(path.0.shuns_quic(path.1));
    }

    #[test]
    fn bursts_of_losses_with_seconds_between_them_are_not_held_against_a_link() {
        let mut path = Reporter::new();
        for _ in 0..5 {
            assert_eq!(path.period(5_000, 1_000), Full);
            assert!(!path.0.shuns_quic(path.1));
            assert_eq!(path.lasts(Full, 5_000, 5).as_secs(), BACKING_OFF.first_s);
            assert_eq!([(); 10].map(|()| path.period(5_000, 5)), [Lossy; 10]);
        }
    }

    #[test]
    fn backing_off_ends_when_it_leaves_the_link_mostly_unused() {
        let mut path = Reporter::new();
        path.period(5_000, 0);
        assert_eq!(path.period(5_000, 1_000), Full);
        assert_eq!(path.lasts(Full, 2_000, 2), PERIOD * WASTED_PERIODS);
    }

    #[test]
    fn the_recent_share_follows_the_loss_and_makes_little_of_a_single_one() {
        let mut path = Reporter::new();
        path.period(10, 1);
        assert!(path.0.losses(path.1).recent_share < 0.001);
        (0..300).for_each(|_| _ = path.period(5_000, 50));
        let losses = path.0.losses(path.1);
        assert_eq!((losses.sent_packets, losses.resent_packets), (1_500_010, 15_001));
        assert!((0.0098..0.0102).contains(&losses.recent_share), "{losses:?}");
        (0..600).for_each(|_| _ = path.period(5_000, 0));
        assert!(path.0.losses(path.1).recent_share < 0.00001);
    }
}
