//! Gives a TCP connection the congestion control that suits its [path](crate::path).

use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use socket2::SockRef;

use crate::path::{Packets, Path, Verdict};
use crate::socket::tcp_info;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Over a shorter round trip, a lost packet costs little, and a small window opens quickly.
const LONG_ROUND_TRIP_US: u32 = 4_000;
/// Ten seconds after it began, BBR would all but stop for 200 ms to measure the round trip.
const BEGIN_BBR_EVERY: Duration = Duration::from_secs(5);

pub struct Steering {
    pub path: Arc<Path>,
    /// As of the last look. A short path always counts as clean.
    pub verdict: Verdict,
    pub packet_bytes: u32,
    looked_at: Option<Instant>,
    /// The kernel's counts of packets sent and resent, which wrap around.
    reported: (u32, u32),
    bbr_since: Option<Instant>,
}

impl Steering {
    pub fn new(path: Arc<Path>) -> Steering {
        let verdict = Verdict::Clean;
        Steering {
            path,
            verdict,
            packet_bytes: 0,
            looked_at: None,
            reported: (0, 0),
            bbr_since: None,
        }
    }

    /// Call it whenever the connection is used. It seldom does anything.
    pub fn look(&mut self, tcp: BorrowedFd, now: Instant) {
        if self.looked_at.is_some_and(|at| now - at < LOOK_EVERY) {
            return;
        }
        self.looked_at = Some(now);
        let Ok(info) = tcp_info(&tcp) else { return };
        self.packet_bytes = info.tcpi_snd_mss;
        let counts = (info.tcpi_data_segs_out, info.tcpi_total_retrans);
        let old = std::mem::replace(&mut self.reported, counts);
        let (sent, lost) = (counts.0.wrapping_sub(old.0), counts.1.wrapping_sub(old.1));
        let verdict = self.path.report(now, Packets { sent: sent.into(), lost: lost.into() });
        let is_long = is_long(&info);
        self.verdict = if is_long { verdict } else { Verdict::Clean };
        if is_long {
            self.path.note_long();
        }

        if self.verdict != Verdict::Lossy {
            if self.bbr_since.take().is_some() {
                begin(tcp, b"cubic");
            }
        } else if self.bbr_since.is_none_or(|since| now - since >= BEGIN_BBR_EVERY) {
            self.bbr_since = Some(now);
            begin(tcp, b"bbr");
        }
    }
}

/// The kernel gives the largest number while it has no measurement.
pub fn is_long(info: &libc::tcp_info) -> bool {
    (LONG_ROUND_TRIP_US..u32::MAX).contains(&info.tcpi_min_rtt)
}

/// The kernel begins an algorithm anew only if another came between. A connection keeps the one
/// that it has if the new one is not allowed, of which [`crate::host_warnings`] tells.
fn begin(tcp: BorrowedFd, algorithm: &[u8]) {
    let socket = SockRef::from(&tcp);
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(algorithm)) {
        _ = socket.set_tcp_congestion(b"reno");
    }
    _ = socket.set_tcp_congestion(algorithm);
}

#[test]
fn a_connection_keeps_its_algorithm_if_it_cannot_have_the_next() {
    use std::os::fd::AsFd;
    let tcp = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    let before = tcp.tcp_congestion().unwrap();
    begin(tcp.as_fd(), b"unknown");
    assert_eq!(tcp.tcp_congestion().unwrap(), before);
}
