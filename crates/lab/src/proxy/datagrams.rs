//! The proxy's side for UDP, which nodes use only with `quic = "always"`.
//!
//! It delays datagrams, drops those that meet a cut, and loses a few more so that nodes have
//! something to repair. It cannot tell lanes apart, so a stall of the log passes it by.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, mpsc};
use std::time::Instant;

use parking_lot::RwLock;
use rand::prelude::*;
use socket2::SockRef;

use super::rules::Origin;
use super::{ProxyConfig, Rules};

const LOST_ONE_IN: u32 = 500;
const BUFFER_BYTES: usize = 4 << 20;
const LARGEST_BYTES: usize = 2 << 10;
const INWARD: usize = 0;
const OUTWARD: usize = 1;

#[derive(Clone)]
pub(super) struct Relay {
    config: Arc<ProxyConfig>,
    pub rules: Arc<RwLock<Rules>>,
    front: Arc<UdpSocket>,
}

fn bind(address: SocketAddr) -> io::Result<Arc<UdpSocket>> {
    let socket = UdpSocket::bind(address)?;
    SockRef::from(&socket).set_recv_buffer_size(BUFFER_BYTES)?;
    Ok(Arc::new(socket))
}

impl Relay {
    pub fn start(config: Arc<ProxyConfig>, address: SocketAddr) -> io::Result<Relay> {
        let relay = Relay { config, rules: Arc::default(), front: bind(address)? };
        let running = relay.clone();
        std::thread::spawn(move || running.run().expect("a proxy can open sockets"));
        Ok(relay)
    }

    fn run(&self) -> io::Result<()> {
        let (mut dialers, mut buffer) = (HashMap::new(), [0; LARGEST_BYTES]);
        loop {
            let (bytes, dialer) = self.front.recv_from(&mut buffer)?;
            let datagram = &buffer[..bytes];
            let pass_in = match (dialers.entry(dialer), datagram) {
                (Entry::Occupied(pass), _) => pass.into_mut(),
                // QUIC's first packet, with an id of 16 bytes that begins with the region.
                (Entry::Vacant(place), &[0x80..=0xff, _, _, _, _, 16, region, ..])
                    if usize::from(region) < self.config.topology.regions.len() =>
                {
                    place.insert(self.admit(dialer, region.into())?)
                }
                _ => continue,
            };
            pass_in(datagram);
        }
    }

    /// Returns what takes the dialer's datagrams.
    fn admit(&self, dialer: SocketAddr, region: usize) -> io::Result<impl FnMut(&[u8]) + use<>> {
        let back = bind((self.config.target.ip(), 0).into())?;
        let mut pass_out = self.line(self.front.clone(), dialer, region, OUTWARD);
        let pass_in = self.line(back.clone(), self.config.target, region, INWARD);
        std::thread::spawn(move || {
            let mut buffer = [0; LARGEST_BYTES];
            while let Ok(bytes) = back.recv(&mut buffer) {
                pass_out(&buffer[..bytes]);
            }
        });
        Ok(pass_in)
    }

    fn line(
        &self,
        socket: Arc<UdpSocket>,
        to: SocketAddr,
        region: usize,
        direction: usize,
    ) -> impl FnMut(&[u8]) + use<> {
        let (send, waiting) = mpsc::channel::<(Instant, Vec<u8>)>();
        let (own, rules) = (self.config.region, self.rules.clone());
        let delay = self.config.topology.one_way(region, own);
        std::thread::spawn(move || {
            for (due, datagram) in waiting {
                let added = rules.read().inward_delay * u32::from(direction == INWARD);
                std::thread::sleep(due + added - Instant::now());
                let rules = rules.read();
                if !rules.holds(Origin { region: Some(region), lane: 0 }, own)[direction] {
                    _ = socket.send_to(&datagram, to);
                }
            }
        });
        let mut rng = SmallRng::seed_from_u64(region as u64);
        move |datagram| {
            if !rng.random_ratio(1, LOST_ONE_IN) {
                _ = send.send((Instant::now() + delay, datagram.to_vec()));
            }
        }
    }
}
