//! Traffic that brings players and regions together: writes from abroad, lobbies, second devices
//! and trades.
//!
//! It goes through the players' own groups, so their ledgers check it with everything else. Whoever
//! writes from abroad, the request is sent by the player's generator, to a gateway of the other
//! region.

use std::time::{Duration, Instant};

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;

use super::group::PlayerGroup;
use super::plan::{Plan, Population};
use super::recorder::{Extras, Partner};
use super::tally::Series;
use super::workload::{PlayerOp, region_shares};

/// One player in this many is ever written from abroad by `--abroad`.
const ABROAD_EVERY: u32 = 10;
const LOBBY_SIZES: std::ops::RangeInclusive<u32> = 2..=100;
/// The chance that a lobby's player is from the host's region, rather than from anywhere.
const LOBBY_LOCALS: f64 = 0.6;
/// The share of trades that go to a popular seller, and how many of those each group has.
const POPULAR_SHARE: f64 = 0.1;
const POPULAR_SELLERS: usize = 20;
/// The most events that one pass sends.
const BURST: usize = 64;

#[derive(Clone, Copy)]
enum Event {
    Abroad,
    Lobby,
    SecondDevice,
    Trade,
    PairRead,
}

/// A group's position in its thread, and a player's in that group.
type Who = (usize, usize);

/// One thread's share of these events, as a Poisson process.
pub(super) struct Uneven {
    events: WeightedIndex<f64>,
    per_second: f64,
    next_due: Instant,
    end: Instant,
    /// Draws a region, or one of this thread's groups, by its share of the players.
    regions: WeightedIndex<f64>,
    groups: WeightedIndex<f64>,
    region_count: usize,
    trades: u64,
    last_trade: Option<[Who; 2]>,
    rng: SmallRng,
}

const EVENTS: [Event; 5] =
    [Event::Abroad, Event::Lobby, Event::SecondDevice, Event::Trade, Event::PairRead];

impl Uneven {
    /// None if the load has no such traffic.
    pub fn new(
        plan: &Plan,
        populations: &[Population],
        start: Instant,
        end: Instant,
    ) -> Option<Uneven> {
        let shares = &plan.load.uneven;
        let lobby_size = f64::from(LOBBY_SIZES.start() + LOBBY_SIZES.end()) / 2.0;
        // A lobby has players in all regions, so each region's generator pays its part of each.
        let regions = region_shares(&plan.cluster.topology);
        let driven: f64 = populations.iter().map(|population| regions[population.region]).sum();
        // A second device's event is two writes: its own, and the player's.
        let weights = [
            shares.abroad,
            shares.lobbies / lobby_size / driven,
            shares.second_devices / 2.0,
            shares.trades,
            shares.pair_reads,
        ];
        let rate = f64::from(plan.load.rate)
            * populations.iter().map(|population| population.share).sum::<f64>();
        let positive = "every region has players";
        Some(Uneven {
            events: WeightedIndex::new(weights).ok()?,
            per_second: rate * weights.iter().sum::<f64>(),
            next_due: start,
            end,
            regions: WeightedIndex::new(regions).expect(positive),
            groups: WeightedIndex::new(populations.iter().map(|population| population.share))
                .expect(positive),
            region_count: plan.gateways.len(),
            trades: 0,
            last_trade: None,
            rng: plan.rng("uneven", &populations[0]),
        })
    }

    pub fn next_due(&self) -> Option<Instant> {
        Some(self.next_due).filter(|&due| due < self.end)
    }

    pub fn send_due(&mut self, groups: &mut [PlayerGroup], now: Instant) {
        for _ in 0..BURST {
            let Some(due) = self.next_due().filter(|&due| due < now) else { break };
            self.next_due +=
                Duration::from_secs_f64(-(1.0 - self.rng.random::<f64>()).ln() / self.per_second);
            match EVENTS[self.rng.sample(&self.events)] {
                Event::Abroad => self.write_from_abroad(groups, due, now),
                Event::Lobby => self.pay_lobby(groups, due, now),
                Event::SecondDevice => self.race_session(groups, due, now),
                Event::Trade => self.trade(groups, due, now),
                Event::PairRead => self.read_pair(groups, due, now),
            }
        }
    }

    /// Any player, by activity.
    fn draw_player(&mut self, groups: &mut [PlayerGroup]) -> Who {
        let group = self.rng.sample(&self.groups);
        (group, groups[group].draw_player())
    }

    fn draw_seller(&mut self, groups: &mut [PlayerGroup], buyer: Who) -> Who {
        loop {
            let (group, mut player) = self.draw_player(groups);
            if self.rng.random_bool(POPULAR_SHARE) {
                // Uniform in the logarithm of the rank, which is close to Zipf's law.
                player = groups[group]
                    .ranked((POPULAR_SELLERS as f64 + 1.0).powf(self.rng.random()) as usize - 1);
            }
            if (group, player) != buyer {
                return (group, player);
            }
        }
    }

    fn credit(&mut self) -> PlayerOp {
        PlayerOp::Credit { amount: self.rng.random_range(1..=100) }
    }

    fn write_from_abroad(&mut self, groups: &mut [PlayerGroup], due: Instant, now: Instant) {
        let (group, player) = self.draw_player(groups);
        let (group, player) = (&mut groups[group], player - player % ABROAD_EVERY as usize);
        let others = self.rng.random_range(1..self.region_count.max(2));
        let from = Some((group.region() + others) % self.region_count);
        // Rounding down may land on a visitor who has yet to arrive, and whom nobody has met.
        let player = if group.is_resident(player) { player } else { 0 };
        group.act(
            player,
            self.credit(),
            Series::WritesFromAbroad,
            Extras { from, partner: None },
            due,
            now,
        );
    }

    fn pay_lobby(&mut self, groups: &mut [PlayerGroup], due: Instant, now: Instant) {
        let host = self.rng.sample(&self.regions);
        for _ in 0..self.rng.random_range(LOBBY_SIZES) {
            let is_local = self.rng.random_bool(LOBBY_LOCALS);
            let region = if is_local { host } else { self.rng.sample(&self.regions) };
            let Some(group) = groups.iter_mut().find(|group| group.region() == region) else {
                continue;
            };
            let series = if group.region() == host {
                Series::LocalRewards
            } else {
                Series::RewardsFromAbroad
            };
            let player = group.draw_player();
            group.act(
                player,
                self.credit(),
                series,
                Extras { from: Some(host), partner: None },
                due,
                now,
            );
        }
    }

    /// The player saves its session just as another device, anywhere, takes it over or is turned
    /// away.
    fn race_session(&mut self, groups: &mut [PlayerGroup], due: Instant, now: Instant) {
        let (group, player) = self.draw_player(groups);
        let (group, from) = (&mut groups[group], Some(self.rng.sample(&self.regions)));
        let own = PlayerOp::SetSession { version: group.next_version(player), expires: true };
        group.act(player, own, Series::RacedWrites, Extras::default(), due, now);
        let other = match self.rng.random() {
            true => PlayerOp::SetSession { version: group.next_version(player), expires: true },
            false => PlayerOp::TryLogin,
        };
        group.act(player, other, Series::SecondDevices, Extras { from, partner: None }, due, now);
    }

    fn trade(&mut self, groups: &mut [PlayerGroup], due: Instant, now: Instant) {
        let buyer = self.draw_player(groups);
        let pair = [buyer, self.draw_seller(groups, buyer)];
        (self.trades, self.last_trade) = (self.trades + 1, Some(pair));
        let (price, version) =
            (self.rng.random_range(1..=100), groups[buyer.0].next_version(buyer.1));
        let ops = [PlayerOp::Purchase { version, price }, PlayerOp::Credit { amount: price }];
        begin_pair(groups, pair, ops, Some(self.trades), due, now);
    }

    /// Some look at a pair that is trading just then, which is where a torn read would show.
    fn read_pair(&mut self, groups: &mut [PlayerGroup], due: Instant, now: Instant) {
        let pair = self.last_trade.take_if(|_| self.rng.random_bool(0.25)).unwrap_or_else(|| {
            let reader = self.draw_player(groups);
            [reader, self.draw_seller(groups, reader)]
        });
        begin_pair(groups, pair, [PlayerOp::GetWallet; 2], None, due, now);
    }
}

/// One request on two players, sent from the region of the first.
fn begin_pair(
    groups: &mut [PlayerGroup],
    [first, (group, player)]: [Who; 2],
    ops: [PlayerOp; 2],
    trade: Option<u64>,
    due: Instant,
    now: Instant,
) {
    let recorder = &mut groups[group].recorder;
    let sent = recorder.ledger.begin(player, ops[1], None, trade);
    let partner = Some(Partner { group, player, id: recorder.population.id(player), sent, trade });
    let series = if trade.is_some() { Series::Trades } else { Series::PairReads };
    groups[first.0].act(first.1, ops[0], series, Extras { from: None, partner }, due, now);
}

/// Tells each partner's ledger what became of the requests that named it.
pub(super) fn inform_partners(groups: &mut [PlayerGroup]) {
    for index in 0..groups.len() {
        for news in std::mem::take(&mut groups[index].recorder.for_partners) {
            groups[news.partner.group].recorder.hear(news);
        }
    }
}
