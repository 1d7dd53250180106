//! Congestion control that takes a little loss for chance.
//!
//! The library's CUBIC has the fault that we came to QUIC to escape. Its BBR pauses every ten
//! seconds, and does not yield to loss at all. This window shrinks only after a round trip in which
//! the link looked [full](crate::path::is_full).

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

use super::port::WINDOW_BYTES;
use crate::path::{Packets, is_full};

/// It begins open, since it takes over from a connection that is at its full rate.
const FIRST_BYTES: u64 = 4 << 20;
const LEAST_BYTES: u64 = 16 << 10;
/// The library reports losses in bytes.
const PACKET_BYTES: u64 = 1_200;

pub struct Windows;

impl ControllerFactory for Windows {
    fn build(self: Arc<Self>, now: Instant, _mtu: u16) -> Box<dyn Controller> {
        Box::new(Window::new(now))
    }
}

#[derive(Clone)]
pub struct Window {
    bytes: u64,
    in_flight_bytes: u64,
    /// A round ends when a packet that was sent in it is acknowledged.
    round_began: Instant,
    acked_bytes: u64,
    lost_bytes: u64,
    last_acked_bytes: u64,
    pub all_acked_bytes: u64,
    /// The losses of packets that were sent before this say nothing about the present window.
    pub shrunk_at: Instant,
}

impl Window {
    fn new(now: Instant) -> Window {
        Window {
            bytes: FIRST_BYTES,
            in_flight_bytes: 0,
            round_began: now,
            acked_bytes: 0,
            lost_bytes: 0,
            last_acked_bytes: 0,
            all_acked_bytes: 0,
            shrunk_at: now,
        }
    }

    /// Whether it holds the sender back. Packets are paced, so it does before it is quite full.
    pub fn is_limiting(&self) -> bool {
        self.in_flight_bytes > self.bytes / 4 * 3
    }

    fn note_acked(&mut self, now: Instant, sent: Instant, bytes: u64) {
        self.acked_bytes += bytes;
        self.all_acked_bytes += bytes;
        if sent < self.round_began {
            return;
        }
        let (acked, lost) = (self.acked_bytes, self.lost_bytes);
        if is_full(Packets { sent: (acked + lost) / PACKET_BYTES, lost: lost / PACKET_BYTES }) {
            // An outage empties a round, and one burst of losses is no reason to send less. So a
            // window that was mostly unused first shrinks to twice what a round has carried.
            let carried = acked.max(self.last_acked_bytes).min(self.bytes);
            self.shrink(now, if self.bytes > 3 * carried { 2 * carried } else { carried / 4 * 3 });
        } else if sent > self.shrunk_at {
            self.bytes = (self.bytes + self.bytes / 8).min(WINDOW_BYTES.into());
        }
        (self.round_began, self.acked_bytes, self.lost_bytes) = (now, 0, 0);
        self.last_acked_bytes = acked;
    }

    fn shrink(&mut self, now: Instant, bytes: u64) {
        (self.bytes, self.shrunk_at) = (bytes.max(LEAST_BYTES), now);
    }
}

impl Controller for Window {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.note_acked(now, sent, bytes);
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.in_flight_bytes = in_flight;
    }

    fn on_congestion_event(&mut self, _: Instant, sent: Instant, _: bool, lost_bytes: u64) {
        if sent > self.shrunk_at {
            self.lost_bytes += lost_bytes;
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.bytes
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        FIRST_BYTES
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[test]
fn it_ignores_one_loss_in_a_hundred_and_settles_near_what_a_full_link_carries() {
    let mut now = Instant::now();
    let mut window = Window::new(now);
    // Gives the share that was lost in a hundred round trips.
    let mut run = |window: &mut Window, capacity_bytes: u64| {
        let (mut all_bytes, mut all_lost_bytes) = (0, 0);
        for _ in 0..100 {
            let (sent, bytes) = (now + std::time::Duration::from_millis(1), window.bytes);
            now += std::time::Duration::from_millis(100);
            let lost_bytes = bytes.saturating_sub(capacity_bytes).max(bytes / 100);
            window.on_congestion_event(now, sent, false, lost_bytes);
            window.note_acked(now, sent, bytes - lost_bytes);
            (all_bytes, all_lost_bytes) = (all_bytes + bytes, all_lost_bytes + lost_bytes);
        }
        all_lost_bytes as f64 / all_bytes as f64
    };
    run(&mut window, u64::MAX);
    assert_eq!(window.bytes, u64::from(WINDOW_BYTES));
    run(&mut window, 1_000_000);
    assert!(run(&mut window, 1_000_000) < 0.03);
    assert!((700_000..1_200_000).contains(&window.bytes), "{}", window.bytes);
    run(&mut window, u64::MAX);
    assert_eq!(window.bytes, u64::from(WINDOW_BYTES));
}

#[test]
fn one_outage_leaves_room_for_the_rate_before_it() {
    let began = Instant::now();
    let (mut window, at) = (Window::new(began), |ms| began + std::time::Duration::from_millis(ms));
    window.note_acked(at(100), at(1), 1_000_000);
    window.on_congestion_event(at(400), at(290), false, 2_000_000);
    window.note_acked(at(400), at(300), 1_200);
    assert_eq!(window.bytes, 2_000_000);
}
