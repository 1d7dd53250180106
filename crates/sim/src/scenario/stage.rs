//! Carries out a scenario's commands.

use std::collections::BTreeMap;

use onetrip_commands::late;
use onetrip_protocol::ids::{NodeId, Regions};
use onetrip_protocol::node::{MapChange, MemberState, Node};
use onetrip_protocol::settings::{LocalReads, WritePath};

use super::calls::Calls;
use super::waiters;
use super::words::Words;
use crate::check::Violation;
use crate::ending::settle_and_check;
use crate::setup::Setup;
use crate::world::{Cue, Disk, Filter, Host, Hosts, Kind, Notice, World};

/// How long `elect` and `until` wait.
pub(super) const TIMEOUT_US: u64 = 15_000_000;
const STEP_US: u64 = 1_000;
/// Less than the quickest sync.
const SHARP_STEP_US: u64 = 100;

/// The leader starts on n0, and stays wherever the story puts it for as long as any story lasts.
pub fn read_setup(mut words: Words) -> Setup {
    assert_eq!(words.word(), "cluster", "a scenario's first command is `cluster`");
    let mut setup = Setup::calm(
        [1, 3]
            .into_iter()
            .find(|count| words.line.contains(&format!("regions={count}")))
            .unwrap_or(5),
    );
    // A story has only the log entries that it tells of, unless it asks for these too.
    let usual_gap_ms = std::mem::replace(&mut setup.replica.bounds.idle_cutoff_gap_ms, u64::MAX);
    setup.replica.leader_regions = Regions::NONE.with(0);
    setup.replica.placement_delay_us = 40_000_000;
    (setup.client.leaders_assist, setup.client.leaders_stage) = (false, false);
    while let Some((name, value)) = words.option() {
        match (name, value) {
            ("leaders_stage", "yes") => {
                (setup.client.leaders_assist, setup.client.leaders_stage) = (true, true)
            }
            ("leaders_assist", "yes") => setup.client.leaders_assist = true,
            ("regions", "1" | "3" | "5") => {}
            ("write_path", "textbook") => setup.replica.write_path = WritePath::Textbook,
            ("write_path", "direct") => setup.replica.write_path = WritePath::Direct,
            ("local_reads", "one-clock") => setup.set_local_reads(LocalReads::OneClock),
            ("local_reads", "two-clocks") => setup.set_local_reads(LocalReads::TwoClocks),
            ("node_beside", _) => setup.bootstrap_nodes.push(words.number(&value[1..]) as u8),
            ("neighbour_of", _) => {
                setup.forwards = true;
                setup.gateways.push(words.number(&value[1..]) as u8);
            }
            ("gateway_regions", "yes") => setup.add_sydney_and_mumbai(),
            ("more_nodes_beside_n0", _) => {
                setup.bootstrap_nodes.extend(vec![0; words.number(value) as usize])
            }
            ("version", "0.5") => setup.finalized_us = u64::MAX,
            ("exits_hang_up", "yes") => {}
            ("gateways_in_nodes", "yes") => setup.gateways_in_nodes = true,
            ("sleepers_go_on", "yes") => setup.sleepers_go_on = true,
            ("batching", "yes") => setup.weather.batching_chance = 1.0,
            ("max_pending", _) => setup.client.max_pending = words.number(value) as usize,
            ("most_credit", _) => setup.client.most_credit = Some(words.number(value)),
            ("shards", _) => setup.shards = words.number(value) as u16,
            ("batch_bytes", _) => setup.replica.batch_bytes = words.number(value) as usize,
            ("batch_bytes_of_n4", _) => {
                setup.batch_bytes_of_n4 = Some(words.number(value) as usize)
            }
            ("in_flight_bytes", _) => setup.replica.in_flight_bytes = words.number(value) as usize,
            ("swept_per_step", _) => {
                setup.replica.bounds.swept_per_step = words.number(value) as usize
            }
            ("readers_sessions", _) => {
                setup.replica.bounds.readers_sessions = words.number(value) as usize
            }
            ("small_pages", "yes") => {
                let bounds = &mut setup.replica.bounds;
                (bounds.listed_id_bytes, bounds.ids_per_fetch, bounds.fetches_per_round) =
                    (200, 2, 2);
            }
            ("retained_log_bytes", _) => setup.replica.retained_log_bytes = words.number(value),
            ("witness_bytes", _) => setup.replica.witness_bytes = words.number(value) as usize,
            ("cache_bytes", _) => setup.replica.cache_bytes = words.number(value) as usize,
            ("tail_bytes", _) => setup.replica.tail_bytes = words.number(value) as usize,
            ("tail_bytes_of_n1", _) => setup.tail_bytes_of_n1 = Some(words.number(value) as usize),
            ("outage_log_bytes", _) => setup.replica.outage_log_bytes = words.number(value),
            ("apply_delay", _) => setup.replica.apply_delay_us = words.duration_us(value),
            ("hold_timeout", _) => setup.replica.hold_timeout_us = words.duration_us(value),
            ("token_life", _) => setup.replica.token_life_ms = words.duration_us(value) / 1000,
            ("once_ttl", _) => setup.set_once_ttl(words.duration_us(value) / 1000),
            ("jobs", "yes") => setup.prefer_jobs(),
            ("references", "yes") => setup.replica.bounds.referred_bytes = 2,
            ("idle_cutoffs", "yes") => setup.replica.bounds.idle_cutoff_gap_ms = usual_gap_ms,
            ("give_up", _) => {
                setup.client.give_up_after_us = words.duration_us(value);
                setup.replica.request_timeout_us = setup.client.give_up_after_us;
            }
            ("leaders_timeout", _) => setup.replica.request_timeout_us = words.duration_us(value),
            ("rotate_idle", _) => setup.client.rotate_idle_us = words.duration_us(value),
            ("session_ttl", _) => setup.replica.session_ttl_ms = words.duration_us(value) / 1000,
            _ => words.reject(name),
        }
    }
    setup.client.write_path = setup.replica.write_path;
    setup
}

pub struct Stage<'a> {
    pub world: World<'a>,
    pub output: String,
    pub has_ended: bool,
    /// An exit closes the node's links.
    exits_hang_up: bool,
    calls: Calls,
    backups: BTreeMap<NodeId, Disk>,
}

impl<'a> Stage<'a> {
    pub fn new(world: World<'a>) -> Stage<'a> {
        Stage {
            world,
            output: String::new(),
            has_ended: false,
            exits_hang_up: false,
            calls: Calls::default(),
            backups: BTreeMap::new(),
        }
    }

    pub fn obey(&mut self, mut words: Words) -> Result<(), Violation> {
        self.world.env.note(format_args!("> {}", words.line));
        match words.word() {
            "cluster" => {
                self.exits_hang_up = words.line.contains("exits_hang_up=yes");
                self.elect(0)?;
                self.world.open_gateway_regions();
                self.run(3_000_000, |_| false)?;
            }
            "waiter" => waiters::join(&self.world, words.word()),
            "accept" => waiters::accept(&self.world, words.word()),
            "borrowers" => waiters::answer_inquiries(&self.world, words.word() == "late"),
            "giveup" => waiters::announce(&self.world, words.word(), words.next() == Some("late")),
            "crowd" => {
                let served = crate::pops::serve_crowd(&mut self.world)?;
                self.print(format!("{served} waiters were served in turn"));
            }
            "finalize" => self.world.env.finalized_us = self.world.env.now_us,
            "wait" => {
                let time = words.word();
                self.run(words.duration_us(time), |_| false)?;
            }
            "until" if words.line.ends_with("settled") => {
                if !self.run(TIMEOUT_US, |world| {
                    world.leader(0).is_some_and(|(_, status)| status.settled)
                })? {
                    self.print(format!("waited in vain: {}", words.line));
                }
            }
            "until" if words.line.ends_with("exit") => {
                self.run(TIMEOUT_US, |world| world.machines.iter().any(|it| it.process.is_none()))?;
            }
            "until" => {
                self.world.env.awaited.push(match words.line.split_whitespace().nth(1) {
                    Some("members-change") => Cue::VotersChanging,
                    Some("joint-ends") => Cue::LeavingJoint,
                    Some("handoff") => Cue::Handoff,
                    _ => Cue::Sent(words.kinds()[0]),
                });
                let step_us = if words.line.ends_with("sharp") { SHARP_STEP_US } else { STEP_US };
                if !self.run_in_steps(step_us, TIMEOUT_US, |world| world.env.awaited.is_empty())? {
                    self.print(format!("waited in vain: {}", words.line));
                }
            }
            "elect" => {
                let node = words.word();
                self.elect(words.node(node))?;
            }
            verb @ ("drop" | "hold") => {
                let mut filter = Filter {
                    holds: verb == "hold",
                    ..Filter::losing(&words.kinds(), Hosts::ALL, Hosts::ALL)
                };
                while let Some((name, value)) = words.option() {
                    match name {
                        "from" => filter.from = words.hosts(value),
                        "to" => filter.to = words.hosts(value),
                        "shard" => filter.only_shard = Some(words.number(value) as u16),
                        _ => words.reject(name),
                    }
                }
                self.world.env.network.add_filter(filter);
            }
            "allow" => {
                let kinds = words.kinds();
                self.world.lift_filters(|_, filter| filter.kinds == kinds);
            }
            "cut" => {
                let list = words.word();
                let inside = words.hosts(list);
                for (from, to) in [(inside, inside.others()), (inside.others(), inside)] {
                    self.world.env.network.add_filter(Filter::losing(&[], from, to));
                }
            }
            "snapshot" => {}
            "heal" => self.world.heal(),
            "once-ttl" => {
                let life = words.word();
                self.calls.recorder.own_token_ms =
                    Some(late::kept_ms(words.duration_us(life) / 1000));
            }
            kind @ ("clock" | "wall") => {
                let (host, error) = (words.word(), words.word());
                let error_ms = words.duration_us(&error[1..]) as i64 / 1000;
                let set =
                    if kind == "wall" { World::set_wall_error } else { World::set_date_error };
                set(
                    &mut self.world,
                    words.host(host),
                    if error.starts_with('-') { -error_ms } else { error_ms },
                );
            }
            verb @ ("suspend" | "freeze") => {
                let (hosts, time) = (words.word(), words.word());
                let hosts = Vec::from_iter(hosts.split(',').map(|host| words.host(host)));
                let time_us = words.duration_us(time);
                hosts.iter().for_each(|&host| self.world.freeze(host));
                self.run(time_us, |_| false)?;
                for host in hosts {
                    if verb == "suspend" {
                        self.world.end_suspend(host);
                    }
                    self.world.set_paused(host, false);
                }
            }
            "hiccup" => {
                let (node, time) = (words.word(), words.word());
                let (node, time_us) = (words.node(node), words.duration_us(time));
                self.world.miss_pulses(node, Some(time_us));
                self.world.pause(node);
                self.run(time_us, |_| false)?;
                self.world.resume(node);
            }
            "remove" => {
                let node = words.word();
                self.remove(words.node(node))?;
            }
            "revoke" => self.revoke()?,
            "leases" => self.print_leases()?,
            "status" => self.print_status(),
            "end" => self.end()?,
            word if word.ends_with(|last: char| last.is_ascii_digit()) => match words.host(word) {
                Host::Gateway(gateway) => self.calls.send(&mut self.world, gateway, words),
                Host::Node(_) => words.reject(word),
            },
            verb => {
                while let Some(host) = words.next() {
                    self.act_on(verb, words.host(host)).unwrap_or_else(|| words.reject(verb));
                }
            }
        }
        Ok(())
    }

    fn act_on(&mut self, verb: &str, host: Host) -> Option<()> {
        let world = &mut self.world;
        let node = match host {
            Host::Gateway(gateway) if verb == "change-owners" => {
                world.gateways[gateway].change_owners(&mut world.env);
                return Some(());
            }
            Host::Gateway(gateway) => {
                return (verb == "crash").then(|| world.restart_gateway(gateway));
            }
            Host::Node(node) => node,
        };
        let machine = &mut world.machines[usize::from(node)];
        match verb {
            "crash" => world.cut_power(node),
            "kill" => {
                world.cut_power(node);
                world.hang_up(node);
            }
            "silence" => {
                world.cut_power(node);
                world.miss_pulses(node, None);
            }
            "hang-up" => world.hang_up(node),
            "refuse-dials" => world.refuse_dials(node),
            "start" => world.start(node),
            "pause" => world.pause(node),
            "resume" => world.resume(node),
            "trust-disk" => world.trust_disk(node),
            "bootstrap-again" => {
                let request = world.env.bootstrap_request;
                let ask = |node: &mut Node, now_us, _: &mut _| {
                    _ = node.request_bootstrap(now_us, request)
                };
                machine.drive_node(&mut world.env, ask);
            }
            "host-client" => {
                let client = world.gateways[usize::from(node)].client;
                machine.drive(&mut world.env, |worker, round| {
                    worker.step_all(round, |replica, _| replica.share_machine_with(client))
                });
            }
            "mark-backup" => {
                machine.drive(&mut world.env, |worker, round| {
                    assert!(worker.log_backup_marker(round, 0, 1))
                });
                self.calls.first_after_marker = Some(self.calls.recorder.history.operations.len());
            }
            "confirm-backup" => {
                machine
                    .drive(&mut world.env, |worker, round| worker.resume_replies(round, 1, true));
                self.calls.first_after_marker = None;
            }
            "stop" => world.ask_to_stop(node),
            "drain" => {
                machine.drive_node(&mut world.env, |node, now_us, out| node.leave(now_us, out))
            }
            "stop-leading" => {
                machine.process.as_mut()?.stop_by_us = Some(world.env.now_us);
                world.ask_to_stop(node);
            }
            "stall-sync" => machine.log_stalled_until_us = u64::MAX,
            "stall-store" => machine.store_stalled_until_us = u64::MAX,
            "stall-a-read" => world.env.cache.stalls_a_read.set(true),
            "stall-snapshots" => machine.snapshots_wait = true,
            "show-log" => {
                let (first, last) = machine.disk.replicas.get(&0)?.saved().log?;
                self.print(format!("n{node} has {} entries", last + 1 - first));
            }
            "fill-disk" => machine.is_disk_full = true,
            "wipe" => world.replace_disk(node, None),
            "rebuild" => world.rebuild(node),
            "wipe-alike" => {
                machine.next_disk_id = Some(machine.process.as_ref()?.node.boot().disk ^ 1 << 63);
                world.replace_disk(node, None);
            }
            "destroy" => world.destroy(node),
            "backup" => _ = self.backups.insert(node, machine.disk.copy(None)),
            "restore" => world.replace_disk(node, Some(self.backups.remove(&node)?)),
            "restore-unseen" => world.roll_back_unseen(node, self.backups.remove(&node)?),
            "restore-beside-note" => {
                let stop_note = machine.disk.stop_note.take();
                world.roll_back_unseen(node, self.backups.remove(&node)?);
                // Peers cannot tell, but the note still can.
                world.machines[usize::from(node)].disk.lsn += 1;
                world.machines[usize::from(node)].disk.stop_note = stop_note;
            }
            "restore-folder" => {
                let note = machine.disk.members_note.clone();
                world.roll_back_unseen(node, self.backups.remove(&node)?);
                world.machines[usize::from(node)].disk.members_note = note;
            }
            "swap-with-backup" => {
                let copy = self.backups.insert(node, machine.disk.copy(None))?;
                world.roll_back_unseen(node, copy);
            }
            "replace" | "move-back" => {
                let drained =
                    world.map.nodes.iter().find(|node| node.state == MemberState::Draining);
                let name = if verb == "replace" {
                    format!("n{}", world.machines.len())
                } else {
                    drained?.name.clone()
                };
                world.change_map(&MapChange::Replace {
                    old: host.to_string(),
                    address: name.clone(),
                    name,
                });
                (0..world.machines.len() as NodeId).for_each(|node| world.show_map(node));
            }
            _ => return None,
        }
        Some(())
    }

    /// Lets nobody else ask for votes until that node leads, with the log that the story left it.
    fn elect(&mut self, node: NodeId) -> Result<(), Violation> {
        let from = Hosts::from_iter([Host::Node(node)]).others();
        let gag = self.world.env.network.add_filter(Filter::losing(
            &[Kind::Vote, Kind::PreVoteCatchUp],
            from,
            Hosts::ALL,
        ));
        if !self
            .run(TIMEOUT_US, |world| world.leader(0).is_some_and(|(leader, _)| leader == node))?
        {
            self.print(format!("n{node} was not elected"));
        }
        self.world.lift_filters(|id, _| id == gag);
        Ok(())
    }

    /// True if it stopped early because `is_done`.
    pub(super) fn run(
        &mut self,
        duration_us: u64,
        is_done: impl Fn(&World) -> bool,
    ) -> Result<bool, Violation> {
        self.run_in_steps(STEP_US, duration_us, is_done)
    }

    fn run_in_steps(
        &mut self,
        step_us: u64,
        duration_us: u64,
        is_done: impl Fn(&World) -> bool,
    ) -> Result<bool, Violation> {
        let until_us = self.world.env.now_us + duration_us;
        while self.world.env.now_us < until_us && !is_done(&self.world) {
            self.world.run_until(until_us.min(self.world.env.now_us + step_us));
            for notice in std::mem::take(&mut self.world.env.notices) {
                match notice {
                    Notice::Answered(ticket, result) => {
                        let line = self.calls.answer(&mut self.world, ticket, &result)?;
                        if !line.is_empty() {
                            self.print(line);
                        }
                    }
                    Notice::Exited(node) => {
                        self.print(format!("n{node} exits"));
                        if self.exits_hang_up {
                            self.world.hang_up(node);
                        }
                    }
                    Notice::Broken(violation) => return Err(violation),
                    Notice::Cued(..) => {}
                }
            }
        }
        Ok(is_done(&self.world))
    }

    fn print_status(&mut self) {
        for node in 0..self.world.machines.len() {
            let Some(status) = self.world.machines[node].status(0) else { continue };
            let role = match status {
                _ if status.serving => "leads",
                _ if status.is_leader => "leads but does not serve",
                _ if status.is_doubted => "is doubted",
                _ if status.is_voter => "votes",
                _ => "learns",
            };
            let counts = [
                (status.witness_records as u64, "held"),
                (status.counters.recovered_writes, "recovered"),
                (status.counters.snapshots_installed, "snapshot"),
                (status.counters.late_snapshots, "sent too late"),
            ];
            let counts = counts
                .iter()
                .filter(|(count, _)| *count > 0)
                .map(|(count, what)| format!(", {count} {what}"));
            self.print(format!("n{node} {role}{}", counts.collect::<String>()));
        }
    }

    fn end(&mut self) -> Result<(), Violation> {
        self.has_ended = true;
        let keys = self.calls.recorder.history.keys.len();
        let verdict = settle_and_check(&mut self.world, &mut self.calls.recorder);
        self.calls
            .last_values(keys)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|line| self.print(line));
        verdict.and_then(|()| self.calls.check_log_ends(&self.world))
    }

    pub(super) fn print(&mut self, line: String) {
        self.output += &(line + "\n");
    }
}
