//! What belongs to the cluster and not to one node: its users, and the settings on which its nodes
//! must agree.
//!
//! The cluster map carries this as JSON, so that a new setting changes no stored form. A config
//! file only gives the first values.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use onetrip_gateway::UserSettings;
use onetrip_protocol::ids::{NodeId, Region, ShardId};
use onetrip_protocol::lease::LEAST_REQUEST_TIMEOUT_US;
use onetrip_protocol::node::{ClusterMap, ConfigText};
use onetrip_protocol::raise::Raise;
use onetrip_protocol::settings::{ClientSettings, LiveSettings, LocalReads, WritePath};
use onetrip_transport::{PasswordHash, User};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::Config;
use super::file::comma_list;
use super::quoting::unknown_word;
use super::validate::check_range;
use super::versions::Versions;
use crate::places::Places;

/// Longer than it takes every node to hear of a change, or to stop serving for want of it.
const SPREADING_MS: u64 = 60_000;

/// Values by the names of settings.
pub type Values = Map<String, Value>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterSettings {
    pub once_ttl_s: u64,
    pub request_timeout_ms: u64,
    pub write_path: WritePath,
    pub leader_regions: String,
    pub feed_retention_s: u64,
    /// While it is off, a map's text is as earlier releases write it.
    #[serde(skip_serializing_if = "is_off")]
    pub local_reads: LocalReads,
    /// The same while it has its default.
    #[serde(skip_serializing_if = "is_usual_balance")]
    pub balance_after_s: u64,
}

const BALANCE_AFTER_S: u64 = 60;

fn is_usual_balance(after_s: &u64) -> bool {
    *after_s == BALANCE_AFTER_S
}

fn is_off(mode: &LocalReads) -> bool {
    *mode == LocalReads::Off
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterConfig {
    pub settings: ClusterSettings,
    /// A user with two passwords is listed twice, with the older first.
    pub users: Vec<User>,
    /// By name, for the users that have been given any. It needs version 0.7.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub user_settings: BTreeMap<String, UserSettings>,
    /// Every password that a config file has given the cluster. Those files outlive a revocation,
    /// and may one day begin the cluster that this one is restored into.
    pub from_files: Vec<PasswordHash>,
    /// A token keeps the life that it was stored with. But if a first send is lost, its token is
    /// stored by a repeat, which may come after the change. So new tokens get the former life.
    pub former_once_ttl: Option<FormerTtl>,
    pub former_request_timeout: Option<FormerTtl>,
    /// Both are by cluster time. A node that was away learns from them what it has missed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub raised_once_ttl: Option<Raise>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub raised_request_timeout: Option<Raise>,
    pub versions: Versions,
    /// A cluster time by which no release before 0.5.0 served any more, if one ever did.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub finalized_by_ms: Option<u64>,
    /// The nodes that should lead nothing.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub cordoned: BTreeSet<NodeId>,
    /// It is empty until version 0.7 is active, since 0.5.0 would drop it.
    #[serde(skip_serializing_if = "Places::is_empty")]
    pub places: Places,
    /// The shards that an operator has moved, each with its node. Balancing leaves them there. It
    /// needs version 0.7.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub pinned: BTreeSet<(ShardId, NodeId)>,
    /// A lone node has created the cluster unasked, and a restore may be meant to fill it. It
    /// answers no read until that, a write or `onetrip bootstrap`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_unused: bool,
}

/// The value that a setting had before it was lowered, while sends from then may still go by it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FormerTtl {
    pub ttl_s: u64,
    /// By the cluster's date.
    pub until_ms: u64,
}

impl FormerTtl {
    fn holds_at(&self, date_ms: u64) -> bool {
        date_ms < self.until_ms
    }

    /// What is left to honour when a setting is lowered from `old_s` at that date.
    fn after_lowering(earlier: Option<FormerTtl>, old_s: u64, date_ms: u64) -> FormerTtl {
        let until_ms = date_ms + old_s * 1000 + SPREADING_MS;
        let earlier = earlier.filter(|it| it.holds_at(date_ms));
        FormerTtl {
            ttl_s: earlier.map_or(old_s, |it| it.ttl_s.max(old_s)),
            until_ms: earlier.map_or(until_ms, |it| it.until_ms.max(until_ms)),
        }
    }
}

/// What a config file says of these things. It says nothing of those that it leaves out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stated {
    pub settings: Values,
    pub users: Vec<User>,
}

impl Stated {
    /// The settings, with today's names for the regions that a config knows by `former` ones.
    pub fn settings_for(&self, former: &[String], regions: &[String]) -> Values {
        let mut settings = self.settings.clone();
        if let Some(Value::String(names)) = settings.get_mut("leader_regions")
            && former != regions
        {
            let renamed = former.iter().zip(regions).filter(|(old, _)| !regions.contains(old));
            let rename = |name: &str| {
                renamed.clone().find(|it| it.0 == name).map_or(name.into(), |it| it.1.clone())
            };
            *names = Vec::from_iter(comma_list(names).map(rename)).join(",");
        }
        settings
    }
}

impl Default for ClusterSettings {
    fn default() -> ClusterSettings {
        let client = ClientSettings::default();
        ClusterSettings {
            once_ttl_s: client.once_ttl_ms / 1000,
            request_timeout_ms: client.give_up_after_us / 1000,
            write_path: WritePath::Best,
            leader_regions: String::new(),
            feed_retention_s: 3600,
            local_reads: LocalReads::Off,
            balance_after_s: BALANCE_AFTER_S,
        }
    }
}

impl ClusterSettings {
    pub fn values(&self) -> Values {
        let Ok(Value::Object(mut values)) = serde_json::to_value(self) else { unreachable!() };
        values.insert("local_reads".into(), serde_json::json!(self.local_reads));
        values.insert("balance_after_s".into(), self.balance_after_s.into());
        values
    }

    pub fn get(&self, key: &str) -> anyhow::Result<Value> {
        let values = self.values();
        values.get(key).cloned().with_context(|| {
            format!(
                "{key:?} is not one of the cluster's settings, which are {}. Any other setting is \
                 in each node's config file, and changes at its next start",
                Vec::from_iter(values.keys().cloned()).join(", ")
            )
        })
    }

    /// Reads a value as an operator types it.
    pub fn parse(&self, key: &str, text: &str) -> anyhow::Result<Value> {
        if self.get(key)?.is_string() {
            return Ok(text.into());
        }
        let number = text.parse::<u64>().ok().map(Value::from);
        number.with_context(|| format!("`{key}` must be a whole number with no unit, not {text:?}"))
    }

    pub fn rename_region(&mut self, old: &str, new: &str) {
        let names = comma_list(&self.leader_regions).map(|it| if it == old { new } else { it });
        self.leader_regions = Vec::from_iter(names).join(",");
    }

    /// These settings with some values replaced, if they suit a cluster of these regions.
    pub fn with(&self, changes: &Values, regions: &[String]) -> anyhow::Result<ClusterSettings> {
        let mut values = self.values();
        values.extend(changes.clone());
        let new: ClusterSettings = serde_json::from_value(values.into())?;
        check_range("request_timeout_ms", Some(new.request_timeout_ms), 100..=300_000)?;
        check_range("once_ttl_s", Some(new.once_ttl_s), 1..=30 * 86_400)?;
        check_range("feed_retention_s", Some(new.feed_retention_s), 0..=366 * 86_400)?;
        check_range("balance_after_s", Some(new.balance_after_s), 0..=86_400)?;
        let least_ms = LEAST_REQUEST_TIMEOUT_US / 1000;
        ensure!(
            is_off(&new.local_reads) || new.request_timeout_ms >= least_ms,
            "`local_reads` needs a `request_timeout_ms` of at least {least_ms}; raise that, or \
             set `local_reads` to \"off\""
        );
        for region in comma_list(&new.leader_regions) {
            ensure!(
                regions.iter().any(|known| known == region),
                "`leader_regions` names {:?}, but `regions` has {}",
                unknown_word(region, regions.iter().map(String::as_str)),
                regions.join(", ")
            );
        }
        Ok(new)
    }
}

impl ClusterConfig {
    /// `None` if the map is from before maps had this.
    pub fn decode(text: &ConfigText) -> Option<ClusterConfig> {
        let decode = || serde_json::from_str(&text.0).expect("only nodes write it");
        (!text.0.is_empty()).then(decode)
    }

    /// The same, for a change that has to wait until the map has this.
    pub fn agreed_in(map: &ClusterMap) -> anyhow::Result<ClusterConfig> {
        ClusterConfig::decode(&map.config)
            .context("the nodes have yet to agree on their users and settings; try again")
    }

    /// A node that has no map must assume the oldest.
    pub fn versions_in(map: Option<&ClusterMap>) -> Versions {
        map.and_then(|map| ClusterConfig::decode(&map.config)).unwrap_or_default().versions
    }

    pub fn encode(&self) -> ConfigText {
        ConfigText(serde_json::to_string(self).expect("its keys are strings"))
    }

    /// What the replicas and the gateway go by at that date, if it is known.
    pub fn live(&self, regions: &[String], date_ms: Option<u64>) -> LiveSettings {
        let settings = &self.settings;
        let former_s = self.former_ttl_at(date_ms).map_or(0, |former| former.ttl_s);
        let position = |name| regions.iter().position(|region| region == name);
        let leader_regions = comma_list(&settings.leader_regions).filter_map(position);
        LiveSettings {
            write_path: settings.write_path,
            local_reads: settings.local_reads,
            leader_regions: leader_regions.map(|position| position as Region).collect(),
            request_timeout_us: settings.request_timeout_ms * 1000,
            raised_timeout: None,
            once_ttl_ms: settings.once_ttl_s * 1000,
            raised_once_ttl: self.raised_once_ttl,
            longest_once_ttl_ms: settings.once_ttl_s.max(former_s) * 1000,
        }
    }

    pub fn former_ttl_at(&self, date_ms: Option<u64>) -> Option<FormerTtl> {
        self.former_once_ttl.filter(|former| date_ms.is_none_or(|now_ms| former.holds_at(now_ms)))
    }

    /// For how long a send that has reached a node by that date may go on to take effect.
    pub fn longest_request_timeout_ms(&self, date_ms: u64) -> u64 {
        let former = self.former_request_timeout.filter(|it| it.holds_at(date_ms));
        let left_ms = former.map_or(0, |it| (it.ttl_s * 1000).min(it.until_ms - date_ms));
        self.settings.request_timeout_ms.max(left_ms)
    }

    /// The shortest that the timeout has been since the `earlier` values, if it was then raised.
    pub fn timeout_raised_since(&self, earlier: &ClusterConfig) -> Option<u64> {
        let was_ms = earlier.settings.request_timeout_ms;
        let missed =
            self.raised_request_timeout.filter(|&it| Some(it) != earlier.raised_request_timeout);
        let shortest_ms = missed.map_or(was_ms, |it| it.from_ms.min(was_ms));
        (shortest_ms < self.settings.request_timeout_ms).then_some(shortest_ms)
    }

    pub fn note_from_files(&mut self, hashes: impl IntoIterator<Item = PasswordHash>) {
        for hash in hashes {
            if !self.from_files.contains(&hash) {
                self.from_files.push(hash);
            }
        }
    }

    /// Whether a config file has given this cluster that password, and it has been revoked since.
    pub fn has_revoked(&self, hash: &PasswordHash) -> bool {
        self.from_files.contains(hash) && self.users.iter().all(|it| it.password_hash != *hash)
    }

    /// Changes the settings at that date, and keeps the times that earlier sends were promised.
    pub fn set(&mut self, settings: ClusterSettings, date_ms: u64) {
        let old = std::mem::replace(&mut self.settings, settings);
        let lower = |former: &mut Option<FormerTtl>, old_s| {
            *former = Some(FormerTtl::after_lowering(*former, old_s, date_ms));
        };
        if self.settings.once_ttl_s < old.once_ttl_s {
            lower(&mut self.former_once_ttl, old.once_ttl_s);
        }
        if self.settings.request_timeout_ms < old.request_timeout_ms {
            lower(&mut self.former_request_timeout, old.request_timeout_ms.div_ceil(1000));
        }
        let raise = |earlier: &mut Option<Raise>, from_ms| {
            let until_ms = date_ms + from_ms + SPREADING_MS;
            *earlier = Some(Raise { from_ms, until_ms }.after(*earlier, date_ms));
        };
        if self.settings.once_ttl_s > old.once_ttl_s {
            raise(&mut self.raised_once_ttl, old.once_ttl_s * 1000);
        }
        if self.settings.request_timeout_ms > old.request_timeout_ms {
            raise(&mut self.raised_request_timeout, old.request_timeout_ms);
        }
    }

    /// The values for a cluster whose nodes have each gone by their own config until now. Each
    /// comes with whether its node is one of the first, and there is at least one.
    ///
    /// No time that some node has promised is cut short. The users are one config's whole list. An
    /// added node's counts only for want of others, since `onetrip init --add` used to give it the
    /// users that the cluster began with, revoked or not.
    pub fn merged(seeds: &[(bool, ClusterConfig)]) -> ClusterConfig {
        let settings = || seeds.iter().map(|(_, seed)| &seed.settings);
        let lists = |first_only: bool| {
            let counted = seeds.iter().filter(|(is_first, _)| *is_first || !first_only);
            let lists = counted.map(|(_, seed)| seed.users.clone());
            let mut lists: Vec<_> = lists.filter(|users| !users.is_empty()).collect();
            lists.sort_by_key(Vec::len);
            commonest(lists)
        };
        let merged = || {
            Some(ClusterSettings {
                once_ttl_s: settings().map(|it| it.once_ttl_s).max()?,
                feed_retention_s: settings().map(|it| it.feed_retention_s).max()?,
                request_timeout_ms: commonest(settings().map(|it| it.request_timeout_ms))?,
                write_path: commonest(settings().map(|it| it.write_path))?,
                balance_after_s: BALANCE_AFTER_S,
                local_reads: commonest(settings().map(|it| it.local_reads))?,
                leader_regions: commonest(settings().map(|it| it.leader_regions.clone()))?,
            })
        };
        let mut config = ClusterConfig {
            settings: merged().expect("there is a seed"),
            users: lists(true).or_else(|| lists(false)).unwrap_or_default(),
            ..ClusterConfig::default()
        };
        config.note_from_files(seeds.iter().flat_map(|(_, seed)| seed.from_files.clone()));
        config
    }
}

fn sorted(users: &[User]) -> Vec<User> {
    let mut users = users.to_vec();
    users.sort_by(|a, b| a.name.cmp(&b.name));
    users
}

/// Of those that are equally common, the first.
fn commonest<T: PartialEq + Clone>(items: impl IntoIterator<Item = T>) -> Option<T> {
    let items = Vec::from_iter(items);
    items.iter().min_by_key(|item| Reverse(items.iter().filter(|it| it == item).count())).cloned()
}

impl Config {
    pub fn stated(&self) -> Stated {
        let settings = serde_json::json!({
            "once_ttl_s": self.once_ttl_s,
            "request_timeout_ms": self.request_timeout_ms,
            "write_path": self.write_path,
            "local_reads": self.local_reads,
            "leader_regions": self.leader_regions,
            "feed_retention_s": self.feed_retention_s,
            "balance_after_s": self.balance_after_s,
        });
        let Value::Object(mut settings) = settings else { unreachable!() };
        settings.retain(|_, value| !value.is_null());
        Stated { settings, users: self.users.clone() }
    }

    /// What a cluster would begin with if it were made from this file.
    pub fn seed(&self) -> ClusterConfig {
        let Stated { settings, users } = self.stated();
        let settings = ClusterSettings::default().with(&settings, &self.regions);
        let users = sorted(&users);
        let places =
            (0..).zip(&self.nodes).filter_map(|(id, node)| Some((id, node.place.clone()?)));
        ClusterConfig {
            places: Places(places.collect()),
            settings: settings.expect("validated"),
            from_files: users.iter().map(|user| user.password_hash.clone()).collect(),
            users,
            ..ClusterConfig::default()
        }
    }

    /// Fails if the node must not run with these users.
    pub fn check_suits(&self, users: &[User]) -> anyhow::Result<()> {
        ensure!(
            users.is_empty() || self.has_peer_credentials(),
            "with users, nodes need a way to know each other too: set the three `tls_` files, or \
             the same `cluster_secret` in every node's config"
        );
        match self.exposed_address().filter(|_| users.is_empty()) {
            None => Ok(()),
            Some((key, address)) => bail!(
                "`{key}` is {address}, which other machines can reach, and there are no [[users]], \
                 so anyone could read and change everything. Add users (`onetrip init` writes \
                 configs that have them), or, on a network that you trust, set `allow_no_password \
                 = true`"
            ),
        }
    }

    /// What the operator must know of this file, beside the cluster's values. It reads on from the
    /// node's name, and names no user, since the HTTP port shows it.
    pub fn problem_beside(&self, map: &ClusterMap) -> Option<String> {
        let cluster = ClusterConfig::decode(&map.config)?;
        if let Err(error) = self.check_suits(&cluster.users) {
            return Some(format!("has a config that does not suit the cluster: {error}"));
        }
        let (stated, values) = (self.stated(), cluster.settings.values());
        let settings = stated.settings_for(&self.regions, map.voting_regions());
        let differing = settings.iter().filter(|(key, value)| values[*key] != **value);
        let mut differences: Vec<_> = differing
            .map(|(key, own)| format!("`{key}` is {own} there and {} in the cluster", values[key]))
            .collect();
        if !stated.users.is_empty() && sorted(&stated.users) != sorted(&cluster.users) {
            differences.push("its `users` or their passwords are not the cluster's".into());
        }
        (!differences.is_empty()).then(|| {
            format!(
                "has a config that disagrees with the cluster, and goes by the cluster: {}. Only \
                 `onetrip config` and `onetrip user` change these; delete them from the config",
                differences.join("; ")
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use onetrip_transport::Access;

    use super::*;

    fn seed(once_ttl_s: u64, users: &[&str]) -> ClusterConfig {
        let user = |name: &&str| User {
            name: name.to_string(),
            access: Access::Admin,
            password_hash: format!("pbkdf2-sha256:1:salt:{:064}", 0).try_into().unwrap(),
        };
        ClusterConfig {
            settings: ClusterSettings { once_ttl_s, ..ClusterSettings::default() },
            users: users.iter().map(user).collect(),
            ..ClusterConfig::default()
        }
    }

    #[test]
    fn configs_that_disagree_bring_back_no_revoked_user_and_shorten_no_token() {
        let (edited, as_added) = (seed(60, &["admin", "new"]), seed(600, &["admin", "leaked"]));
        let grown = [(true, edited.clone()), (false, as_added.clone()), (false, as_added)];
        assert_eq!(ClusterConfig::merged(&grown), seed(600, &["admin", "new"]));

        let half_revoked = [seed(60, &["admin", "leaked", "new"]), edited.clone(), seed(60, &[])];
        assert_eq!(ClusterConfig::merged(&half_revoked.map(|seed| (true, seed))), edited);
    }

    #[test]
    fn a_longer_token_life_holds_until_its_last_send_may_have_been_repeated() {
        let mut config = seed(600, &[]);
        let life_s = |config: &ClusterConfig, at_s: Option<u64>| {
            config.live(&[], at_s.map(|at_s| at_s * 1000)).longest_once_ttl_ms / 1000
        };
        config.set(seed(100, &[]).settings, 0);
        config.set(seed(10, &[]).settings, 1000);
        assert_eq!([Some(600), None, Some(700)].map(|at_s| life_s(&config, at_s)), [600, 600, 10]);
        config.set(seed(900, &[]).settings, 2000);
        assert_eq!(life_s(&config, Some(2)), 900);
    }

    #[test]
    fn a_longer_timeout_counts_until_its_last_send_is_over() {
        let mut config = ClusterConfig::default();
        for (at_ms, request_timeout_ms) in [(0, 200_000), (0, 5000), (1000, 100)] {
            config.set(ClusterSettings { request_timeout_ms, ..Default::default() }, at_ms);
        }
        let longest_ms = |at_s: u64| config.longest_request_timeout_ms(at_s * 1000);
        assert_eq!([2, 250, 260].map(longest_ms), [200_000, 10_000, 100]);
    }
}
