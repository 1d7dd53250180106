//! Opens a new connection's congestion window before anybody needs it.
//!
//! TCP begins with ten packets a round trip, and sends more only as it sees those arrive. A
//! follower's connections carry next to nothing until it is elected, and would then need seven
//! round trips to reach a leader's rate. So a new connection to a distant node that shares a shard
//! sends padding, about 2 MB in all. Padding is zeros, which the receiver reads as empty frames.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use onetrip_protocol::message::Lane;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, Sleep};

use crate::frame::HEADER_BYTES;
use crate::socket::tcp_info;
use crate::steering::is_long;

/// With packets of 1,500 bytes, that is 15 MB/s over 100 ms, and twice that a round trip later.
const WARM_WINDOW_BYTES: u64 = 1_450_000;
/// That holds the votes and heartbeats of hundreds of shards.
const WARM_CONTROL_WINDOW_BYTES: u64 = 145_000;
/// Twelve do it, unless the kernel shrinks an idle window again.
const MOST_ROUNDS: u32 = 20;
/// A node that starts in a large cluster has many new connections.
static TURNS: Semaphore = Semaphore::const_new(16);

pub struct Warming {
    turn: Option<SemaphorePermit<'static>>,
    next_round: Pin<Box<Sleep>>,
    rounds: u32,
    wanted_bytes: u64,
}

impl Warming {
    /// `None` if there is nothing to gain.
    pub fn begin(tcp: &TcpStream, lane: Lane) -> Option<Warming> {
        let wanted_bytes =
            if lane == Lane::Control { WARM_CONTROL_WINDOW_BYTES } else { WARM_WINDOW_BYTES };
        padding_bytes(&tcp_info(tcp).ok()?, wanted_bytes)?;
        // CUBIC would stop opening the window at the first few milliseconds of jitter.
        replace_control(tcp, b"cubic", b"reno");
        let next_round = Box::pin(tokio::time::sleep(Duration::ZERO));
        Some(Warming { turn: None, next_round, rounds: 0, wanted_bytes })
    }

    /// How many bytes of padding to send now, or `None` once there is no more to gain.
    pub fn poll(&mut self, cx: &mut Context, tcp: &TcpStream) -> Option<usize> {
        let mut bytes = 0;
        while self.next_round.as_mut().poll(cx).is_ready() {
            let info = tcp_info(tcp).ok()?;
            let room_bytes =
                padding_bytes(&info, self.wanted_bytes).filter(|_| self.rounds < MOST_ROUNDS)?;
            self.turn = self.turn.take().or_else(|| TURNS.try_acquire().ok());
            if self.turn.is_some() {
                (bytes, self.rounds) = (room_bytes, self.rounds + 1);
            }
            let round_trip = Duration::from_micros(info.tcpi_min_rtt.into());
            self.next_round.as_mut().reset(Instant::now() + round_trip * 9 / 8);
        }
        Some(bytes)
    }

    pub fn end(self, tcp: &TcpStream) {
        replace_control(tcp, b"reno", b"cubic");
    }
}

/// A connection that has been [steered](crate::steering) to BBR keeps that.
fn replace_control(tcp: &TcpStream, old: &[u8], new: &[u8]) {
    let socket = SockRef::from(tcp);
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(old)) {
        _ = socket.set_tcp_congestion(new);
    }
}

/// A window grows to twice what is in flight. A quarter of it is left free for messages.
fn padding_bytes(info: &libc::tcp_info, wanted_bytes: u64) -> Option<usize> {
    let (window, packet_bytes) = (info.tcpi_snd_cwnd, u64::from(info.tcpi_snd_mss));
    let is_opening = window < info.tcpi_snd_ssthresh
        && u64::from(window) * packet_bytes < wanted_bytes
        && is_long(info);
    let packets = (window - window / 4).saturating_sub(info.tcpi_unacked);
    let bytes = (u64::from(packets) * packet_bytes).saturating_sub(info.tcpi_notsent_bytes.into());
    is_opening.then_some(bytes as usize / HEADER_BYTES * HEADER_BYTES)
}

#[test]
fn only_a_small_window_that_is_still_opening_on_a_long_path_is_padded() {
    let padding = |change: fn(&mut libc::tcp_info)| {
        // SAFETY: the structure is all integers.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        (info.tcpi_snd_cwnd, info.tcpi_snd_ssthresh) = (40, u32::MAX);
        (info.tcpi_snd_mss, info.tcpi_min_rtt) = (1_402, 90_000);
        change(&mut info);
        padding_bytes(&info, WARM_WINDOW_BYTES)
    };
    assert_eq!(padding(|_| {}), Some(42_056));
    assert_eq!(padding(|info| info.tcpi_unacked = 26), Some(5_608));
    assert_eq!(padding(|info| info.tcpi_notsent_bytes = 50_000), Some(0));
    assert_eq!(padding(|info| info.tcpi_snd_cwnd = 1_100), None);
    assert_eq!(padding(|info| info.tcpi_snd_ssthresh = 28), None);
    assert_eq!(padding(|info| info.tcpi_min_rtt = 500), None);
}
