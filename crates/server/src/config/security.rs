//! The settings that say who may connect.

use std::net::SocketAddr;

use anyhow::Context;
use onetrip_protocol::node::ClusterMap;
use onetrip_transport::{Compression, NodeTls, Security};

use super::{ClusterConfig, Config};

impl Config {
    pub(super) fn has_peer_credentials(&self) -> bool {
        self.tls_ca.is_some() || self.cluster_secret.is_some()
    }

    /// An address at which this node must serve nobody who has no password, with its key.
    pub fn exposed_address(&self) -> Option<(&'static str, SocketAddr)> {
        let mut addresses = self.listen_addresses().into_iter();
        addresses.find(|(_, address)| !address.ip().is_loopback() && !self.allow_no_password)
    }

    /// Fails if the node must not start with the users that it would go by. One that has no cluster
    /// yet and lists none may be given some by the cluster that it joins.
    pub fn check_users(&self, saved: Option<&ClusterMap>) -> anyhow::Result<()> {
        match saved.map(|map| ClusterConfig::decode(&map.config)) {
            Some(Some(cluster)) => self.check_suits(&cluster.users),
            None if !self.is_standalone => Ok(()),
            _ => self.check_suits(&self.users),
        }
    }

    /// The sizes of compressed packets tell of their contents, which TLS is there to hide.
    pub fn hides_contents(&self) -> bool {
        self.tls_ca.is_some() && self.compression() != Compression::ByContent
    }

    fn compression(&self) -> Compression {
        match self.compress_links {
            None if self.tls_ca.is_some() => Compression::ByShape,
            None | Some(true) => Compression::ByContent,
            Some(false) => Compression::Off,
        }
    }

    /// Reads the certificates, if there are any.
    pub fn security(&self) -> anyhow::Result<Security> {
        let files =
            [("tls_ca", &self.tls_ca), ("tls_cert", &self.tls_cert), ("tls_key", &self.tls_key)];
        // A path is quoted only once it is known to be one, and not a key that was put in its
        // place.
        for (setting, path) in files {
            path.as_ref().map(std::fs::metadata).transpose().with_context(|| {
                format!("cannot find the file that `{setting}` names; give the path of a PEM file")
            })?;
        }
        let tls = match (&self.tls_ca, &self.tls_cert, &self.tls_key) {
            (Some(ca), Some(certificate), Some(key)) => Some(NodeTls::load(ca, certificate, key)?),
            _ => None,
        };
        Ok(Security {
            tls,
            cluster_secret: self.cluster_secret.clone(),
            compression: self.compression(),
        })
    }
}

#[cfg(test)]
mod tests {
    use onetrip_transport::{Access, PasswordHash, User};

    use super::*;

    fn complaint(settings: &str) -> String {
        let text = format!("name = 'a'\ndata_dir = 'd'\n{settings}");
        Config::parse(&text).map_or_else(|error| format!("{error:#}"), |_| String::new())
    }

    #[test]
    fn listening_beyond_loopback_takes_users_or_saying_so() {
        let hash = String::from(PasswordHash::of(b"password"));
        let users =
            format!("users = [{{ name = 'u', access = 'admin', password_hash = '{hash}' }}]");
        for key in ["resp_listen", "peer_listen", "http_listen"] {
            let open = format!("{key} = '0.0.0.0:6000'\n");
            assert!(complaint(&open).contains("allow_no_password"));
            assert_eq!(complaint(&format!("{open}allow_no_password = true")), "");
            assert!(complaint(&format!("{open}{users}")).contains("cluster_secret"));
            assert_eq!(
                complaint(&format!("{open}{users}\ncluster_secret = '0123456789abcdef'")),
                ""
            );
        }
    }

    #[test]
    fn a_start_is_judged_by_the_clusters_users_and_not_the_files() {
        let parse = |lines: &str| Config::parse(&format!("name = 'a'\ndata_dir = 'd'\n{lines}"));
        let exposed = parse("resp_listen = '0.0.0.0:1'\ncluster_secret = '0123456789abcdef'");
        let (exposed, trusting) = (exposed.unwrap(), parse("").unwrap());
        let mut cluster = trusting.seed();
        let map_of = |cluster: &ClusterConfig| {
            trusting.bootstrap_config().map(1).with_config(cluster.encode())
        };
        assert!(exposed.check_users(None).is_err());
        assert!(exposed.check_users(Some(&map_of(&cluster))).is_err());

        let password_hash = PasswordHash::of(b"password");
        cluster.users.push(User { name: "u".into(), access: Access::Admin, password_hash });
        exposed.check_users(Some(&map_of(&cluster))).unwrap();
        let complaint = trusting.check_users(Some(&map_of(&cluster))).unwrap_err();
        assert!(complaint.to_string().contains("cluster_secret"));
    }

    #[test]
    fn links_with_tls_are_compressed_only_on_request() {
        let tls = "tls_ca = 'a'\ntls_cert = 'b'\ntls_key = 'c'";
        let compresses = |lines: &str| {
            Config::parse(&format!("name = 'a'\ndata_dir = 'd'\n{lines}")).unwrap().compression()
        };
        assert_eq!(
            ["", tls, &format!("{tls}\ncompress_links = true"), "compress_links = false"]
                .map(compresses),
            [
                Compression::ByContent,
                Compression::ByShape,
                Compression::ByContent,
                Compression::Off
            ]
        );
    }

    #[test]
    fn complaints_never_quote_a_secret() {
        for setting in [
            "cluster_secret = 31337",
            "cluster_secret = '31337'",
            "cluster_secret = '31337",
            "users = [{ name = 'u', access = 'admin', password = '31337' }]",
            "users = [{ name = 'u', access = 'admin', password_hash = '31337' }]",
            "users = [{ name = 'u', access = 'admin', password_hash = 31337 }]",
            "users = [{ name = 'u', access = '31337' }]",
            "users = [['u', '31337']]",
            "users = ['admin:31337']",
            "users = ['admin:x, expected 31337']",
            "users = 'admin:31337'",
            "tls_key = 31337",
            "join = 'redis://admin:31337@host'",
            "resp_advertise = 'admin:31337@host'",
        ] {
            let complaint = complaint(setting);
            assert!(!complaint.is_empty() && !complaint.contains("31337"), "{complaint}");
        }
    }

    #[test]
    fn no_setting_has_a_secret_in_its_place_quoted() {
        let cluster = "name = 'a'\ndata_dir = 'd'\nregions = ['r']\n\
                       nodes = [{ name = 'a', region = 'r', peer = '127.0.0.1:1' }]";
        let of_unknown_setting = complaint("unknown = 1");
        let settings = Vec::from_iter(of_unknown_setting.split('`').skip(1).step_by(2));
        assert!(settings.len() > 30, "{of_unknown_setting}");
        for secret in ["Zq7-31337-4f1c9a", "31337+/=", "x`, expected 31337"] {
            for setting in settings.iter().copied().chain([secret]) {
                for value in [toml::Value::from(secret), vec![secret].into()] {
                    let mut config: toml::Table = cluster.parse().unwrap();
                    config.insert(setting.into(), value);
                    let complaint = format!("{:?}", Config::parse(&config.to_string()).err());
                    assert!(!complaint.contains("31337"), "{setting}: {complaint}");
                }
            }
        }
    }

    #[test]
    fn complaints_never_quote_a_key() {
        let dir = tempfile::tempdir().unwrap();
        let (file, key) = (dir.path().join("pem"), "-----BEGIN PRIVATE KEY----- 31337");
        std::fs::write(&file, format!("{key}\n")).unwrap();
        let file = file.to_str().unwrap();
        for tls_key in [key, file] {
            let text = format!(
                "name = 'a'\ndata_dir = 'd'\ntls_ca = '{tls_key}'\ntls_cert = '{file}'\ntls_key = '{tls_key}'"
            );
            let complaint =
                format!("{:#}", Config::parse(&text).unwrap().security().err().unwrap());
            // The parser of PEM files prints bytes as numbers.
            assert!(!complaint.contains("31337") && !complaint.contains("51, 49"), "{complaint}");
        }
    }
}
