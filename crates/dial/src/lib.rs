//! What it takes to reach a node, for other nodes and for clients alike.

#![warn(missing_docs)]

mod connector;
mod names;
mod secret;
mod tuning;

use std::io::{self, Read};
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;

pub use connector::Connector;
pub use secret::Secret;
pub use tuning::{tune, widen_first_window};

/// Every node's certificate must carry this DNS name. Dialers check it instead of the address, so
/// that a node can move, or sit behind a proxy, without a new certificate.
pub const NODE_NAME: &str = "node.onetrip.internal";

/// Text as people save it, without its byte order mark. It is UTF-8, unless the mark says UTF-16,
/// as PowerShell's does.
pub fn read_text(mut source: impl Read) -> io::Result<String> {
    let mut bytes = Vec::new();
    source.read_to_end(&mut bytes)?;
    match encoding_rs::UTF_8.decode(&bytes) {
        (text, _, false) => Ok(text.into_owned()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "it is not text; save it as UTF-8")),
    }
}

/// The cryptography that nodes and clients use for TLS.
#[allow(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but builds with no system package"
)]
pub fn tls_provider() -> Arc<CryptoProvider> {
    // A dialer offers the first. The library's own first is P-384, which makes the handshake cost
    // three times as much, on threads that requests wait for.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    Arc::new(CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() })
}
