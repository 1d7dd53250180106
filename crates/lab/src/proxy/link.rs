//! One proxied connection: the dialer's socket, the target's, and a pipe each way.

use std::time::Instant;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use super::pipe::Pipe;
use super::rules::{Origin, PREAMBLE_BYTES};
use super::{LinkStats, ProxyConfig, Rules, socket};

/// What all the links of one thread share.
pub(super) struct Shared {
    pub config: std::sync::Arc<ProxyConfig>,
    pub registry: Registry,
    pub rules: Rules,
    pub stats: LinkStats,
    pub scratch: Vec<u8>,
}

pub(super) struct Link {
    /// The dialer's socket has the token `2 * id`, and the target's `2 * id + 1`.
    id: usize,
    dialer: TcpStream,
    /// Dialed only when the first byte is due there, so that a cut also hides new connections.
    target: Option<TcpStream>,
    /// Nothing is delivered until this is known.
    origin: Option<Origin>,
    to_target: Pipe,
    to_dialer: Pipe,
}

fn register(stream: &mut TcpStream, token: usize, registry: &Registry) -> std::io::Result<()> {
    socket::prepare(stream);
    registry.register(stream, Token(token), Interest::READABLE | Interest::WRITABLE)
}

impl Link {
    pub fn new(
        id: usize,
        dialer: std::net::TcpStream,
        origin: Option<Origin>,
        shared: &Shared,
    ) -> std::io::Result<Link> {
        dialer.set_nonblocking(true)?;
        let mut dialer = TcpStream::from_std(dialer);
        register(&mut dialer, 2 * id, &shared.registry)?;
        let mut link = Link {
            id,
            dialer,
            target: None,
            origin,
            to_target: Pipe::new(),
            to_dialer: Pipe::new(),
        };
        link.apply_rules(shared);
        Ok(link)
    }

    pub fn id_of(event: &Event) -> usize {
        event.token().0 / 2
    }

    pub fn handle_event(&mut self, event: &Event) {
        let (inbound, outbound) = match event.token().0 % 2 {
            0 => (&mut self.to_target, &mut self.to_dialer),
            _ => (&mut self.to_dialer, &mut self.to_target),
        };
        let hung_up = event.is_read_closed() || event.is_error();
        if event.is_readable() || hung_up {
            inbound.source_ready(hung_up);
        }
        if event.is_writable() || event.is_error() {
            outbound.sink_ready();
        }
    }

    pub fn apply_rules(&mut self, shared: &Shared) {
        let Some(origin) = self.origin else { return };
        let ProxyConfig { region, topology, .. } = &*shared.config;
        let holds = shared.rules.holds(origin, *region);
        for (pipe, held) in [&mut self.to_target, &mut self.to_dialer].into_iter().zip(holds) {
            pipe.delay =
                origin.region.map(|dialer| topology.one_way(dialer, *region)).unwrap_or_default();
            pipe.hold(held);
        }
        self.to_target.delay += shared.rules.inward_delay;
    }

    /// Moves what can be moved. False once the link is over.
    pub fn step(&mut self, shared: &mut Shared) -> bool {
        self.to_target.fill(&self.dialer, &mut shared.scratch);
        if self.origin.is_none() {
            let start: Vec<u8> = self.to_target.bytes().take(PREAMBLE_BYTES).collect();
            self.origin = Origin::from_preamble(&start, shared.config.topology.regions.len());
            if self.origin.is_none() {
                return self.to_target.wants_to_read() || !self.to_target.source_hung_up();
            }
            self.apply_rules(shared);
        }
        if self.target.is_none() {
            // The dialer gave up on a connection that never got through. Keeping such connections
            // until the cut heals would let a retrying dialer use up our descriptors.
            if self.to_target.is_held() && self.to_target.source_hung_up() {
                return false;
            }
            if self.to_target.due().is_some_and(|due| due <= Instant::now()) {
                self.dial(shared);
            }
        }
        if let Some(target) = &self.target {
            self.to_target.drain(target, &mut shared.stats);
            self.to_dialer.fill(target, &mut shared.scratch);
        }
        self.to_dialer.drain(&self.dialer, &mut shared.stats);
        !(self.to_target.is_finished() && self.to_dialer.is_finished())
    }

    fn dial(&mut self, shared: &Shared) {
        let dialed = TcpStream::connect(shared.config.target).and_then(|mut target| {
            register(&mut target, 2 * self.id + 1, &shared.registry).map(|()| target)
        });
        self.target = dialed.ok();
        if self.target.is_none() {
            self.to_target.lose_sink();
            self.to_dialer.end_source();
        }
    }

    /// When `step` has work to do even if no socket becomes ready.
    pub fn next_step(&self, now: Instant) -> Option<Instant> {
        if self.to_target.wants_to_read()
            || (self.target.is_some() && self.to_dialer.wants_to_read())
        {
            return Some(now);
        }
        self.origin?;
        let forward =
            if self.target.is_some() { self.to_target.next_write() } else { self.to_target.due() };
        forward.into_iter().chain(self.to_dialer.next_write()).min()
    }
}
