//! Makes a cluster's certificates.

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use super::{NodeTls, Secret, SecurityError};

/// A certificate and its private key, as PEM. It does not expire: a cluster that stops on a
/// forgotten date is a greater danger than an old key, which an operator can replace at any time.
pub struct Certificate {
    /// The certificate, which is public.
    pub pem: String,
    /// Its private key.
    pub key: Secret,
}

/// Whoever holds its key can make nodes, so that key belongs on no node.
pub struct Authority(KeyPair);

impl Authority {
    /// A new authority, with a fresh key.
    pub fn generate() -> Result<Authority, SecurityError> {
        Ok(Authority(new_key()?))
    }

    /// The authority that has this private key.
    pub fn from_key(pem: &str) -> Result<Authority, SecurityError> {
        Ok(Authority(KeyPair::from_pem(pem)?))
    }

    /// The authority's own certificate, which nodes and clients are told to trust.
    pub fn certificate(&self) -> Result<Certificate, SecurityError> {
        let pem = Authority::parameters().self_signed(&self.0)?.pem();
        Ok(Certificate { pem, key: Secret::new(self.0.serialize_pem()) })
    }

    /// `hosts` are the DNS names and IP addresses by which Redis clients will reach the node.
    pub fn issue(&self, node: &str, hosts: &[&str]) -> Result<Certificate, SecurityError> {
        let names: Vec<String> =
            hosts.iter().chain([&NodeTls::NODE_NAME]).map(|&name| name.into()).collect();
        let mut parameters = CertificateParams::new(names)?;
        // A machine whose clock has lost its battery starts here.
        parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
        parameters.distinguished_name.push(DnType::CommonName, node);
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        parameters.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let pem = parameters.signed_by(&key, &Issuer::new(Authority::parameters(), &self.0))?.pem();
        Ok(Certificate { pem, key: Secret::new(key.serialize_pem()) })
    }

    fn parameters() -> CertificateParams {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, "Onetrip cluster authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        parameters
    }
}

/// The library's default is P-384, whose handshakes take milliseconds of an IO thread.
pub(super) fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use rustls::RootCertStore;
    use rustls::pki_types::pem::PemObject;
    use rustls::pki_types::{CertificateDer, UnixTime};
    use rustls::server::WebPkiClientVerifier;

    use super::*;
    use crate::security::tls::provider;

    #[test]
    fn a_certificate_is_good_on_a_machine_whose_clock_was_reset() {
        let der = |it: Certificate| CertificateDer::from_pem_slice(it.pem.as_bytes()).unwrap();
        let (authority, mut roots) = (Authority::generate().unwrap(), RootCertStore::empty());
        roots.add(der(authority.certificate().unwrap())).unwrap();
        let verifier = WebPkiClientVerifier::builder_with_provider(Arc::new(roots), provider());
        let (node, reset) = (der(authority.issue("a-1", &[]).unwrap()), Duration::ZERO);
        let verified = verifier.build().unwrap().verify_client_cert(
            &node,
            &[],
            UnixTime::since_unix_epoch(reset),
        );
        verified.unwrap();
    }

    #[test]
    fn a_node_takes_no_certificate_that_its_peers_would_refuse() {
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
        let (authority, folder) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let write = |name: &str, pem: String| {
            std::fs::write(folder.path().join(name), pem).unwrap();
            folder.path().join(name)
        };
        let loads = |name: &str, usages: &[ExtendedKeyUsagePurpose]| {
            let mut parameters = CertificateParams::new([name.into()]).unwrap();
            parameters.extended_key_usages = usages.to_vec();
            let (key, issuer) =
                (new_key().unwrap(), Issuer::new(Authority::parameters(), &authority.0));
            let ca = write("ca", authority.certificate().unwrap().pem);
            let own = write("own", parameters.signed_by(&key, &issuer).unwrap().pem());
            NodeTls::load(&ca, &own, &write("key", key.serialize_pem())).is_ok()
        };
        assert!(loads(NodeTls::NODE_NAME, &[ServerAuth, ClientAuth]));
        assert!(!loads("localhost", &[ServerAuth, ClientAuth]));
        assert!(!loads(NodeTls::NODE_NAME, &[ClientAuth]));
    }
}
