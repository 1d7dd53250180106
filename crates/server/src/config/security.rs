//! The settings that say who may connect.

use anyhow::{bail, ensure};
use onetrip_transport::{Access, NodeTls, Security, Users};

use super::Config;
use super::validate::check_distinct;

const SHORTEST_CLUSTER_SECRET: usize = 16;

impl Config {
    /// Reads the certificates, if there are any.
    pub fn security(&self) -> anyhow::Result<Security> {
        let tls = match (&self.tls_ca, &self.tls_cert, &self.tls_key) {
            (Some(ca), Some(certificate), Some(key)) => Some(NodeTls::load(ca, certificate, key)?),
            _ => None,
        };
        Ok(Security {
            tls,
            cluster_secret: self.cluster_secret.clone(),
            users: Users::new(self.users.clone()),
        })
    }
}

pub(super) fn check(config: &Config) -> anyhow::Result<()> {
    let has_tls = match [&config.tls_ca, &config.tls_cert, &config.tls_key].map(Option::is_some) {
        [true, true, true] => true,
        [false, false, false] => false,
        _ => bail!("`tls_ca`, `tls_cert` and `tls_key` go together: set all three, or none"),
    };
    check_distinct("user", config.users.iter().map(|user| &user.name))?;
    ensure!(
        config.users.iter().all(|user| user.access <= Access::Admin),
        "a user's `access` must be read-only, read-write or admin"
    );
    ensure!(
        config.cluster_secret.as_ref().is_none_or(|secret| secret.expose().len() >= SHORTEST_CLUSTER_SECRET),
        "`cluster_secret` must have at least {SHORTEST_CLUSTER_SECRET} characters"
    );
    ensure!(
        config.users.is_empty() || has_tls || config.cluster_secret.is_some(),
        "with [[users]], nodes need a way to know each other too: set the three `tls_` files, or the same \
         `cluster_secret` on every node"
    );
    let ports = [
        ("resp_listen", config.resp_listen),
        ("peer_listen", config.peer_listen),
        ("http_listen", config.http_listen),
    ];
    for (key, address) in ports {
        ensure!(
            address.ip().is_loopback() || !config.users.is_empty() || config.allow_no_password,
            "`{key}` is {address}, which other machines can reach, and there are no [[users]], so anyone could \
             read and change everything. Add users (`onetrip init` writes configs that have them), or, on a \
             network that you trust, set `allow_no_password = true`"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use onetrip_transport::PasswordHash;

    use super::*;

    fn complaint(settings: &str) -> String {
        let text = format!("name = 'a'\ndata_dir = 'd'\n{settings}");
        Config::parse(&text).map_or_else(|error| format!("{error:#}"), |_| String::new())
    }

    #[test]
    fn listening_beyond_loopback_takes_users_or_saying_so() {
        let hash = String::from(PasswordHash::of(b"password"));
        let users = format!("users = [{{ name = 'u', access = 'admin', password_hash = '{hash}' }}]");
        for key in ["resp_listen", "peer_listen", "http_listen"] {
            let open = format!("{key} = '0.0.0.0:6000'\n");
            assert!(complaint(&open).contains("allow_no_password"));
            assert_eq!(complaint(&format!("{open}allow_no_password = true")), "");
            assert!(complaint(&format!("{open}{users}")).contains("cluster_secret"));
            assert_eq!(complaint(&format!("{open}{users}\ncluster_secret = '0123456789abcdef'")), "");
        }
    }

    #[test]
    fn complaints_never_quote_a_secret() {
        for setting in [
            "cluster_secret = 31337",
            "cluster_secret = '31337'",
            "cluster_secret = '31337",
            "users = [{ name = 'u', access = 'admin', password = '31337' }]",
            "users = [{ name = 'u', access = 'admin', password_hash = '31337' }]",
        ] {
            let complaint = complaint(setting);
            assert!(!complaint.is_empty() && !complaint.contains("31337"), "{complaint}");
        }
    }
}
