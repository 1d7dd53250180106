//! What can be wrong with certificates, keys and password hashes.

use std::path::PathBuf;

/// Why a node's certificates or password hashes cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum SecurityError {
    #[error("cannot use {path}: {reason}")]
    BadFile { path: PathBuf, reason: String },
    #[error("cannot make a certificate: {0}")]
    Issuing(#[from] rcgen::Error),
    #[error("the certificates and key do not fit together: {0}")]
    BadCertificates(String),
    #[error(
        "a password hash must look like pbkdf2-sha256:ROUNDS:SALT:HASH; make one with `onetrip \
         password`"
    )]
    BadPasswordHash,
}
