//! The addresses behind a `host:port`.
//!
//! A look-up may take many seconds, as beside a dead name server, and cannot be cancelled. So the
//! process has at most one under way for each name, and keeps its answer, however late. Every dial
//! asks anew, but goes by the last answer while the name servers are slow or cannot be reached.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use dns_lookup::{LookupError, LookupErrorKind};
use parking_lot::Mutex;
use tokio::sync::watch;

/// How long a dial that has an earlier answer waits for a new one.
const WAIT_FOR_NEWER: Duration = Duration::from_millis(200);

static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    /// In the order in which to try them.
    addresses: Vec<IpAddr>,
    /// Why the last look-up failed.
    failure: String,
    /// Dropped when the look-up that is under way ends.
    under_way: Option<watch::Sender<()>>,
}

impl Name {
    fn note(&mut self, answer: Result<Vec<IpAddr>, LookupError>) {
        match answer {
            Ok(mut found) => {
                // What was learned by dialing outlasts the look-up.
                let place = |ip: &IpAddr| self.addresses.iter().position(|known| known == ip);
                found.sort_by_key(|ip| place(ip).unwrap_or(usize::MAX));
                self.addresses = found;
            }
            Err(error) => {
                // Otherwise the name is gone, and its addresses may be somebody else's by now.
                if !matches!(error.kind(), LookupErrorKind::Again | LookupErrorKind::System) {
                    self.addresses.clear();
                }
                self.failure = error.to_string();
            }
        }
        self.under_way = None;
    }
}

/// At least one address, the most promising first. The first look-up of a name takes as long as it
/// takes.
pub(crate) async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(numeric) = address.parse() {
        return Ok(vec![numeric]);
    }
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) =
        parts.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "it is no HOST:PORT"))?;
    let (mut ended, is_known) = {
        let mut names = NAMES.lock();
        let name = names.entry(address.into()).or_default();
        if name.under_way.is_none() {
            start_look_up(address.into(), host.into())?;
        }
        (name.under_way.get_or_insert_default().subscribe(), !name.addresses.is_empty())
    };
    let patience = if is_known { WAIT_FOR_NEWER } else { Duration::MAX };
    _ = tokio::time::timeout(patience, ended.changed()).await;
    let name = &NAMES.lock()[address];
    if name.addresses.is_empty() {
        return Err(io::Error::other(format!("cannot look up {host}: {}", name.failure)));
    }
    Ok(name.addresses.iter().map(|&ip| SocketAddr::new(ip, port)).collect())
}

/// The thread is not the runtime's, which would wait for it when it is dropped.
fn start_look_up(address: String, host: String) -> io::Result<()> {
    let look_up = move || {
        let answer = dns_lookup::lookup_host(&host).map(Vec::from_iter);
        NAMES.lock().entry(address).or_default().note(answer);
    };
    std::thread::Builder::new().name("look-up".into()).spawn(look_up).map(drop)
}

/// Has later dials of `address` try `ip` first if it `has_worked`, and otherwise last.
pub(crate) fn note_outcome(address: &str, ip: IpAddr, has_worked: bool) {
    if let Some(name) = NAMES.lock().get_mut(address) {
        name.addresses.sort_by_key(|&other| (other == ip) != has_worked);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_outlasts_a_dead_name_server_but_not_its_name() {
        let [one, two, three] = [1, 2, 3].map(|last| IpAddr::from([127, 0, 0, last]));
        let mut name = Name { addresses: vec![two, one], ..Name::default() };
        name.note(Ok(vec![three, one, two]));
        name.note(Err(LookupError::new(libc::EAI_AGAIN)));
        assert_eq!(name.addresses, [two, one, three]);
        name.note(Ok(vec![three]));
        assert_eq!(name.addresses, [three]);
        name.note(Err(LookupError::new(libc::EAI_NONAME)));
        assert!(name.addresses.is_empty());
    }
}
