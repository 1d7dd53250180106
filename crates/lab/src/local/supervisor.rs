//! The owner of a lab's processes, which carries out faults.

use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;

use super::layout::{Layout, UpOptions};
use super::member::Member;
use super::{Fault, config};
use crate::cluster::{self, Cluster, NodeState};
use crate::login::{self, Login};
use crate::process::{self, wait_for};
use crate::proxy::{LinkStats, Rules};
use crate::resp::{Client, Value};

/// How long a node may take to start, freeze or end.
const PATIENCE: Duration = Duration::from_secs(60);
/// How long nodes get to end by themselves when the lab stops. Killing them loses nothing.
const GRACE: Duration = Duration::from_secs(1);
/// This file exists until the cluster has been created, so that a lab that is interrupted before
/// can resume.
const BOOTSTRAP_DUE: &str = "bootstrap-due";
/// The same until a new cluster has been given its regions with only gateways, and their nodes.
const GATEWAYS_DUE: &str = "gateways-due";
/// That of a control group's quota of cores, by default.
const RATION_PERIOD: Duration = Duration::from_millis(100);

pub(super) struct Supervisor {
    pub dir: PathBuf,
    server: PathBuf,
    settings: toml::Table,
    env: Vec<String>,
    /// Never held while waiting for a node, so that one slow fault does not delay another.
    state: Mutex<State>,
}

struct State {
    layout: Layout,
    members: Vec<Member>,
    rules: Rules,
    login: Login,
    /// The cluster file exists from when every shard first serves until the lab stops.
    published: bool,
    stopping: bool,
}

impl State {
    fn cluster(&self, dir: &Path) -> Cluster {
        let nodes = self.members.iter().map(|member| member.node.clone()).collect();
        Cluster {
            is_topology_assumed: false,
            nodes,
            topology: self.layout.topology.clone(),
            lab: Some(dir.into()),
            login: self.login.clone(),
        }
    }
}

impl Supervisor {
    /// Starts every proxy, then every server.
    pub fn launch(
        dir: PathBuf,
        layout: Layout,
        settings: toml::Table,
        options: &UpOptions,
        login: Login,
    ) -> Result<Supervisor> {
        let server = options.server.clone().map_or_else(|| process::binary("onetrip"), Ok)?;
        let env = options.env.clone();
        let members =
            (0..layout.regions.len()).map(|index| Member::new(&dir, &layout, index, &settings));
        let mut members = members.collect::<Result<Vec<_>>>()?;
        plan_bootstrap_if_nothing_is_left(&dir, &members)?;
        members.iter_mut().try_for_each(|member| member.start(&server, env.iter()))?;
        let state = State {
            layout,
            members,
            rules: Rules::default(),
            login,
            published: false,
            stopping: false,
        };
        login::note(&state.cluster(&dir))?;
        Ok(Supervisor { dir, server, settings, env, state: Mutex::new(state) })
    }

    pub fn cluster(&self) -> Cluster {
        self.state.lock().cluster(&self.dir)
    }

    /// Runs `change` on the state, with exits noticed before and the cluster file current after.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> Result<T>) -> Result<T> {
        let mut state = self.state.lock();
        let before = state.published.then(|| state.cluster(&self.dir));
        state.members.iter_mut().for_each(|member| _ = member.reap());
        let result = change(&mut state);
        let after = state.cluster(&self.dir);
        if state.published && before.as_ref() != Some(&after) {
            cluster::save_json(&self.dir.join(cluster::FILE_NAME), &after)?;
        }
        result
    }

    pub fn publish(&self) -> Result<()> {
        // A plan that outlived its bootstrap would be carried out again after a wipe.
        self.bootstrap_if_due();
        self.add_gateways_if_due();
        self.update(|state| {
            state.published = true;
            Ok(())
        })
    }

    /// Notices nodes that have ended. Fails if a proxy has, since that would be a fault nobody
    /// asked for.
    pub fn watch(&self) -> Result<()> {
        self.bootstrap_if_due();
        self.add_gateways_if_due();
        self.update(|state| {
            state.members.iter_mut().try_for_each(|member| {
                ensure!(
                    member.proxy.is_alive(),
                    "the delay proxy of {} has ended",
                    member.node.name
                );
                Ok(())
            })
        })
    }

    /// Does what `onetrip bootstrap` does, one request at a time.
    fn bootstrap_if_due(&self) {
        let due = self.dir.join(BOOTSTRAP_DUE);
        let ask = |options: &[&str]| {
            let mut client = Client::connect(&self.cluster().nodes[0].resp)?;
            client.set_timeout(Duration::from_secs(2))?;
            client.call(&[&["ONETRIP", "BOOTSTRAP"], options].concat())
        };
        let confirm = |reply: Value| match cluster::id_to_confirm(&reply.to_string()) {
            Some(id) => ask(&["CONFIRM", id]),
            None => Ok(reply),
        };
        if due.exists() && ask(&[]).and_then(confirm).is_ok_and(|reply| reply.is_ok()) {
            _ = fs::remove_file(due);
        }
    }

    /// Does what `onetrip region add` and `onetrip node add` do, both of which may be repeated.
    fn add_gateways_if_due(&self) {
        if !self.awaits_gateways() || self.dir.join(BOOTSTRAP_DUE).exists() {
            return;
        }
        let Cluster { topology, nodes, .. } = &self.cluster();
        let is_done = |words: &[&str]| {
            let ask = || {
                let mut client = Client::connect(&nodes[0].resp)?;
                client.set_timeout(Duration::from_secs(10))?;
                client.call(&[&["ONETRIP"], words].concat())
            };
            matches!(ask(), Ok(Value::Int(_)))
        };
        let is_gateways = |region: &&String| topology.gateways_only.contains(region);
        let mut gateways = nodes.iter().filter(|node| is_gateways(&&node.region));
        if topology.regions.iter().filter(is_gateways).all(|it| is_done(&["REGION", "ADD", it]))
            && gateways.all(|it| is_done(&["NODE", "ADD", &it.name, &it.region, &it.peer]))
        {
            _ = fs::remove_file(self.dir.join(GATEWAYS_DUE));
        }
    }

    pub fn awaits_gateways(&self) -> bool {
        self.dir.join(GATEWAYS_DUE).exists()
    }

    /// Why a node that ended by itself did so, if any has.
    pub fn first_exit(&self) -> Option<anyhow::Error> {
        let state = self.state.lock();
        let exited = state.members.iter().find(|member| member.node.state == NodeState::Exited)?;
        Some(exited.node.failure("did not start"))
    }

    pub fn link_stats(&self) -> Result<LinkStats> {
        let mut total = LinkStats::default();
        for member in &mut self.state.lock().members {
            total.add(&member.proxy.stats()?);
        }
        Ok(total)
    }

    pub fn apply(&self, fault: &Fault) -> Result<String> {
        let gone = |member: &Member| member.node.pid.is_none();
        let said = |verb: &str, names: &[String]| format!("{verb} {}", names.join(", "));
        match fault {
            Fault::Kill { nodes } => {
                self.signal(nodes, libc::SIGKILL, gone).map(|()| said("killed", nodes))
            }
            Fault::Term { nodes } => {
                self.signal(nodes, libc::SIGTERM, gone).map(|()| said("stopped", nodes))
            }
            Fault::Pause { nodes } => {
                self.signal(nodes, libc::SIGSTOP, Member::is_frozen).map(|()| said("paused", nodes))
            }
            Fault::Resume { nodes } => {
                self.signal(nodes, libc::SIGCONT, |_| true).map(|()| said("resumed", nodes))
            }
            Fault::Start { nodes, env } => self.start(nodes, env).map(|()| said("started", nodes)),
            Fault::Install { nodes, server } => self
                .for_each(nodes, |member| Ok(member.installed.replace(server.clone())))
                .map(|_| said(&format!("installed {} on", server.display()), nodes)),
            Fault::Wipe { nodes } => {
                self.signal(nodes, libc::SIGKILL, gone)?;
                self.for_each(nodes, wipe).map(|_| said("killed and wiped", nodes))
            }
            Fault::Add { region } => self.add(region),
            Fault::Cut { regions, one_way } => {
                let topology = self.cluster().topology;
                let inside =
                    regions.iter().map(|name| topology.region(name)).collect::<Result<Vec<_>>>()?;
                self.change_rules(|rules| rules.cut(&inside, topology.regions.len(), *one_way))?;
                Ok(said(if *one_way { "nobody else hears" } else { "cut off" }, regions))
            }
            Fault::CutLink { regions } => {
                let [a, b] = &regions[..] else {
                    bail!("name two regions, as in `cut-link us-east,eu`")
                };
                ensure!(a != b, "name two different regions");
                let topology = self.cluster().topology;
                let ends = (topology.region(a)?, topology.region(b)?);
                self.change_rules(|rules| rules.cut_link(ends.0, ends.1))?;
                Ok(format!("cut the link between {a} and {b}"))
            }
            Fault::HangDisk { nodes } => self
                .for_each(nodes, |member| Ok(member.disk.hang()?))
                .map(|_| said("hung the disk of", nodes)),
            Fault::Slow { nodes, slowness } => {
                self.for_each(nodes, |member| member.slow_down(*slowness))?;
                self.change_rules(|_| ()).map(|()| said("slowed", nodes))
            }
            Fault::StallLog => {
                self.change_rules(|rules| rules.stall_log = true).map(|()| "stalled the log".into())
            }
            Fault::Heal => {
                self.state.lock().members.iter_mut().try_for_each(Member::heal)?;
                self.change_rules(|rules| *rules = Rules::default())
                    .map(|()| "healed all links and machines".into())
            }
        }
    }

    /// Acts on these nodes, or on none of them if a name is wrong.
    fn for_each<T>(
        &self,
        names: &[String],
        mut act: impl FnMut(&mut Member) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.update(|state| {
            ensure!(!state.stopping, "the lab is stopping");
            let cluster = state.cluster(&self.dir);
            names.iter().try_for_each(|name| cluster.node(name).map(drop))?;
            state
                .members
                .iter_mut()
                .filter(|member| names.contains(&member.node.name))
                .map(&mut act)
                .collect()
        })
    }

    fn wait_until(&self, names: &[String], done: impl Fn(&Member) -> Result<bool>) -> Result<()> {
        let all_done = || {
            Ok(self.for_each(names, |member| done(member))?.iter().all(|&done| done).then_some(()))
        };
        if wait_for(PATIENCE, all_done)?.is_none() {
            let late = format!("did not respond within {} s", PATIENCE.as_secs());
            self.for_each(names, |member| {
                if done(member)? { Ok(()) } else { Err(member.node.failure(&late)) }
            })?;
        }
        Ok(())
    }

    fn signal(
        &self,
        names: &[String],
        signal: libc::c_int,
        done: impl Fn(&Member) -> bool,
    ) -> Result<()> {
        self.for_each(names, |member| {
            member.signal(signal);
            Ok(())
        })?;
        self.wait_until(names, |member| Ok(done(member)))
    }

    fn start(&self, names: &[String], env: &[String]) -> Result<()> {
        env.iter().try_for_each(|pair| config::split_assignment(pair).map(drop))?;
        self.wait_until(names, |member| Ok(!member.is_dying()))?;
        self.update(|state| plan_bootstrap_if_nothing_is_left(&self.dir, &state.members))?;
        self.for_each(names, |member| member.start(&self.server, self.env.iter().chain(env)))?;
        self.wait_until(names, |member| match member.node.pid {
            Some(_) => Ok(TcpStream::connect_timeout(
                &member.node.resp.parse()?,
                Duration::from_millis(50),
            )
            .is_ok()),
            None => Err(member.node.failure("did not start")),
        })
    }

    fn add(&self, region: &str) -> Result<String> {
        let node = self.update(|state| {
            let mut layout = state.layout.clone();
            let index = layout.regions.len();
            layout.regions.push(layout.topology.region(region)?);
            layout.check_ports(index..index + 1)?;
            let mut member = Member::new(&self.dir, &layout, index, &self.settings)?;
            member.set_rules(&state.rules)?;
            layout.save(&self.dir)?;
            state.layout = layout;
            state.members.push(member);
            Ok(state.members[index].node.clone())
        })?;
        self.start(std::slice::from_ref(&node.name), &[])?;
        Ok(format!("started {} in {region}, with the peer address {}", node.name, node.peer))
    }

    fn change_rules(&self, change: impl FnOnce(&mut Rules)) -> Result<()> {
        let State { rules, members, .. } = &mut *self.state.lock();
        change(rules);
        members.iter_mut().try_for_each(|member| member.set_rules(rules))
    }

    /// Lets one period pass, and takes their share of it from the nodes whose cores are slowed.
    pub fn ration_cores(&self) {
        let began = Instant::now();
        let mut percent = 0;
        while percent < 100 {
            let mut state = self.state.lock();
            let slowed = state.members.iter_mut().filter(|member| member.stolen_percent() > 0);
            let wakes_at = slowed.map(|member| {
                member.ration_cores(percent);
                member.stolen_percent()
            });
            percent = wakes_at.filter(|&at| at > percent).min().unwrap_or(100);
            drop(state);
            std::thread::sleep((RATION_PERIOD * percent / 100).saturating_sub(began.elapsed()));
        }
    }

    /// Ends every process, and withdraws the cluster file.
    pub fn stop(&self) {
        let state = &mut *self.state.lock();
        (state.published, state.stopping) = (false, true);
        _ = fs::remove_file(self.dir.join(cluster::FILE_NAME));
        state.members.iter_mut().for_each(|member| _ = member.heal());
        state.members.iter_mut().for_each(|member| member.signal(libc::SIGTERM));
        _ = wait_for(GRACE, || {
            state.members.retain_mut(|member| !member.reap() && member.node.pid.is_some());
            Ok(state.members.is_empty().then_some(()))
        });
        state.members.iter_mut().for_each(|member| member.signal(libc::SIGKILL));
        state.members.clear();
    }
}

/// An empty node can't know that no cluster carries on without it, but the lab can.
fn plan_bootstrap_if_nothing_is_left(dir: &Path, members: &[Member]) -> Result<()> {
    let has_data = |member: &Member| {
        fs::read_dir(&member.node.data).is_ok_and(|mut files| files.next().is_some())
    };
    if members.iter().all(|member| member.node.pid.is_none() && !has_data(member)) {
        fs::write(dir.join(BOOTSTRAP_DUE), "")?;
        fs::write(dir.join(GATEWAYS_DUE), "")?;
    }
    Ok(())
}

fn wipe(member: &mut Member) -> Result<()> {
    let data = &member.node.data;
    ensure!(
        member.node.pid.is_none(),
        "{} was started again before it could be wiped",
        member.node.name
    );
    if data.exists() {
        fs::remove_dir_all(data)?;
    }
    Ok(fs::create_dir(data)?)
}
