//! Reading and changing the cluster's users and settings, and giving a cluster its first.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use onetrip_driver::Sent;
use onetrip_gateway::{Lease, UserSettings};
use onetrip_pacing::time_awake;
use onetrip_protocol::node::{ClusterId, ClusterMap, Member, Node};
use onetrip_protocol::version::Version;
use onetrip_transport::{Access, User};
use serde::{Deserialize, Serialize};

use super::map::{Asked, update_as_asked};
use super::seeding;
use super::users::{self, SettingsChange, UserChange};
use crate::config::{ClusterConfig, Stated, Values};
use crate::node::{Answer, Question, Server, ask_each};

/// A node's clock may run a little slower than ours.
const LEASE_MARGIN: Duration = Duration::from_millis(250);
const REMOVAL_SPREADS_WITHIN: Duration = Duration::from_secs(60);
const CONFIRM_WITHIN: Duration = Duration::from_secs(15);
/// A change of the map reads and then writes it, and each can take two. With a shorter timeout, not
/// even that setting could be changed again.
const ROUND_TRIPS_IN_A_TIMEOUT: u64 = 4;

const MALFORMED: &str = "malformed change; use `onetrip user` or `onetrip config`";

/// What the operator's tool sends.
#[derive(Serialize, Deserialize)]
pub struct ChangeRequest<C = Change> {
    pub change: C,
    /// No map that is newer than this is changed. The request may lie in a paused node while the
    /// tool turns to another, and must not later bring back a password that has been revoked since.
    pub seen_version: u64,
    /// An earlier send may have made the change.
    #[serde(default)]
    pub is_repeat: bool,
}

/// With `now`, a shorter `once_ttl_s` holds for new tokens at once.
#[derive(Debug, Serialize, Deserialize)]
pub enum Change {
    User(UserChange),
    Set {
        key: String,
        value: String,
        now: bool,
    },
    /// Takes over what a config file states, and leaves other users and settings as they are.
    Apply {
        stated: Stated,
        now: bool,
    },
    /// Keeps the times that the backup's cluster had promised, and revokes what it had revoked. A
    /// new cluster begins with what its configs say, and those may be years old.
    Restore {
        cluster: ClusterId,
        former: Box<ClusterConfig>,
        /// The nodes whose notes of revoked passwords need not be heard.
        #[serde(default)]
        without: Vec<String>,
    },
    /// With `new_user`, that user is added in the same step.
    UserSettings {
        change: SettingsChange,
        new_user: Option<User>,
    },
}

impl Change {
    fn apply(
        &self,
        config: &mut ClusterConfig,
        server: &Server,
        is_repeat: bool,
    ) -> anyhow::Result<()> {
        let map = server.client().expect("a node with a map has one").map();
        let (values, now) = match self {
            Change::User(change) => return change.apply(&mut config.users, is_repeat),
            Change::UserSettings { change, new_user } => {
                if let Some(user) = new_user {
                    UserChange::Add(user.clone()).apply(&mut config.users, is_repeat)?;
                }
                return change.apply(config);
            }
            Change::Set { key, value, now } => {
                ensure!(!now || key == "once_ttl_s", "--now is only for `once_ttl_s`");
                (Values::from_iter([(key.clone(), config.settings.parse(key, value)?)]), *now)
            }
            Change::Restore { former, .. } => {
                revoke_as_before(config, former)?;
                // The gates are shut by now.
                config.is_unused = false;
                // A batch that a release before 0.5.0 has run may be repeated here.
                let served_until_ms = former.finalized_by_ms.map(|ms| ms.min(date_ms(server)));
                config.finalized_by_ms = config.finalized_by_ms.max(served_until_ms);
                for (name, &settings) in &former.user_settings {
                    config.user_settings.entry(name.clone()).or_insert(settings);
                }
                let (own, former) = (&config.settings, &former.settings);
                let longest = [
                    ("once_ttl_s", own.once_ttl_s.max(former.once_ttl_s)),
                    ("feed_retention_s", own.feed_retention_s.max(former.feed_retention_s)),
                ];
                (
                    longest.map(|(key, value)| (key.into(), value.into())).into_iter().collect(),
                    false,
                )
            }
            Change::Apply { stated, now } => {
                stated.users.iter().for_each(|it| users::keep_only(&mut config.users, it.clone()));
                config.note_from_files(stated.users.iter().map(|it| it.password_hash.clone()));
                (stated.settings_for(&server.config.regions, map.voting_regions()), *now)
            }
        };
        let settings = config.settings.with(&values, map.voting_regions())?;
        // The earlier release would drop it.
        ensure!(
            config.versions.active >= Version::V0_7
                || settings.balance_after_s == config.settings.balance_after_s,
            "`balance_after_s` can be set only after `onetrip upgrade --finalize`, and no shard \
             moves by itself until then; nothing was changed"
        );
        let round_trip_ms = server.node_state().longest_round_trip().as_millis() as u64;
        let least_ms = ROUND_TRIPS_IN_A_TIMEOUT * round_trip_ms;
        ensure!(
            settings.request_timeout_ms >= least_ms.min(config.settings.request_timeout_ms),
            "these regions are up to {round_trip_ms} ms apart, so `request_timeout_ms` must be at \
             least {least_ms}; nothing was changed"
        );
        config.set(settings, date_ms(server));
        config.former_once_ttl.take_if(|_| now && values.contains_key("once_ttl_s"));
        Ok(())
    }
}

/// No password is taken from the backup, since it may have been revoked after that.
fn revoke_as_before(config: &mut ClusterConfig, former: &ClusterConfig) -> anyhow::Result<()> {
    let is_revoked = |user: &User| former.has_revoked(&user.password_hash);
    // It may be the one that the restore itself has logged in with.
    if let Some(User { name, .. }) =
        config.users.iter().find(|user| user.access == Access::Admin && is_revoked(user))
    {
        bail!(
            "{name} has its password from an old config, and that has been revoked; give it \
             another with `onetrip user password {name}`"
        );
    }
    config.users.retain(|user| !is_revoked(user));
    config.note_from_files(former.from_files.iter().cloned());
    Ok(())
}

/// The newest values, which this node may not have heard of yet.
pub async fn read(server: &Server) -> anyhow::Result<ClusterConfig> {
    let map = super::map::read(server).await?;
    Ok(seeding::config_so_far(server, &map).await.0)
}

/// Returns once no node serves data by the values from before, with what the operator should know.
pub async fn change(server: &Arc<Server>, sent: Sent, json: &str) -> anyhow::Result<Vec<String>> {
    let request = serde_json::from_str(json).ok().context(MALFORMED)?;
    // On a task of its own, so that a change that commits is spread even if its caller has gone.
    tokio::spawn(make(server.clone(), sent, request)).await?
}

/// The same for a caller on the peer port, which knows this node only by its address.
pub async fn change_for_node(
    server: Arc<Server>,
    sent: Sent,
    name: &str,
    json: &str,
) -> anyhow::Result<Vec<String>> {
    ensure!(name == server.config.name, "the node at that address is not {name}");
    change(&server, sent, json).await
}

/// Fails if the change would, and changes nothing.
pub async fn try_out(server: &Server, json: &str) -> anyhow::Result<()> {
    let change = serde_json::from_str(json).ok().context(MALFORMED)?;
    let Some(edit) = prepare(server, &change, false).await? else { return Ok(()) };
    edit(&mut read(server).await?)
}

/// Gathers what the change depends on. `None` if there is nothing to do.
async fn prepare(
    server: &Server,
    change: &Change,
    is_repeat: bool,
) -> anyhow::Result<Option<impl Fn(&mut ClusterConfig) -> anyhow::Result<()>>> {
    let own = server.node_state().map.as_ref().map(|map| map.cluster);
    let seeds = match change {
        // A cluster that is only rolled back has newer users and settings than its backup.
        Change::Restore { cluster, .. } if Some(*cluster) == own => return Ok(None),
        // The nodes' notes know of revocations since the backup too.
        Change::Restore { without, .. } => seeding::all_seeds(server, without).await?,
        _ => Default::default(),
    };
    Ok(Some(move |config: &mut ClusterConfig| {
        let before = config.users.clone();
        seeds.values().try_for_each(|seed| revoke_as_before(config, seed))?;
        change.apply(config, server, is_repeat)?;
        users::drop_unused_settings(config);
        users::check_admin_is_left(&before, &config.users)?;
        match before == config.users {
            true => Ok(()),
            false => server.config.check_suits(&config.users),
        }
    }))
}

async fn make(
    server: Arc<Server>,
    sent: Sent,
    request: ChangeRequest,
) -> anyhow::Result<Vec<String>> {
    let ChangeRequest { change, seen_version, is_repeat } = request;
    let Some(edit) = prepare(&server, &change, is_repeat).await? else { return Ok(Vec::new()) };
    let (map, config) = update(&server, Asked { sent, seen_version }, edit).await?;
    tracing::info!(?change, version = map.version, "the cluster's users and settings have this");
    let away = wait_until_in_force(&server, &map).await?;
    if let Change::Restore { former, .. } = &change {
        return Ok(differences_from_backup(&config, former));
    }
    let mut notes = Vec::from_iter((!away.is_empty()).then(|| {
        format!("{} did not answer, and will serve no data before hearing of this", away.join(", "))
    }));
    let (now_ms, ttl_s) = (date_ms(&server), config.settings.once_ttl_s);
    if let Some(former) = config.former_ttl_at(Some(now_ms)).filter(|it| it.ttl_s > ttl_s) {
        notes.push(format!(
            "for another {} s, new ONCE tokens are still kept for {} s, since sends from before \
             `once_ttl_s` was lowered may be repeated until then",
            (former.until_ms - now_ms) / 1000,
            former.ttl_s
        ));
    }
    Ok(notes)
}

/// Neither side is known to be right: the backup too may have a password that was revoked later.
fn differences_from_backup(own: &ClusterConfig, former: &ClusterConfig) -> Vec<String> {
    let formers = former.settings.values();
    let differing = own.settings.values().into_iter().filter(|(key, it)| formers[key] != *it);
    let mut notes = Vec::from_iter(differing.map(|(key, value)| {
        format!(
            "`{key}` is {value} here, and was {} at the backup; see `onetrip config`",
            formers[&key]
        )
    }));
    let mut compare = |users: &[User], others: &[User], what| {
        let apart = Vec::from_iter(users.iter().filter(|it| !others.contains(it)).cloned());
        let names = Vec::from_iter(users::list(&apart).into_iter().map(|user| user.name));
        if !names.is_empty() {
            notes.push(format!("{what}: {}; see `onetrip user`", names.join(", ")));
        }
    };
    compare(
        &own.users,
        &former.users,
        "these users have passwords that they did not have at the backup",
    );
    compare(
        &former.users,
        &own.users,
        "these users had passwords at the backup that are not valid here",
    );
    for name in BTreeSet::from_iter(own.user_settings.keys().chain(former.user_settings.keys())) {
        let [here, then] =
            [own, former].map(|it| it.user_settings.get(name).copied().unwrap_or_default());
        let show =
            |it: UserSettings| format!("order={} tokens={}", it.order.name(), it.tokens.name());
        if here != then {
            notes.push(format!(
                "{name} had {} at the backup, and not here; see `onetrip user set`",
                show(then)
            ));
        } else if here != UserSettings::default() {
            notes.push(format!("{name} now has {}, as at the backup", show(here)));
        }
    }
    notes
}

async fn update(
    server: &Server,
    asked: Asked,
    edit: impl Fn(&mut ClusterConfig) -> anyhow::Result<()>,
) -> anyhow::Result<(ClusterMap, ClusterConfig)> {
    let edit = &edit;
    let edited = |map: ClusterMap| async move {
        let mut config = seeding::agreed_config(server, &map).await?;
        edit(&mut config)?;
        Ok(map.with_config(config.encode()))
    };
    let map = update_as_asked(server, asked, edited).await?;
    let config = ClusterConfig::agreed_in(&map)?;
    Ok((map, config))
}

/// Waits until each node has the map, or has lost its [`Lease`]. Returns the names of the latter.
///
/// A lease needs answers from a majority of regions. Once the nodes that may lack the map are in
/// too few regions to give each other those, none of them can renew its lease without getting it.
pub async fn wait_until_in_force(server: &Server, map: &ClusterMap) -> anyhow::Result<Vec<String>> {
    let mut silent: Vec<&Member> = map.present().collect();
    let names = |nodes: &[&Member]| Vec::from_iter(nodes.iter().map(|node| node.name.clone()));
    let (began, mut leases_end) = (Instant::now(), None);
    while !silent.is_empty() && leases_end.is_none_or(|end| time_awake() < end) {
        let questions = silent.iter().map(|node| (node.id, Question::HasMap(map.version)));
        let answers = ask_each(server, questions.collect()).await;
        silent.retain(|node| !matches!(answers.get(&node.id), Some(Answer::HasMap(true))));
        if !map.is_majority(silent.iter().map(|node| node.id)) {
            leases_end.get_or_insert(time_awake() + Lease::LENGTH + LEASE_MARGIN);
        } else {
            ensure!(
                began.elapsed() < CONFIRM_WITHIN,
                "the change is made, but these nodes do not answer, and go by the old values until \
                 they hear of it: {}. Start them, or remove them from the cluster",
                names(&silent).join(", ")
            );
        }
    }
    // Nodes that have just been removed cannot be asked, and may renew their leases for a while.
    if server.in_force.last_removal.lock().is_some_and(|at| at.elapsed() < REMOVAL_SPREADS_WITHIN) {
        let end = leases_end.unwrap_or_default() + Duration::from_micros(Node::SEATED_FOR_US);
        tokio::time::sleep(end.saturating_sub(time_awake())).await;
    }
    Ok(names(&silent))
}

fn date_ms(server: &Server) -> u64 {
    server.client().expect("a node with a map has one").date_ms()
}

#[test]
fn a_restore_names_the_users_settings_that_it_has_taken_over_or_dropped() {
    let config =
        |users| serde_json::from_str(&format!(r#"{{"user_settings": {{{users}}}}}"#)).unwrap();
    let own = config(r#""default": {"order": "tag"}"#);
    let former = config(r#""default": {"order": "tag"}, "game": {"tokens": "required"}"#);
    let notes = differences_from_backup(&own, &former);
    assert!(notes[0].starts_with("default now has order=tag"), "{notes:?}");
    assert!(notes[1].starts_with("game had order=connection tokens=required"), "{notes:?}");
}
