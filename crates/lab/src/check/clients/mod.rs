//! The clients: teams of threads that play on small groups of keys and record everything.
//!
//! Deciding linearizability takes time exponential in how many requests are open at once, and a
//! write in doubt is open for ever. So a team is small, moves on to fresh keys after
//! `GROUP_REQUESTS`, and leaves at most `GROUP_DOUBTS` writes in doubt in a group; beyond that it
//! writes under ONCE.

mod background;
mod caller;
mod roles;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::thread;

use parking_lot::Mutex;
use rand::prelude::*;

use self::caller::Caller;
use self::roles::Team;
use super::history::{Clock, Group, Request, Time};
use super::op::Keys;
use crate::cluster::Node;

const GROUP_REQUESTS: usize = 150;
const GROUP_DOUBTS: usize = 4;

/// What the clients know of the cluster and of the round.
pub struct World {
    pub clock: Clock,
    /// Held during a change of functions. A stall of the log that began then would keep every shard
    /// locked, and so could not show the fast path.
    pub locks_shards: Mutex<()>,
    /// Keys with no tag are promised their order. A cluster of 0.5.0 makes no such promise.
    pub orders_untagged: bool,
    /// The address of each region's proxy, if there are any.
    pub proxies: BTreeMap<String, String>,
    request_timeout: Time,
    regions: Vec<String>,
    gateways: Mutex<Vec<Node>>,
    over: AtomicBool,
    abandoned: AtomicBool,
}

impl World {
    pub fn new(
        clock: Clock,
        request_timeout: Time,
        regions: Vec<String>,
        gateways: Vec<Node>,
    ) -> World {
        World {
            clock,
            locks_shards: Mutex::default(),
            orders_untagged: true,
            proxies: BTreeMap::new(),
            request_timeout,
            regions,
            gateways: gateways.into(),
            over: false.into(),
            abandoned: false.into(),
        }
    }

    pub fn request_timeout(&self) -> std::time::Duration {
        std::time::Duration::from_micros(self.request_timeout)
    }

    pub fn set_gateways(&self, gateways: Vec<Node>) {
        *self.gateways.lock() = gateways;
    }

    /// Clients finish what they began, and read everything one last time.
    pub fn end(&self) {
        self.over.store(true, Relaxed);
    }

    /// Clients stop waiting for answers.
    pub fn abandon(&self) {
        self.end();
        self.abandoned.store(true, Relaxed);
    }

    pub fn is_over(&self) -> bool {
        self.over.load(Relaxed)
    }

    fn is_abandoned(&self) -> bool {
        self.abandoned.load(Relaxed)
    }

    pub fn shuffled_gateways(&self, rng: &mut StdRng) -> Vec<Node> {
        let mut gateways = self.gateways.lock().clone();
        gateways.shuffle(rng);
        gateways
    }

    fn any_region(&self, rng: &mut StdRng) -> String {
        self.regions.choose(rng).expect("a cluster has a region").clone()
    }

    fn any_gateway(&self, region: &str, rng: &mut StdRng) -> Node {
        let gateways = self.gateways.lock();
        gateways
            .iter()
            .filter(|node| node.region == region)
            .choose(rng)
            .expect("a region has a node")
            .clone()
    }
}

/// A group of keys while a team plays on it.
struct ActiveGroup {
    keys: Keys,
    number: usize,
    requests: Mutex<Vec<Request>>,
    /// Writes without a token that are in flight or in doubt.
    doubts: AtomicUsize,
    uniques: AtomicU64,
}

impl ActiveGroup {
    fn new(Group { keys, requests }: Group, number: usize) -> ActiveGroup {
        ActiveGroup { keys, number, requests: requests.into(), doubts: 0.into(), uniques: 0.into() }
    }

    /// A string that no other write of this group holds, not even as a part.
    fn unique(&self) -> String {
        format!("[{}]", self.uniques.fetch_add(1, Relaxed))
    }

    /// One of the last few that [`ActiveGroup::unique`] gave.
    fn lately_unique(&self, rng: &mut StdRng) -> String {
        format!("[{}]", self.uniques.load(Relaxed).saturating_sub(rng.random_range(1..12)))
    }

    /// Makes room for one write without a token, until it is recorded with a known fate.
    fn allow_doubt(&self) -> bool {
        self.doubts
            .fetch_update(Relaxed, Relaxed, |doubts| (doubts < GROUP_DOUBTS).then_some(doubts + 1))
            .is_ok()
    }

    fn record(&self, mut requests: Vec<Request>) {
        let settled = requests
            .iter()
            .filter(|it| !it.op.is_read() && it.token.is_none() && !it.is_in_doubt());
        self.doubts.fetch_sub(settled.count(), Relaxed);
        requests.retain(|request| !request.attempts.is_empty());
        self.requests.lock().extend(requests);
    }

    fn into_group(self) -> Group {
        let mut requests = self.requests.into_inner();
        requests.sort_by_key(|request| (request.sent(), request.pipeline));
        Group { keys: self.keys, requests }
    }
}

/// All the clients, between rounds.
pub struct Clients {
    teams: Vec<TeamState>,
    background_rate: u64,
    rng: StdRng,
}

impl Clients {
    pub fn new(teams: usize, background_rate: u64, mut rng: StdRng) -> Clients {
        use Team::*;
        let mix = [
            Solo, Rivals, Spectated, Traders, Solo, Neighbours, Solo, Guild, Spectated, Solo,
            Merchant, Solo,
        ];
        let team_state = |(number, (team, uses_proxies))| TeamState {
            name: format!("{}{team:?}{number}", if uses_proxies { "Proxied" } else { "" }),
            team,
            uses_proxies,
            groups: rng.random_range(0..100),
            earlier_group: None,
            rng: StdRng::from_rng(&mut rng),
        };
        let others = [
            Laggard,
            Postman,
            Couriers,
            Savers,
            Workers,
            Friends,
            Friends,
            PlainSavers,
            PlainTraders,
        ];
        let teams = mix.into_iter().cycle().take(teams).chain(others);
        let proxied = [Solo, Rivals, Merchant, Savers, Workers, Friends, PlainSavers, PlainTraders];
        let teams = teams.map(|team| (team, false)).chain(proxied.map(|team| (team, true)));
        let teams = teams.enumerate().map(team_state).collect();
        Clients { teams, background_rate, rng }
    }

    /// Plays until the world ends.
    pub fn play(&mut self, world: &World) -> Vec<Group> {
        thread::scope(|scope| {
            let rate = self.background_rate / world.regions.len() as u64;
            for region in world.regions.iter().filter(|_| rate > 0) {
                let rng = StdRng::from_rng(&mut self.rng);
                scope.spawn(move || background::write(world, region, rate, rng));
            }
            let playing: Vec<_> = self
                .teams
                .iter_mut()
                .filter(|team_state| world.orders_untagged || !team_state.has_no_tags())
                .filter(|team_state| !world.proxies.is_empty() || !team_state.uses_proxies)
                .map(|team_state| scope.spawn(|| team_state.play(world)))
                .collect();
            playing
                .into_iter()
                .flat_map(|team_state| team_state.join().expect("a client panicked"))
                .collect()
        })
    }
}

/// One team, over all rounds.
struct TeamState {
    name: String,
    team: Team,
    uses_proxies: bool,
    groups: usize,
    /// A group from an earlier round, read again after each later one: old data must survive too.
    earlier_group: Option<Group>,
    rng: StdRng,
}

impl TeamState {
    fn has_no_tags(&self) -> bool {
        matches!(self.team, Team::PlainSavers | Team::PlainTraders)
    }

    fn play(&mut self, world: &World) -> Vec<Group> {
        let first = self.rng.random_range(0..world.regions.len());
        let caller = |member| {
            let step = if self.team == Team::Neighbours { 0 } else { member };
            let region = world.regions[(first + step) % world.regions.len()].clone();
            Caller::new(world, region, self.uses_proxies, StdRng::from_rng(&mut self.rng))
        };
        let mut callers: Vec<Caller> = (0..self.team.members()).map(caller).collect();

        let mut active_groups = Vec::new();
        while !world.is_over() {
            active_groups.push(self.play_one_group(world, &mut callers));
        }

        let reader = &mut callers[0];
        for active in &active_groups {
            repeat_first_once(reader, active);
        }
        active_groups.extend(self.earlier_group.take().map(|group| ActiveGroup::new(group, 0)));
        for active in active_groups.iter().rev() {
            reader.insist(active, self.team.audit());
        }
        let groups: Vec<Group> = active_groups.into_iter().map(ActiveGroup::into_group).collect();
        self.earlier_group =
            if self.rng.random_bool(0.7) { groups.last() } else { groups.first() }.cloned();
        groups
    }

    fn play_one_group(&mut self, world: &World, callers: &mut [Caller]) -> ActiveGroup {
        self.groups += 1;
        let keys = Keys {
            group: format!("{}-{}", self.name, self.groups),
            spread: self.team.spans_shards(),
            plain: self.has_no_tags(),
        };
        let active = ActiveGroup::new(Group { keys, requests: Vec::new() }, self.groups);
        thread::scope(|scope| {
            for (member, caller) in callers.iter_mut().enumerate() {
                let (team, active) = (self.team, &active);
                scope.spawn(move || {
                    while !world.is_over() && active.requests.lock().len() < GROUP_REQUESTS {
                        team.take_turn(member, caller, active);
                    }
                });
            }
        });
        active
    }
}

/// A token must be remembered through all the faults that came after it.
fn repeat_first_once(reader: &mut Caller, active: &ActiveGroup) {
    let mut requests = active.requests.lock();
    reader
        .resend(active, requests.iter_mut().find(|it| it.token.is_some() && it.answer().is_some()));
}
