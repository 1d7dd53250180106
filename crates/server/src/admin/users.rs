//! The changes that an admin can make to the cluster's users.
//!
//! The tool hashes a password once and may send its request again, so asking for what is already
//! so changes nothing.

use anyhow::{Context, bail, ensure};
use onetrip_gateway::{DEFAULT_USER, Order, Tokens, UserSettings};
use onetrip_protocol::version::Version;
use onetrip_transport::{Access, PasswordHash, User};
use serde::{Deserialize, Serialize};

use crate::config::{ClusterConfig, check_name};

/// The list travels in heartbeats, whenever a node needs the map.
const MOST_USERS: usize = 256;

#[derive(Debug, Serialize, Deserialize)]
pub enum UserChange {
    Add(User),
    Remove {
        name: String,
    },
    /// With `keep_old`, the user has two passwords until `DropOld`.
    Password {
        name: String,
        hash: PasswordHash,
        keep_old: bool,
    },
    DropOld {
        name: String,
    },
}

/// Changes those of a user's settings that it names.
#[derive(Debug, Serialize, Deserialize)]
pub struct SettingsChange {
    pub name: String,
    pub order: Option<Order>,
    pub tokens: Option<Tokens>,
}

impl SettingsChange {
    pub fn apply(&self, config: &mut ClusterConfig) -> anyhow::Result<()> {
        ensure!(
            config.versions.active >= Version::V0_7,
            "users have settings only once the upgrade is finalized; run `onetrip upgrade --finalize`"
        );
        if config.users.is_empty() {
            ensure!(
                self.name == DEFAULT_USER,
                "there are no users, so every connection has the settings of the name {DEFAULT_USER}; change those"
            );
        } else {
            newest(&config.users, &self.name)?;
        }
        let UserSettings { order, tokens } =
            config.user_settings.entry(self.name.clone()).or_default();
        (*order, *tokens) = (self.order.unwrap_or(*order), self.tokens.unwrap_or(*tokens));
        Ok(())
    }
}

/// Drops the settings of users that have gone, which a later user of that name must not inherit.
pub fn drop_unused_settings(ClusterConfig { users, user_settings, .. }: &mut ClusterConfig) {
    user_settings.retain(|name, _| {
        users.iter().any(|user| user.name == *name) || users.is_empty() && name == DEFAULT_USER
    });
}

/// One line of `onetrip user list`.
#[derive(Serialize, Deserialize)]
pub struct Listed {
    pub name: String,
    pub access: Access,
    /// Zero for [`DEFAULT_USER`] in a cluster that has no users.
    pub passwords: usize,
    #[serde(default)]
    pub settings: UserSettings,
}

/// What `onetrip user list` shows. A cluster with no users has a line only if it has settings.
pub fn list_with_settings(config: &ClusterConfig) -> Vec<Listed> {
    let mut listed = list(&config.users);
    if listed.is_empty() && config.user_settings.contains_key(DEFAULT_USER) {
        let (name, settings) = (DEFAULT_USER.into(), UserSettings::default());
        listed.push(Listed { name, access: Access::Admin, passwords: 0, settings });
    }
    for user in &mut listed {
        user.settings = config.user_settings.get(&user.name).copied().unwrap_or_default();
    }
    listed
}

pub fn list(users: &[User]) -> Vec<Listed> {
    let mut users = users.to_vec();
    users.sort_by(|a, b| a.name.cmp(&b.name));
    let listed = |same: &[User]| Listed {
        name: same[0].name.clone(),
        access: same[0].access,
        passwords: same.len(),
        settings: UserSettings::default(),
    };
    users.chunk_by(|a, b| a.name == b.name).map(listed).collect()
}

impl UserChange {
    pub fn apply(&self, users: &mut Vec<User>, is_repeat: bool) -> anyhow::Result<()> {
        match self {
            UserChange::Add(user) if users.contains(user) => {}
            UserChange::Add(user) => {
                check_name(&user.name)?;
                ensure!(
                    newest(users, &user.name).is_err(),
                    "there is a user named {} already; `onetrip user password` gives it a new \
                     password",
                    user.name
                );
                ensure!(
                    list(users).len() < MOST_USERS,
                    "a cluster has {MOST_USERS} users at most; remove one first"
                );
                users.push(user.clone());
            }
            UserChange::Remove { name } => {
                if !is_repeat {
                    newest(users, name)?;
                }
                users.retain(|user| user.name != *name);
            }
            UserChange::Password { name, hash, keep_old } => {
                let user = User { password_hash: hash.clone(), ..newest(users, name)? };
                if !keep_old {
                    keep_only(users, user);
                } else if !users.contains(&user) {
                    ensure!(
                        users.iter().filter(|user| user.name == *name).count() == 1,
                        "{name} has two passwords already; revoke the older with `onetrip user \
                         password {name} --drop-old` first"
                    );
                    users.push(user);
                }
            }
            UserChange::DropOld { name } => {
                let user = newest(users, name)?;
                keep_only(users, user);
            }
        }
        Ok(())
    }
}

/// Gives the user of that name this access and this one password.
pub fn keep_only(users: &mut Vec<User>, user: User) {
    users.retain(|other| other.name != user.name || *other == user);
    if !users.contains(&user) {
        users.push(user);
    }
}

/// Refuses a change after which nobody could make another, or anybody could.
pub fn check_admin_is_left(before: &[User], after: &[User]) -> anyhow::Result<()> {
    let has_admin = |users: &[User]| users.iter().any(|user| user.access == Access::Admin);
    match before {
        _ if before == after || has_admin(after) => Ok(()),
        [] => bail!("the first user must be an admin, since others then need a password too"),
        _ => bail!("the cluster would have no admin; add another admin first"),
    }
}

fn newest(users: &[User], name: &str) -> anyhow::Result<User> {
    let user = users.iter().rfind(|user| user.name == name).cloned();
    user.with_context(|| format!("there is no user named {name:?}; `onetrip user list` lists them"))
}
