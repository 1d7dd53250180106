//! The task that finds the nodes, and keeps the [`View`] current.
//!
//! A *probe* asks a node about itself, on a link of its own. Probes find the nodes, show when one
//! is back, and tell a node that has frozen or is cut off from one whose shard is slow.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use onetrip_resp::Value;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use crate::cluster::{Config, OTHER_CLUSTER, Shared};
use crate::link::{Address, DIAL_TIMEOUT, Info, Link};
use crate::profile::Profile;
use crate::request::SLOTS;
use crate::view::{self, Health, Problem, View};

const TICK: Duration = Duration::from_millis(100);
/// The pause between two probes of a node that is needed, and of any other.
const EAGER_PROBES: Duration = Duration::from_millis(200);
const LAZY_PROBES: Duration = Duration::from_secs(10);
/// How often one node is asked who holds the slots.
const REFRESH_EVERY: Duration = Duration::from_secs(2);
/// A node whose answer is so much later than usual is impaired until it comes.
const LATE_ANSWER: Duration = Duration::from_secs(1);
/// So is one that has heard from no majority for so long. It would serve for 5 s, in vain.
const CUT_OFF_AFTER: Duration = Duration::from_secs(2);
/// How long a seed may take to find its cluster, before the view counts as settled without it.
const STARTING_TIMEOUT: Duration = Duration::from_secs(3);

pub enum Hint {
    /// A repeater waits for this node, or has lost a link to it.
    Look(Address),
    /// This login has just worked.
    Login(Profile),
}

pub struct Watcher {
    config: Config,
    shared: Arc<Shared>,
    publisher: watch::Sender<Arc<View>>,
    view: View,
    login: Arc<Profile>,
    /// The nodes refuse that, so another may be borrowed.
    needs_login: bool,
    /// Its name, and the place of the seed that has told it.
    region: Option<(String, usize)>,
    nodes: BTreeMap<Address, Node>,
    /// The addresses in our region, each with the last slot of a run that it holds, in order.
    slots: Vec<(usize, Address)>,
    probes: JoinSet<(Address, io::Result<Finding>)>,
    began: Instant,
    refresh_at: Instant,
}

#[derive(Default)]
struct Node {
    health: Health,
    /// Unknown until it has told of our cluster, or another node has listed it in our region.
    region: Option<String>,
    round_trip: Duration,
    link: Option<Link>,
    probing_since: Option<Instant>,
    probed_at: Option<Instant>,
    /// It has given its answer, or has failed in a way that no wait would mend.
    has_had_its_say: bool,
}

struct Finding {
    link: Link,
    round_trip: Duration,
    slots: Option<Value>,
    commands: Option<Value>,
}

/// A new link also asks for the commands, since its node may have been upgraded.
async fn probe(
    (shared, address, login): (&Shared, &str, Arc<Profile>),
    link: Option<Link>,
    wants_slots: bool,
) -> io::Result<Finding> {
    let ask = async |mut link: Link, is_new: bool| {
        let (began, mut slots, mut commands) = (Instant::now(), None, None);
        if link.info.is_some() {
            link.info = link.call(&["INFO", "onetrip"]).await?.bytes().and_then(Info::read);
        }
        let round_trip = began.elapsed();
        if link.info.is_some() && (wants_slots || is_new) {
            slots = Some(link.call(&["CLUSTER", "SLOTS"]).await?);
        }
        if link.info.is_some() && is_new {
            commands = Some(link.call(&["COMMAND"]).await?);
        }
        io::Result::Ok(Finding { link, round_trip, slots, commands })
    };
    if let Some(link) = link.filter(|link| link.info.is_some() && link.profile == login)
        && let Ok(finding) = timeout(DIAL_TIMEOUT, ask(link, false)).await?
    {
        return Ok(finding);
    }
    timeout(DIAL_TIMEOUT, ask(shared.dial(address, login).await?, true)).await?
}

fn read_slots(reply: &Value) -> Option<Vec<(usize, Address)>> {
    let run = |row: &Value| {
        let [_, last, node, ..] = row.items()? else { return None };
        let [host, port, ..] = node.items()? else { return None };
        let (host, port) = (str::from_utf8(host.bytes()?).ok()?, port.int()?.try_into().ok()?);
        Some((last.int()?.try_into().ok()?, onetrip_resp::address(host, port).into()))
    };
    reply.items()?.iter().map(run).collect()
}

impl Watcher {
    pub fn new(
        config: Config,
        shared: Arc<Shared>,
        publisher: watch::Sender<Arc<View>>,
    ) -> Watcher {
        Watcher {
            nodes: config.seeds.iter().map(|seed| (seed[..].into(), Node::default())).collect(),
            login: Arc::new(config.login.clone()),
            config,
            shared,
            publisher,
            view: View::default(),
            needs_login: false,
            region: None,
            slots: Vec::new(),
            probes: JoinSet::new(),
            began: Instant::now(),
            refresh_at: Instant::now(),
        }
    }

    pub async fn run(mut self, mut hints: mpsc::UnboundedReceiver<Hint>) {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                // An answer that has come counts before a silence, in case this process was paused.
                biased;
                Some(Ok((address, found))) = self.probes.join_next() => {
                    self.handle_probed(&address, found);
                    self.start_due_probes();
                    self.publish();
                }
                _ = ticks.tick() => self.tick(),
                hint = hints.recv() => match hint {
                    Some(Hint::Look(address)) => self.probe(&address, EAGER_PROBES, false),
                    Some(Hint::Login(login)) => self.borrow_login(login),
                    None => return,
                },
            }
        }
    }

    fn borrow_login(&mut self, login: Profile) {
        if self.needs_login && *self.login != login {
            (self.login, self.needs_login) = (Arc::new(login), false);
            for address in Vec::from_iter(self.nodes.keys().cloned()) {
                self.probe(&address, Duration::ZERO, true);
            }
        }
    }

    fn is_near(&self, node: &Node) -> bool {
        self.region.as_ref().is_none_or(|(ours, _)| node.region.as_ref() == Some(ours))
    }

    fn tick(&mut self) {
        let (now, mut has_changed) = (Instant::now(), !self.view.is_settled);
        for (address, node) in self.nodes.iter_mut().filter(|it| it.1.health == Health::Well) {
            if node.probing_since.is_some_and(|at| now > at + LATE_ANSWER + 4 * node.round_trip) {
                tracing::warn!(%address, "a node is slow to answer");
                (node.health, has_changed) = (Health::Impaired, true);
            }
        }
        let is_gone = |it: &Address| self.nodes.get(it).is_none_or(|it| it.health == Health::Down);
        self.shared.close_idle(now, is_gone);
        self.start_due_probes();
        if has_changed {
            self.publish();
        }
    }

    fn start_due_probes(&mut self) {
        let now = Instant::now();
        if self.refresh_at <= now {
            let well = self.nodes.iter().filter(|(_, node)| node.health == Health::Well);
            let source = well.min_by_key(|(_, node)| (!self.is_near(node), node.probed_at));
            if let Some(address) = source.map(|(address, _)| address.clone()) {
                self.probe(&address, Duration::ZERO, true);
            }
            // A node that has just started has yet to hear of the other regions.
            let is_alone =
                self.view.regions.len() > 1 && self.nodes.values().all(|it| self.is_near(it));
            self.refresh_at = now + if is_alone { EAGER_PROBES } else { REFRESH_EVERY };
        }
        let is_stranded =
            !self.nodes.values().any(|it| it.health == Health::Well && self.is_near(it));
        let pause = |node: &Node| match node.health {
            Health::Well => LAZY_PROBES,
            // Its refusals would fill the nodes' logs.
            Health::Impaired if self.needs_login => LAZY_PROBES,
            _ if is_stranded || self.is_near(node) => EAGER_PROBES,
            _ => REFRESH_EVERY,
        };
        let pauses = self.nodes.iter().map(|(address, node)| (address.clone(), pause(node)));
        for (address, pause) in Vec::from_iter(pauses) {
            self.probe(&address, pause, false);
        }
    }

    fn probe(&mut self, address: &Address, pause: Duration, wants_slots: bool) {
        let (Some(node), now) = (self.nodes.get_mut(address), Instant::now()) else { return };
        if node.probing_since.is_some() || node.probed_at.is_some_and(|at| now < at + pause) {
            return;
        }
        node.probing_since = Some(now);
        let (shared, address, login) = (self.shared.clone(), address.clone(), self.login.clone());
        let link = node.link.take();
        self.probes.spawn(async move {
            let found = probe((&shared, &address, login), link, wants_slots).await;
            (address, found)
        });
    }

    fn handle_probed(&mut self, address: &Address, found: io::Result<Finding>) {
        let Some(node) = self.nodes.get_mut(address) else { return };
        let before = node.health;
        (node.probing_since, node.probed_at) = (None, Some(Instant::now()));
        if found.as_ref().is_ok_and(|it| it.link.profile != self.login) {
            return self.probe(address, Duration::ZERO, true);
        }
        let learned = found.and_then(|finding| self.learn(address, finding));
        let Some(node) = self.nodes.get_mut(address) else { return };
        let kind = learned.as_ref().err().map(io::Error::kind);
        node.has_had_its_say |= kind != Some(ErrorKind::ResourceBusy);
        let error = match learned {
            Ok(()) if node.health == before => return,
            Ok(()) if node.health == Health::Well => {
                return tracing::info!(%address, "a node is well");
            }
            Ok(()) => return tracing::warn!(%address, "a node is cut off from the other regions"),
            Err(error) => error,
        };
        let is_foreign = error.to_string() == OTHER_CLUSTER;
        node.health = match error.kind() {
            // It may be a mistake among the seeds, whose refusals say nothing.
            ErrorKind::PermissionDenied if is_foreign && node.region.is_none() => Health::Down,
            ErrorKind::PermissionDenied => Health::Impaired,
            ErrorKind::ResourceBusy => before.max(Health::Impaired),
            _ => Health::Down,
        };
        self.needs_login |= error.kind() == ErrorKind::PermissionDenied && !is_foreign;
        if node.health > before {
            tracing::warn!(%address, %error, "a node cannot be used");
        }
        let (address, kind, text) = (address.clone(), error.kind(), error.to_string());
        self.view.problem = Some(Problem { address, kind, text });
    }

    fn learn(&mut self, address: &Address, finding: Finding) -> io::Result<()> {
        let denied = |why| io::Error::new(ErrorKind::PermissionDenied, why);
        let info = finding.link.info.clone().ok_or_else(|| denied("NOAUTH it needs a login"))?;
        let seed = self.config.seeds.iter().position(|seed| *seed == **address);
        if self.view.cluster.is_some_and(|cluster| cluster != info.cluster) {
            let is_gone =
                !self.nodes.iter().any(|it| it.0 != address && it.1.health == Health::Well);
            if !(self.config.follows_seeds && seed.is_some() && is_gone) {
                return Err(denied(OTHER_CLUSTER));
            }
            tracing::warn!(%address, "the nodes have formed another cluster, which is used from now on");
            self.region = None;
            self.shared.close_idle(Instant::now(), |_| true);
        }
        self.learn_region(address, &info, seed);
        let region = Some(info.region.clone());
        let is_near = self.region.as_ref().is_none_or(|(ours, _)| *ours == info.region);
        if let Some(slots) = finding.slots.as_ref().filter(|_| is_near).and_then(read_slots) {
            self.nodes.retain(|address, node| {
                let has = |addresses: &[String]| addresses.iter().any(|it| **it == **address);
                let is_listed = slots.iter().any(|(_, it)| it == address) || has(&info.elsewhere);
                let is_alive = node.health != Health::Down || node.probing_since.is_some();
                is_listed || is_alive || has(&self.config.seeds)
            });
            slots
                .iter()
                .for_each(|it| self.nodes.entry(it.1.clone()).or_default().region = region.clone());
            self.slots = slots;
        }
        if is_near || !self.nodes.values().any(|it| it.health == Health::Well && self.is_near(it)) {
            info.elsewhere.iter().for_each(|it| _ = self.nodes.entry(it[..].into()).or_default());
        }
        let view = &mut self.view;
        finding.commands.inspect(|commands| Arc::make_mut(&mut view.table).learn(commands));
        (view.cluster, view.shards, view.regions) = (Some(info.cluster), info.shards, info.regions);
        view.once_ttl = info.once_ttl;
        view.request_timeout = view.request_timeout.max(info.request_timeout);
        let node = self.nodes.entry(address.clone()).or_default();
        node.health =
            if info.silence < Some(CUT_OFF_AFTER) { Health::Well } else { Health::Impaired };
        (node.region, node.link, self.needs_login) = (region, Some(finding.link), false);
        if node.round_trip.is_zero() || finding.round_trip < node.round_trip {
            node.round_trip = finding.round_trip;
        }
        Ok(())
    }

    fn learn_region(&mut self, address: &Address, info: &Info, seed: Option<usize>) {
        let told = match &self.config.region {
            Some(name) => Some((name.clone(), 0)),
            None => seed.map(|place| (info.region.clone(), place)),
        };
        if told.as_ref().is_some_and(|told| self.region.as_ref().is_none_or(|ours| told.1 < ours.1))
        {
            self.region = told;
        }
        let Some((ours, _)) = self.region.as_mut().filter(|it| !info.regions.contains(&it.0))
        else {
            return;
        };
        if self.nodes.get(address).is_some_and(|node| node.region.as_ref() == Some(ours)) {
            let old_name = Some(std::mem::replace(ours, info.region.clone()));
            let renamed = self.nodes.values_mut().filter(|node| node.region == old_name);
            renamed.for_each(|node| node.region = Some(info.region.clone()));
        }
    }

    fn publish(&mut self) {
        let mut nodes = Vec::from_iter(&self.nodes);
        nodes.sort_by_key(|(_, node)| (!self.is_near(node)).then_some(node.round_trip));
        let shown = |(address, node): (&Address, &Node)| view::Node {
            address: address.clone(),
            health: node.health,
            is_near: self.is_near(node),
        };
        let nodes = Vec::from_iter(nodes.into_iter().map(shown));
        let shards = usize::from(self.view.shards);
        let holder = |shard: usize| {
            let slot = (shard * SLOTS).div_ceil(shards);
            let (_, address) = self.slots.get(self.slots.partition_point(|it| it.0 < slot))?;
            nodes.iter().position(|node| node.address == *address)
        };
        self.view.holders = (0..shards).map(holder).collect();
        self.view.nodes = nodes;
        // An earlier seed may yet name another region.
        let seeds =
            self.config.seeds.iter().take(self.region.as_ref().map_or(usize::MAX, |it| it.1));
        let is_patient = self.began.elapsed() < STARTING_TIMEOUT;
        let is_awaited =
            |node: &Node| !node.has_had_its_say && (is_patient || node.probed_at.is_none());
        self.view.is_settled |= !seeds.filter_map(|it| self.nodes.get(&it[..])).any(is_awaited);
        self.publisher.send_replace(Arc::new(self.view.clone()));
    }
}
