//! `--tls` and `--password`.

use std::fs;
use std::path::Path;

use anyhow::Result;
use onetrip_transport::{Access, Authority, PasswordHash, Secret, User};
use toml::{Table, Value};

use super::UpOptions;
use crate::login::Login;

/// Adds what the options ask for to every node's settings, and says how to get in.
pub fn apply(options: &UpOptions, dir: &Path, settings: &mut Table) -> Result<Login> {
    let mut login = Login { password: options.password.clone(), ..Login::default() };
    if options.tls {
        let files = [("tls_ca", "ca.pem"), ("tls_cert", "node.pem"), ("tls_key", "node.key")];
        let [ca, certificate, key] = files.map(|(_, name)| dir.join(name));
        if !key.exists() {
            // All the nodes are on one host, so they share a certificate.
            let authority = Authority::generate()?;
            let node = authority.issue("lab", &["localhost", "127.0.0.1"])?;
            fs::write(&ca, authority.certificate()?.pem)?;
            fs::write(certificate, node.pem)?;
            fs::write(key, node.key.expose())?;
        }
        settings.extend(files.map(|(setting, name)| (setting.into(), name.into())));
        login.tls_ca =
            Some(ca).filter(|_| settings.get("resp_tls") != Some(&Value::Boolean(false)));
    }
    if let Some(password) = &options.password {
        let password_hash = PasswordHash::of(password.as_bytes());
        let admin =
            Value::try_from(User { name: "default".into(), access: Access::Admin, password_hash })?;
        let others = settings.get("users").and_then(Value::as_array).cloned().unwrap_or_default();
        settings.insert("users".into(), [vec![admin], others].concat().into());
    }
    // Also without a password, since the cluster may be given users later.
    if !options.tls {
        settings.entry("cluster_secret").or_insert(Value::try_from(Secret::random())?);
    }
    Ok(login)
}
