//! TLS. A cluster has its own certificate authority, and whoever holds a certificate from it is a
//! node.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub(super) use onetrip_dial::tls_provider as provider;
use parking_lot::RwLock;
use rcgen::CertificateParams;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::SecurityError;
use super::authority::new_key;
use crate::beneath_tls::BeneathTls;
use crate::{Socket, read_text_file};

/// How to dial a cluster's nodes.
#[derive(Clone)]
pub struct ClientTls {
    /// Shared by clones, so that [`NodeTls::reload`] reaches every dialer.
    config: Arc<RwLock<Arc<ClientConfig>>>,
}

impl ClientTls {
    /// Trusts the authority in the PEM file `ca`, and no other.
    pub fn load(ca: &Path) -> Result<ClientTls, SecurityError> {
        let config = client_config().with_root_certificates(roots(ca)?).with_no_client_auth();
        Ok(ClientTls::new(config))
    }

    fn new(config: ClientConfig) -> ClientTls {
        ClientTls { config: Arc::new(RwLock::new(Arc::new(config))) }
    }

    pub(super) fn config(&self) -> Arc<ClientConfig> {
        self.config.read().clone()
    }

    pub(super) fn name() -> ServerName<'static> {
        ServerName::try_from(NodeTls::NODE_NAME).expect("a valid DNS name")
    }

    /// Does the handshake with a node.
    pub async fn connect(&self, tcp: TcpStream) -> io::Result<Socket> {
        let connector = TlsConnector::from(self.config());
        let tcp = BeneathTls::of_link(tcp);
        Ok(Socket::Tls(Box::new(connector.connect(ClientTls::name(), tcp).await?.into())))
    }
}

/// A node's certificate, ready for dialing its peers and for accepting on its ports.
#[derive(Clone)]
pub struct NodeTls {
    pub(crate) dialing: ClientTls,
    acceptors: Arc<RwLock<Acceptors>>,
    /// The authority, the certificate and the key.
    files: Arc<[PathBuf; 3]>,
}

#[derive(Clone)]
struct Acceptors {
    peer_port: TlsAcceptor,
    redis_port: TlsAcceptor,
    valid_until_s: Option<i64>,
}

impl NodeTls {
    /// The DNS name in every node's certificate.
    pub const NODE_NAME: &str = onetrip_dial::NODE_NAME;

    /// Reads three PEM files: the cluster's authority, and this node's certificate and key.
    pub fn load(ca: &Path, certificate: &Path, key: &Path) -> Result<NodeTls, SecurityError> {
        fn mismatch(error: impl ToString) -> SecurityError {
            SecurityError::BadCertificates(error.to_string())
        }
        let files = Arc::new([ca, certificate, key].map(PathBuf::from));
        let (roots, chain) = (roots(ca)?, certificates(certificate)?);
        // While an authority is being changed, the file has the old one too.
        let authority_ends_s = certificates(ca)?.iter().filter_map(end_s).max();
        let valid_until_s = chain.iter().filter_map(end_s).chain(authority_ends_s).min();
        let key =
            PrivateKeyDer::from_pem_slice(&read(key)?).map_err(|error| unreadable(key, error))?;
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider()).build();
        let verifier = verifier.map_err(mismatch)?;
        verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()).map_err(mismatch)?;
        // A peer that dials this node checks the same certificate as a server's.
        WebPkiServerVerifier::builder_with_provider(roots.clone(), provider())
            .build()
            .map_err(mismatch)?
            .verify_server_cert(&chain[0], &chain[1..], &ClientTls::name(), &[], UnixTime::now())
            .map_err(mismatch)?;
        let peer_port = server_config().with_client_cert_verifier(verifier);
        let peer_port =
            peer_port.with_single_cert(chain.clone(), key.clone_key()).map_err(mismatch)?;
        let redis_port = server_config().with_no_client_auth();
        let redis_port =
            redis_port.with_single_cert(chain.clone(), key.clone_key()).map_err(mismatch)?;
        let dialing = client_config().with_root_certificates(roots);
        let dialing = dialing.with_client_auth_cert(chain, key).map_err(mismatch)?;
        let acceptors = Acceptors {
            peer_port: Arc::new(peer_port).into(),
            redis_port: Arc::new(redis_port).into(),
            valid_until_s,
        };
        Ok(NodeTls {
            dialing: ClientTls::new(dialing),
            acceptors: Arc::new(acceptors.into()),
            files,
        })
    }

    /// Reads the files again, for the handshakes of every clone from now on. If they cannot be
    /// used, nothing changes.
    pub fn reload(&self) -> Result<(), SecurityError> {
        let [ca, certificate, key] = &*self.files;
        let new = NodeTls::load(ca, certificate, key)?;
        *self.dialing.config.write() = new.dialing.config();
        *self.acceptors.write() = new.acceptors();
        Ok(())
    }

    /// When the node's certificate or its authority's ends, in seconds since 1970.
    pub fn valid_until_s(&self) -> Option<i64> {
        self.acceptors.read().valid_until_s
    }

    fn acceptors(&self) -> Acceptors {
        self.acceptors.read().clone()
    }

    /// Fails unless the dialer shows a node's certificate.
    pub(crate) async fn accept_peer(&self, tcp: TcpStream) -> io::Result<Socket> {
        let tcp = BeneathTls::of_link(tcp);
        Ok(Socket::Tls(Box::new(self.acceptors().peer_port.accept(tcp).await?.into())))
    }

    /// Does the handshake on the Redis port, which asks for no certificate.
    pub async fn accept_redis_client(&self, tcp: TcpStream) -> io::Result<Socket> {
        let tcp = BeneathTls::unbuffered(tcp);
        Ok(Socket::Tls(Box::new(self.acceptors().redis_port.accept(tcp).await?.into())))
    }
}

/// A new certificate, and a server that shows it. Only those to whom it is handed will trust it.
pub(crate) fn passing_identity() -> Result<(CertificateDer<'static>, ServerConfig), SecurityError> {
    let (key, mut parameters) = (new_key()?, CertificateParams::new([NodeTls::NODE_NAME.into()])?);
    parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
    let certificate = parameters.self_signed(&key)?.der().clone();
    let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
    let config = server_config().with_no_client_auth();
    let config = config.with_single_cert(vec![certificate.clone()], key);
    Ok((certificate, config.map_err(|error| SecurityError::BadCertificates(error.to_string()))?))
}

pub(crate) fn trusting_only(certificate: CertificateDer) -> Result<ClientConfig, rustls::Error> {
    let mut roots = RootCertStore::empty();
    roots.add(certificate)?;
    Ok(client_config().with_root_certificates(roots).with_no_client_auth())
}

fn end_s(certificate: &CertificateDer) -> Option<i64> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    Some(parsed.validity().not_after.timestamp())
}

fn client_config() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .expect("ring has them")
}

fn server_config() -> ConfigBuilder<ServerConfig, WantsVerifier> {
    ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .expect("ring has them")
}

fn roots(ca: &Path) -> Result<Arc<RootCertStore>, SecurityError> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(ca)? {
        roots.add(certificate).map_err(|error| bad_file(ca, error))?;
    }
    Ok(Arc::new(roots))
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, SecurityError> {
    match CertificateDer::pem_slice_iter(&read(path)?).collect::<Result<Vec<_>, _>>() {
        Ok(certificates) if certificates.is_empty() => {
            Err(bad_file(path, "it holds no PEM certificate"))
        }
        Ok(certificates) => Ok(certificates),
        Err(error) => Err(unreadable(path, error)),
    }
}

fn read(path: &Path) -> Result<Vec<u8>, SecurityError> {
    read_text_file(path).map(String::into_bytes).map_err(|error| bad_file(path, error))
}

/// The parser's own message quotes the line, which may be part of a key.
fn unreadable(path: &Path, error: pem::Error) -> SecurityError {
    match error {
        pem::Error::NoItemsFound => bad_file(path, "it holds nothing of that kind in PEM form"),
        _ => bad_file(path, "it is not in PEM form"),
    }
}

fn bad_file(path: &Path, reason: impl ToString) -> SecurityError {
    SecurityError::BadFile { path: path.to_owned(), reason: reason.to_string() }
}
