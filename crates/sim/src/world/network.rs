//! Links that delay, lose, repeat and reorder, and filters that cut or stall some of their traffic.

use std::fmt;

use onetrip_protocol::ids::{MAX_REGIONS, Region, ShardId};

use super::message::{Host, Kind, Message};
use crate::dice::Dice;
use crate::setup::Weather;

pub struct Packet {
    pub from: Host,
    pub to: Host,
    pub sent_us: u64,
    pub message: Message,
}

/// A set of hosts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Hosts(u32);

impl Hosts {
    pub const ALL: Hosts = Hosts(u32::MAX);

    pub fn others(self) -> Hosts {
        Hosts(!self.0)
    }

    pub fn contains(self, host: Host) -> bool {
        self.0 >> host.number() & 1 == 1
    }
}

impl fmt::Debug for Hosts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (listed, heading) =
            if self.0.count_ones() > 16 { (self.others(), "all but ") } else { (*self, "") };
        let hosts =
            (0..Host::MAX).flat_map(|number| [Host::Node(number as u16), Host::Gateway(number)]);
        let names: Vec<_> =
            hosts.filter(|&host| listed.contains(host)).map(|host| host.to_string()).collect();
        write!(f, "{heading}[{}]", names.join(" "))
    }
}

impl FromIterator<Host> for Hosts {
    fn from_iter<I: IntoIterator<Item = Host>>(hosts: I) -> Hosts {
        Hosts(hosts.into_iter().fold(0, |set, host| set | 1 << host.number()))
    }
}

/// Acts on messages as they are sent.
#[derive(Clone, Debug)]
pub struct Filter {
    /// Empty means all.
    pub kinds: Vec<Kind>,
    pub from: Hosts,
    pub to: Hosts,
    pub only_shard: Option<ShardId>,
    /// Messages are kept until the filter is lifted, as a stalled connection keeps them, or else
    /// lost.
    pub holds: bool,
}

impl Filter {
    pub fn losing(kinds: &[Kind], from: Hosts, to: Hosts) -> Filter {
        Filter { kinds: kinds.to_vec(), from, to, only_shard: None, holds: false }
    }
}

/// How much longer than usual one machine takes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Slowness {
    /// For a shard's thread to get to a message.
    pub cores_us: u64,
    pub sync_us: u64,
    /// For anything to reach it.
    pub link_us: u64,
}

impl Slowness {
    pub fn random(dice: &mut Dice) -> Slowness {
        let mut draw = || dice.pick(&[0, 0, 30_000, 100_000]);
        Slowness { cores_us: draw(), sync_us: draw(), link_us: draw() }
    }
}

pub type FilterId = usize;

pub struct Network {
    /// One way, by region.
    delay_us: [[u64; MAX_REGIONS]; MAX_REGIONS],
    /// By host number.
    regions: [Region; 2 * Host::MAX],
    /// By node.
    pub slowness: [Slowness; Host::MAX],
    /// Added for log entries alone, as on links that the log saturates.
    pub append_delay_us: u64,
    filters: Vec<(FilterId, Filter, Vec<Packet>)>,
    filters_added: FilterId,
    /// When the last message that was sent so far arrives.
    pub quiet_at_us: u64,
}

impl Network {
    pub fn new(rtt_ms: &[Vec<u64>]) -> Network {
        let mut delay_us = [[0; MAX_REGIONS]; MAX_REGIONS];
        for (from, row) in rtt_ms.iter().enumerate() {
            for (to, rtt_ms) in row.iter().enumerate() {
                delay_us[from][to] = (rtt_ms * 500).max(100);
            }
        }
        Network {
            delay_us,
            regions: [0; _],
            slowness: [Slowness::default(); _],
            append_delay_us: 0,
            filters: Vec::new(),
            filters_added: 0,
            quiet_at_us: 0,
        }
    }

    pub fn place(&mut self, host: Host, region: Region) {
        self.regions[host.number()] = region;
    }

    pub fn add_filter(&mut self, filter: Filter) -> FilterId {
        self.filters_added += 1;
        self.filters.push((self.filters_added, filter, Vec::new()));
        self.filters_added
    }

    /// Returns what those filters held, to be sent again.
    pub fn lift_filters(&mut self, which: impl Fn(FilterId, &Filter) -> bool) -> Vec<Packet> {
        let lifted = self.filters.extract_if(.., |(id, filter, _)| which(*id, filter));
        lifted.flat_map(|(_, _, held)| held).collect()
    }

    /// Hands the packet back unless a filter takes it.
    pub fn filter(&mut self, packet: Box<Packet>, kind: Kind) -> Option<Box<Packet>> {
        let kinds = [Some(kind), packet.message.second_kind()];
        let matching = self.filters.iter_mut().find(|(_, filter, _)| {
            filter.from.contains(packet.from)
                && filter.to.contains(packet.to)
                && filter.only_shard.is_none_or(|shard| packet.message.shard() == Some(shard))
                && (filter.kinds.is_empty()
                    || kinds.iter().flatten().any(|it| filter.kinds.contains(it)))
        });
        let Some((_, filter, held)) = matching else { return Some(packet) };
        held.extend(filter.holds.then_some(*packet));
        None
    }

    pub fn arrival_us(
        &mut self,
        packet: &Packet,
        now_us: u64,
        weather: &Weather,
        dice: &mut Dice,
    ) -> u64 {
        let region = |host: Host| usize::from(self.regions[host.number()]);
        let mut at_us = now_us + self.delay_us[region(packet.from)][region(packet.to)];
        if let Host::Node(node) = packet.to {
            let slowness = self.slowness[usize::from(node)];
            at_us += slowness.link_us + packet.message.shard().map_or(0, |_| slowness.cores_us);
        }
        if self.append_delay_us > 0 && packet.message.kind() == Kind::Append {
            at_us += self.append_delay_us;
        }
        if weather.jitter_us > 0 {
            at_us += dice.between(0..=weather.jitter_us);
        }
        if dice.chance(weather.late_chance) {
            at_us += dice.spread(1_000..=weather.late_us);
        }
        self.quiet_at_us = self.quiet_at_us.max(at_us);
        at_us
    }
}
