//! Who may connect, and what they may then do.
//!
//! Nodes know each other by certificates from the cluster's own authority, or by a shared secret.
//! Everybody else is a user, with a password and a level of [`Access`].

mod authority;
mod blocking;
mod error;
mod tls;
mod users;

pub use authority::{Authority, Certificate};
pub use blocking::MaybeTls;
pub use error::SecurityError;
pub use onetrip_dial::Secret;
pub use tls::{ClientTls, NodeTls};
pub(crate) use tls::{passing_identity, trusting_only};
pub use users::{Access, PasswordHash, User};

/// One node's defences. The default has none, which suits loopback alone.
#[derive(Clone, Default)]
pub struct Security {
    /// If set, every connection to the peer port must use TLS.
    pub tls: Option<NodeTls>,
    /// Known to the nodes alone. It tells them from clients where there are no certificates to do
    /// so.
    pub cluster_secret: Option<Secret>,
    /// It decides what the sizes of this node's packets say of what they hold.
    pub compression: crate::Compression,
}

impl Security {
    /// Whether a dialer with this secret is one of the nodes. With TLS, it has shown a node's
    /// certificate already. A cluster that has neither has no users, and is open to all.
    pub(crate) fn is_member(&self, secret: Option<&Secret>) -> bool {
        self.cluster_secret.is_none() || self.cluster_secret.as_ref() == secret
    }
}
