//! `onetrip user` and `onetrip config`: what belongs to the cluster, and not to a node's config.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use onetrip_gateway::{Order, Tokens};
use onetrip_protocol::codec;
use onetrip_transport::{Access, Dialer, User};
use serde_json::Value;

use super::changing::Attempt;
use super::choosing::{KEEP_TRYING, for_up_to, keep_trying};
use super::connection::Target;
use super::password::hash_of_input;
use crate::admin::{
    Change, ChangeRequest, ListedUser, SettingsChange, UNKNOWN_SUBCOMMAND, UserChange,
};
use crate::backup::file::Summary;
use crate::config::{ClusterConfig, ClusterSettings, Config, Versions};
use crate::node::NodeCall;

const ACCESS_NAMES: [(&str, Access); 3] =
    [("read-only", Access::ReadOnly), ("read-write", Access::ReadWrite), ("admin", Access::Admin)];

#[derive(clap::Args)]
pub struct UserArgs {
    #[command(subcommand)]
    action: UserAction,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum UserAction {
    /// Lists the users, with what each may do and its settings
    List,
    /// Adds a user, whose password is read from standard input
    Add {
        name: String,
        #[arg(long, value_parser = ACCESS_NAMES.map(|(name, _)| name))]
        access: String,
        #[command(flatten)]
        settings: SettingsArgs,
    },
    /// Changes a user's settings, for its open connections too. If the cluster has no users, the
    /// name "default" stands for everybody
    #[command(group = clap::ArgGroup::new("any").args(["order", "tokens"]).required(true).multiple(true))]
    Set {
        name: String,
        #[command(flatten)]
        settings: SettingsArgs,
    },
    /// Removes a user, and ends its connections
    Remove { name: String },
    /// Gives a user the password on standard input, and ends the connections that used the old one
    Password {
        name: String,
        /// Leaves the old password valid too, while you move the clients over
        #[arg(long)]
        keep_old: bool,
        /// Reads no password, and revokes the one that --keep-old kept
        #[arg(long, conflicts_with = "keep_old")]
        drop_old: bool,
    },
}

#[derive(clap::Args)]
struct SettingsArgs {
    /// With "connection", the default, a command with a key that has no {tag} keeps its place among
    /// all of its connection's. With "tag", only commands that share a tag or a key keep their
    /// order, which is quicker
    #[arg(long, value_parser = Order::ALL.map(Order::name))]
    order: Option<String>,
    /// With "required", a write outside ONCE and BATCH is refused, since a library's repeat of it
    /// could be applied twice. The default is "optional"
    #[arg(long, value_parser = Tokens::ALL.map(Tokens::name))]
    tokens: Option<String>,
}

impl SettingsArgs {
    fn of_user(self, name: String) -> SettingsChange {
        let order = Order::ALL.into_iter().find(|it| Some(it.name()) == self.order.as_deref());
        let tokens = Tokens::ALL.into_iter().find(|it| Some(it.name()) == self.tokens.as_deref());
        SettingsChange { name, order, tokens }
    }
}

#[derive(clap::Args)]
pub struct ConfigArgs {
    #[command(subcommand)]
    action: ConfigAction,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum ConfigAction {
    /// Prints the value of one of the cluster's settings, or lists them all
    Get { key: Option<String> },
    /// Changes one of the cluster's settings on every node
    Set {
        key: String,
        #[arg(allow_negative_numbers = true)]
        value: String,
        #[command(flatten)]
        haste: Haste,
    },
    /// Gives the cluster the users and the cluster's settings that a node's config lists, and
    /// leaves the others. Run it on that node's machine: it needs the node's key, and no password
    Apply {
        file: PathBuf,
        #[command(flatten)]
        haste: Haste,
    },
}

#[derive(clap::Args)]
struct Haste {
    /// Gives new tokens a shorter once_ttl_s at once. A send from before may then be applied twice
    /// if it is repeated for longer than that
    #[arg(long)]
    now: bool,
}

pub fn user(UserArgs { action, target }: UserArgs) -> anyhow::Result<()> {
    let (done, change) = match action {
        UserAction::List => return list_users(&target),
        UserAction::Add { name, access, settings } => {
            let access = ACCESS_NAMES.iter().find(|it| it.0 == access).expect("clap checked it").1;
            let user = User { name: name.clone(), access, password_hash: hash_of_input()? };
            let change = match settings.of_user(name.clone()) {
                SettingsChange { order: None, tokens: None, .. } => {
                    Change::User(UserChange::Add(user))
                }
                change => Change::UserSettings { change, new_user: Some(user) },
            };
            (format!("added {name}"), change)
        }
        UserAction::Set { name, settings } => {
            let done = format!("{name} has the new settings");
            (done, Change::UserSettings { change: settings.of_user(name), new_user: None })
        }
        UserAction::Remove { name } => {
            let done = format!("removed {name}, and ended its connections");
            (done, Change::User(UserChange::Remove { name }))
        }
        UserAction::Password { name, drop_old: true, .. } => {
            let done = format!("only the newest password of {name} is valid");
            (done, Change::User(UserChange::DropOld { name }))
        }
        UserAction::Password { name, keep_old, .. } => {
            let old = if keep_old { "is valid until --drop-old" } else { "is revoked" };
            let done = format!("{name} has the new password, and the old one {old}");
            (done, Change::User(UserChange::Password { name, hash: hash_of_input()?, keep_old }))
        }
    };
    report(&done, ask(&target, "USER", &change)?);
    Ok(())
}

fn list_users(target: &Target) -> anyhow::Result<()> {
    let users: Vec<ListedUser> = target.ask(|node| node.administer(&["USER", "LIST"]))?;
    if users.iter().all(|user| user.passwords == 0) {
        eprintln!("there are no users, so no password is asked, and everybody is an admin");
    }
    let width = users.iter().map(|user| user.name.len()).max().unwrap_or(0);
    for ListedUser { name, access, passwords, settings } in users {
        let access = ACCESS_NAMES.iter().find(|it| it.1 == access).map_or("?", |it| it.0);
        let note = if passwords > 1 { "  (two passwords)" } else { "" };
        let (order, tokens) = (settings.order.name(), settings.tokens.name());
        println!("{name:width$}  {access:10}  order={order:10}  tokens={tokens}{note}");
    }
    Ok(())
}

pub fn config(ConfigArgs { action, target }: ConfigArgs) -> anyhow::Result<()> {
    match action {
        ConfigAction::Get { key } => {
            let all: ClusterSettings = target.ask(|node| node.administer(&["CONFIG", "GET"]))?;
            match key.map(|key| all.get(&key)).transpose()? {
                Some(Value::String(text)) => println!("{text}"),
                Some(number) => println!("{number}"),
                None => all.values().iter().for_each(|(key, value)| println!("{key} = {value}")),
            }
        }
        ConfigAction::Set { key, value, haste: Haste { now } } => {
            let done = format!("{key} is now {value:?}");
            report(&done, ask(&target, "CONFIG", &Change::Set { key, value, now })?);
        }
        ConfigAction::Apply { file, haste: Haste { now } } => apply(&file, now)?,
    }
    Ok(())
}

/// What has a cluster that is being restored keep the promises of the one that was backed up.
pub(super) fn change_for_restore(backup: &Summary, without: Vec<String>) -> anyhow::Result<Change> {
    let text = &backup.config.0;
    // A backup of 0.1.0 has no settings, but the nodes' notes may still know of revocations.
    let mut former = if text.is_empty() {
        let settings = ClusterSettings { once_ttl_s: 0, feed_retention_s: 0, ..Default::default() };
        ClusterConfig { settings, ..Default::default() }
    } else {
        serde_json::from_str(text).ok().context("the backup's settings are damaged")?
    };
    if Versions::is_of_earlier_release(&backup.config) {
        former.finalized_by_ms = Some(u64::MAX);
    }
    Ok(Change::Restore { cluster: backup.cluster, former: former.into(), without })
}

/// Fails if the cluster would refuse the change.
pub(super) fn try_out(target: &Target, change: &Change) -> anyhow::Result<()> {
    let request = ["CONFIG", "TRY", &serde_json::to_string(change)?];
    match target.keep_asking(for_up_to(KEEP_TRYING), |node| node.administer(&request)) {
        // A node of release 0.5.0 cannot tell.
        Err(error) if error.to_string().contains(UNKNOWN_SUBCOMMAND) => Ok(()),
        outcome => outcome,
    }
}

pub(super) fn follow_backup(
    target: &Target,
    backup: &Summary,
    change: &Change,
) -> anyhow::Result<()> {
    let differences = keep_trying(for_up_to(KEEP_TRYING), || ask(target, "CONFIG", change))?;
    if !backup.config.0.is_empty() {
        differences.iter().for_each(|note| eprintln!("note: {note}"));
    }
    Ok(())
}

fn ask(target: &Target, verb: &str, change: &Change) -> anyhow::Result<Vec<String>> {
    target.change(|node, Attempt { seen_version, is_repeat }| {
        let request = serde_json::to_string(&ChangeRequest { change, seen_version, is_repeat })?;
        node.administer(&[verb, "CHANGE", &request])
    })
}

fn report(done: &str, notes: Vec<String>) {
    println!("{done}");
    notes.iter().for_each(|note| eprintln!("note: {note}"));
}

/// This goes through the peer port, as a node, so it works when no admin's password is known.
fn apply(file: &Path, now: bool) -> anyhow::Result<()> {
    let config = Config::load(file)?;
    let stated = config.stated();
    if stated.settings.is_empty() && stated.users.is_empty() {
        println!("{} lists no users and none of the cluster's settings", file.display());
        return Ok(());
    }
    let mut address = config.peer_listen;
    match address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    // This goes to one node, and is never repeated at another.
    let request = ChangeRequest {
        change: Change::Apply { stated, now },
        seen_version: u64::MAX,
        is_repeat: false,
    };
    let change = serde_json::to_string(&request)?;
    let request = codec::encode(&NodeCall::ChangeConfig { node: config.name.clone(), change });
    let dialer = Dialer::member(None, None, config.region(), &config.security()?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let answer =
        runtime.block_on(dialer.call(&address.to_string(), &request)).with_context(|| {
            format!(
                "cannot reach {} at {address}; run this on its machine, while it runs",
                config.name
            )
        })?;
    ensure!(!answer.is_empty(), "the node at {address} runs another version");
    let notes = codec::decode::<Result<_, String>>(&answer)?.map_err(|why| anyhow!(why))?;
    report(&format!("the cluster has the users and settings in {}", file.display()), notes);
    Ok(())
}
