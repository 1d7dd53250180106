//! `onetrip init`: the configs, certificates and passwords of a new cluster, or of one more node.

mod authority;
mod kubernetes;
mod seats;

use std::fs::{self, DirBuilder, File};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use clap::builder::ArgPredicate;
use onetrip_storage::durable::{folder_of, replace_operators_file};
use onetrip_transport::{Access, Authority, PasswordHash, Secret, User};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::config::{BootstrapNode, Config, default_shards};
use crate::places::Survival;

/// Everything that `--add` needs to know of what was made before.
const PLAN_FILE: &str = "plan.toml";
/// The count can never change, so it leaves room to grow.
const LEAST_SHARDS: u16 = 256;
/// `default` is the user that Redis clients mean when they give a password alone.
const USERS: [(&str, Access); 3] =
    [("admin", Access::Admin), ("default", Access::ReadWrite), ("reader", Access::ReadOnly)];

#[derive(clap::Args)]
pub struct Args {
    /// Where to write. Keep this folder safe, and copy to each machine only its own subfolder
    #[arg(long)]
    dir: PathBuf,
    /// A node of a new cluster, by its region and the DNS name or IP address of its machine. Repeat
    /// for each
    #[arg(
        long,
        value_name = "REGION=HOST",
        required_unless_present_any = ["add", "rotate_ca", "kubernetes"],
        conflicts_with = "add"
    )]
    node: Vec<String>,
    /// One more node, for the cluster that was made in this folder
    #[arg(long, value_name = "REGION=HOST")]
    add: Option<String>,
    /// A voting region of a new cluster on Kubernetes, with its number of nodes. Repeat for each.
    /// Other regions must find its pods as POD.DOMAIN [default DOMAIN:
    /// onetrip-REGION-peers.onetrip.svc.cluster.local]
    #[arg(long, value_name = "REGION=NODES[@DOMAIN]")]
    #[arg(conflicts_with_all = ["node", "add", "rotate_ca", "copies", "data_dir", "port", "no_tls"])]
    kubernetes: Vec<String>,
    /// Takes one step of replacing the certificate authority of that cluster
    #[arg(long, value_name = "STEP")]
    #[arg(conflicts_with_all = ["node", "add", "copies", "shards", "data_dir", "port", "no_tls"])]
    rotate_ca: Option<authority::Step>,
    /// How many copies of the data to keep, which can never change: 1, 3, 5 or 7 [default: one in
    /// each region, and more if that makes fewer than three, or an even number]
    #[arg(long, conflicts_with = "add")]
    copies: Option<usize>,
    /// Can never change, and is the most nodes that a region can use [default: 8 for each node of
    /// the largest region, and 256 at least]
    #[arg(long, conflicts_with = "add")]
    shards: Option<u16>,
    /// Each node keeps its data in a folder of its name under this one
    #[arg(long, default_value = "/var/lib/onetrip", conflicts_with = "add")]
    data_dir: PathBuf,
    /// The first node on a host takes this Redis port, the HTTP port 1000 above it and the peer
    /// port 2000 above it. Further nodes on that host count up from there
    #[arg(long, default_value_t = 7001, conflicts_with = "add")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=60_000))]
    port: u16,
    /// Leaves all traffic unencrypted, passwords included
    #[arg(long, conflicts_with = "add")]
    no_tls: bool,
    /// For this long, `onetrip bootstrap` needs no confirmation, and the cluster gains no node
    /// [default: 60, or 1800 with --kubernetes]
    #[arg(long, value_name = "SECONDS", conflicts_with = "add", hide_default_value = true)]
    #[arg(default_value_t = 60, default_value_if("kubernetes", ArgPredicate::IsPresent, "1800"))]
    bootstrap_within: u32,
}

#[derive(Serialize, Deserialize)]
struct Plan {
    shards: u16,
    data_dir: PathBuf,
    port: u16,
    /// Takes the place of certificates in a cluster without TLS.
    cluster_secret: Option<Secret>,
    /// How many of `nodes` the cluster began with.
    #[serde(rename = "founders")]
    bootstrap_nodes: usize,
    /// See [`Config::bootstrap_before`].
    #[serde(default)]
    bootstrap_before: u64,
    nodes: Vec<Machine>,
    users: Vec<User>,
}

#[derive(Serialize, Deserialize)]
struct Machine {
    name: String,
    region: String,
    /// Its region in the configs, if the one that the operator named holds several copies. A node
    /// that is added there has none, since it may yet replace a node of any seat.
    seat: Option<String>,
    host: String,
    redis_port: u16,
}

/// Files by their path in the folder. All are made and checked before any is written.
type Files = Vec<(PathBuf, Vec<u8>)>;

pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(step) = args.rotate_ca {
        return authority::rotate(&args.dir, step);
    }
    match &args.add {
        Some(node) => add(&args.dir, node),
        None => create(&args),
    }
}

fn create(args: &Args) -> anyhow::Result<()> {
    let dir = args.dir.display();
    ensure!(
        fs::read_dir(&args.dir).map_or(true, |mut entries| entries.next().is_none()),
        "{dir} is not empty; nothing was changed. Choose a new folder, or use --add to give its \
         cluster a node"
    );
    let passwords = USERS.map(|(name, access)| (name, access, Secret::random()));
    let user = |(name, access, password): &(&str, Access, Secret)| User {
        name: name.to_string(),
        access: *access,
        password_hash: PasswordHash::of(password.expose()),
    };
    let mut plan = Plan {
        shards: LEAST_SHARDS,
        data_dir: args.data_dir.clone(),
        port: args.port,
        cluster_secret: args.no_tls.then(Secret::random),
        bootstrap_nodes: args.node.len(),
        bootstrap_before: match args.bootstrap_within {
            0 => 0,
            seconds => UNIX_EPOCH.elapsed()?.as_secs() + u64::from(seconds),
        },
        nodes: Vec::new(),
        users: passwords.iter().map(user).collect(),
    };
    let mut files: Files = passwords
        .iter()
        .map(|(name, _, password)| (format!("{name}.password").into(), password.expose().into()))
        .collect();
    let authority = (!args.no_tls).then(Authority::generate).transpose()?;
    let mut tls = None;
    if let Some(authority) = authority {
        let own = authority.certificate()?;
        files.extend([
            ("ca.pem".into(), own.pem.clone().into()),
            ("ca.key".into(), own.key.expose().into()),
        ]);
        tls = Some((authority, own.pem));
    }
    if let Some(tls) = tls.as_ref().filter(|_| !args.kubernetes.is_empty()) {
        return kubernetes::create(args, &plan, tls, files);
    }
    args.node.iter().try_for_each(|node| plan.push(node))?;
    seats::assign(&mut plan.nodes, args.copies)?;
    plan.shards = args.shards_for(plan.nodes.iter().map(Machine::seat));
    for node in &plan.nodes {
        files.extend(plan.files_of(node, tls.as_ref())?);
    }
    plan.write(&args.dir, files)?;

    println!(
        "Wrote {dir}. Copy each node's folder to its machine, and there run: onetrip serve \
         --config onetrip.toml\n"
    );
    for node in &plan.nodes {
        println!("  {dir}/{:<14} Redis at {}", node.name, node.address(0));
    }
    println!("\n{}", plan.survival()?);
    println!(
        "\nThe users are admin, default (reads and writes) and reader; see {dir}/*.password. \
         Then create the cluster, once:\n"
    );
    let tls = if args.no_tls { String::new() } else { format!(" --tls-ca {dir}/ca.pem") };
    println!(
        "  onetrip bootstrap --at {} --user admin --password-file {dir}/admin.password{tls}",
        plan.nodes[0].address(0)
    );
    Ok(())
}

fn read(dir: &Path, name: &str) -> anyhow::Result<String> {
    let path = dir.join(name);
    onetrip_transport::read_text_file(&path).with_context(|| {
        format!("cannot read {}; --dir must be the folder that init made", path.display())
    })
}

fn add(dir: &Path, node: &str) -> anyhow::Result<()> {
    let mut plan = Plan::read(dir)?;
    let tls = match plan.cluster_secret {
        None => Some((Authority::from_key(&read(dir, "ca.key")?)?, read(dir, "ca.pem")?)),
        Some(_) => None,
    };
    plan.push(node)?;
    let node = &plan.nodes[plan.nodes.len() - 1];
    plan.write(dir, plan.files_of(node, tls.as_ref())?)?;
    let Machine { name, region, .. } = node;
    println!(
        "Wrote {}/{name}. Copy it to its machine and start the node; then, as an admin, run:\n",
        dir.display()
    );
    let peer = node.address(Machine::PEER);
    println!("  onetrip node add {name} --region {region} --peer {peer}");
    if plan.nodes.iter().take(plan.bootstrap_nodes).all(|node| node.region != *region) {
        println!(
            "\nIf the cluster has nothing in {region} yet, first run `onetrip region add {region} \
             --gateways-only`. Or, to move a copy of the data there, run this instead, with each \
             new node:\n\n  onetrip region move REGION --to {region} --with {name}={peer}"
        );
    }
    Ok(())
}

impl Args {
    /// `seats` has each first node's.
    fn shards_for<'a>(&self, seats: impl Iterator<Item = &'a str> + Clone) -> u16 {
        self.shards.unwrap_or_else(|| default_shards(seats).max(LEAST_SHARDS))
    }
}

impl Machine {
    const HTTP: u16 = 1000;
    const PEER: u16 = 2000;

    fn seat(&self) -> &str {
        self.seat.as_ref().unwrap_or(&self.region)
    }

    /// A new certificate, and its key.
    fn credentials(&self, authority: &Authority) -> anyhow::Result<Files> {
        let own = authority.issue(&self.name, &[&self.host, "localhost", "127.0.0.1"])?;
        let path = |file| Path::new(&self.name).join(file);
        Ok(vec![(path("node.key"), own.key.expose().into()), (path("node.pem"), own.pem.into())])
    }

    fn address(&self, offset: u16) -> String {
        let port = self.redis_port + offset;
        if self.host.contains(':') {
            format!("[{}]:{port}", self.host)
        } else {
            format!("{}:{port}", self.host)
        }
    }

    /// Every interface, since a machine's public address is often not one of its own.
    fn listen(&self, offset: u16) -> String {
        let ip = match self.host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(ip, self.redis_port + offset).to_string()
    }
}

impl Plan {
    fn read(dir: &Path) -> anyhow::Result<Plan> {
        let plan = toml::from_str(&read(dir, PLAN_FILE)?).ok();
        plan.with_context(|| format!("{PLAN_FILE} is damaged"))
    }

    fn push(&mut self, text: &str) -> anyhow::Result<()> {
        let is_host = |host: &str| {
            host.parse::<IpAddr>().is_ok()
                || !host.is_empty()
                    && host.chars().all(|c| c.is_ascii_alphanumeric() || "-.".contains(c))
        };
        let (region, host) =
            text.split_once('=').filter(|(_, host)| is_host(host)).with_context(|| {
                format!(
                    "{text:?} is not REGION=HOST, such as us-east=10.0.0.1; ports are chosen with \
                     --port"
                )
            })?;
        let name = format!(
            "{region}-{}",
            1 + self.nodes.iter().filter(|node| node.region == region).count()
        );
        let redis_port =
            self.port + self.nodes.iter().filter(|node| node.host == host).count() as u16;
        let (region, host) = (region.into(), host.into());
        self.nodes.push(Machine { name, region, seat: None, host, redis_port });
        Ok(())
    }

    /// What `onetrip status` will say once all the first nodes run.
    fn survival(&self) -> anyhow::Result<String> {
        let config = Config::parse(&self.config_of(&self.nodes[0])?)?;
        let map = config.bootstrap_config().map(0);
        let shards = (0..map.shards()).map(|shard| map.owners(shard).to_vec());
        let sentence = Survival::of(&map, &config.seed().places, shards, |_, _| true)
            .sentence(map.regions.len());
        Ok(match map.regions.len() {
            1 => format!("{sentence}. Three nodes or more can keep three copies."),
            copies => format!("It keeps {copies} copies; {sentence}."),
        })
    }

    /// `tls` has the authority that issues its certificate, and the PEM of those that it trusts.
    fn files_of(&self, node: &Machine, tls: Option<&(Authority, String)>) -> anyhow::Result<Files> {
        let config = self.config_of(node)?;
        Config::parse(&config).context("these nodes do not make a cluster; nothing was written")?;
        let path = |file| Path::new(&node.name).join(file);
        let mut files = vec![(path("onetrip.toml"), config.into_bytes())];
        if let Some((authority, trusted)) = tls {
            files.push((path("ca.pem"), trusted.clone().into()));
            files.extend(node.credentials(authority)?);
        }
        Ok(files)
    }

    fn config_of(&self, node: &Machine) -> anyhow::Result<String> {
        let bootstrap_node = |node: &Machine| BootstrapNode {
            name: node.name.clone(),
            region: node.seat().into(),
            place: node.seat.as_ref().map(|_| node.region.clone()),
            peer: node.address(Machine::PEER),
        };
        let bootstrap_nodes: Vec<BootstrapNode> =
            self.nodes.iter().take(self.bootstrap_nodes).map(bootstrap_node).collect();
        let mut regions: Vec<&str> = Vec::new();
        for bootstrap_node in &bootstrap_nodes {
            if !regions.contains(&&*bootstrap_node.region) {
                regions.push(&bootstrap_node.region);
            }
        }
        let mut settings: Vec<(&str, Value)> = vec![
            ("name", node.name.as_str().into()),
            ("region", node.seat().into()),
            ("data_dir", Value::try_from(self.data_dir.join(&node.name))?),
            ("resp_listen", node.listen(0).into()),
            ("peer_listen", node.listen(Machine::PEER).into()),
            ("http_listen", node.listen(Machine::HTTP).into()),
            ("regions", regions.into()),
            ("shards", i64::from(self.shards).into()),
        ];
        // By the time that a node is added, every bootstrap node may have been replaced.
        let earlier = self
            .nodes
            .iter()
            .take_while(|other| other.name != node.name)
            .skip(self.bootstrap_nodes);
        let join: Vec<String> = earlier.map(|other| other.address(Machine::PEER)).collect();
        if !join.is_empty() {
            settings.push(("join", join.join(",").into()));
        }
        if self.bootstrap_before > 0 {
            settings.push(("bootstrap_before", Value::try_from(self.bootstrap_before)?));
        }
        match &self.cluster_secret {
            Some(secret) => settings.push(("cluster_secret", Value::try_from(secret)?)),
            None => settings.extend([
                ("tls_ca", "ca.pem".into()),
                ("tls_cert", "node.pem".into()),
                ("tls_key", "node.key".into()),
            ]),
        }
        let settings: String =
            settings.into_iter().map(|(key, value)| format!("{key} = {value}\n")).collect();
        let mut lists = Table::from_iter([("nodes".into(), Value::try_from(&bootstrap_nodes)?)]);
        // Any other node is given the cluster's users, which may have changed since.
        if bootstrap_nodes.iter().any(|first| first.name == node.name) {
            lists.insert("users".into(), Value::try_from(&self.users)?);
        }
        Ok(format!(
            "# docs/configuration.md explains every setting. Add new ones above the first \
             [[table]].\n{settings}\n{lists}"
        ))
    }

    /// The plan is written last, so that an `--add` that fails can be repeated.
    fn write(&self, dir: &Path, mut files: Files) -> anyhow::Result<()> {
        files.push((PLAN_FILE.into(), toml::to_string(self)?.into()));
        write_files(dir, files)
    }
}

/// Only the owner may read what is written, since most of it is secret. Each file is replaced in
/// one step.
fn write_files(dir: &Path, files: Files) -> anyhow::Result<()> {
    for (name, bytes) in files {
        let path = dir.join(name);
        let folder = folder_of(&path);
        let write = || {
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            // The folder may be new too. The one above it is not always ours to open.
            File::open(folder.join("..")).map_or(Ok(()), |above| above.sync_all())?;
            replace_operators_file(&path, &bytes)
        };
        write().with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adding_a_node_replaces_the_plan_in_one_step_and_syncs_the_names() {
        let root = tempfile::tempdir().unwrap();
        let dir = root.path().canonicalize().unwrap().join("cluster");
        let (node, data_dir) = (vec!["eu=10.0.0.1".into()], "/data".into());
        let args = Args {
            dir: dir.clone(),
            node,
            add: None,
            kubernetes: Vec::new(),
            rotate_ca: None,
            copies: None,
            shards: None,
            data_dir,
            port: 1,
            no_tls: true,
            bootstrap_within: 0,
        };
        create(&args).unwrap();
        let (old, plan) = (root.path().join("old"), fs::read(dir.join(PLAN_FILE)).unwrap());
        assert_eq!(toml::from_slice::<Plan>(&plan).unwrap().shards, 256);
        fs::hard_link(dir.join(PLAN_FILE), &old).unwrap();

        let synced = crate::syncs::made_by(|| add(&dir, "eu=10.0.0.2").unwrap());
        assert!(fs::read(old).unwrap() == plan, "the only plan was overwritten");
        assert!(synced.contains(&dir.join("eu-2")) && synced.ends_with(&[dir]), "{synced:?}");
    }
}
