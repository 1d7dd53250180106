//! Getting into a cluster that has a password or TLS.
//!
//! Loading a cluster file notes its login under each node's Redis address, and every connection
//! looks there. So the rest of the lab deals in addresses alone.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::Result;
use onetrip_transport::{ClientTls, MaybeTls};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;

/// The `login` of a cluster file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[command(about = None, long_about = None)]
#[serde(default)]
pub struct Login {
    /// Who logs in [default: default]
    #[arg(long, env = "ONETRIP_USER", value_name = "NAME")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// That user's password, which the file then holds
    #[arg(long, env = "ONETRIP_PASSWORD", hide_env_values = true)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub password: Option<String>,
    /// The certificate of the cluster's authority, if the nodes want TLS
    #[arg(long, env = "ONETRIP_TLS_CA", value_name = "FILE")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tls_ca: Option<PathBuf>,
}

static KNOWN: RwLock<BTreeMap<SocketAddr, (Login, Option<ClientTls>)>> =
    RwLock::new(BTreeMap::new());

impl Login {
    /// The variables from which the `onetrip` tool takes this.
    pub fn variables(&self) -> impl Iterator<Item = (&'static str, String)> {
        let tls_ca = self.tls_ca.as_ref().map(|path| path.display().to_string());
        [
            ("ONETRIP_USER", self.user.clone()),
            ("ONETRIP_PASSWORD", self.password.clone()),
            ("ONETRIP_TLS_CA", tls_ca),
        ]
        .into_iter()
        .filter_map(|(name, value)| Some((name, value?)))
    }
}

pub fn note(cluster: &Cluster) -> Result<()> {
    let tls = cluster.login.tls_ca.as_deref().map(ClientTls::load).transpose()?;
    for address in cluster.nodes.iter().flat_map(|node| node.resp.to_socket_addrs()).flatten() {
        KNOWN.write().insert(address, (cluster.login.clone(), tls.clone()));
    }
    Ok(())
}

/// Wraps a new connection in TLS if its node wants that. Also gives the AUTH to send first, if any.
pub fn open<S: Read + Write>(
    address: SocketAddr,
    stream: S,
) -> io::Result<(MaybeTls<S>, Option<[String; 3]>)> {
    let (login, tls) = KNOWN.read().get(&address).cloned().unwrap_or_default();
    let auth = login
        .password
        .map(|password| ["AUTH".into(), login.user.unwrap_or("default".into()), password]);
    Ok((MaybeTls::new(stream, tls.as_ref())?, auth))
}
