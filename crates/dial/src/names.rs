//! The addresses behind a `host:port`.
//!
//! A look-up may take many seconds, as beside a dead name server, and cannot be cancelled. So the
//! process has at most one under way for each name, and keeps its answer, however late. Every dial
//! asks anew, but goes by the last answer while the name servers are slow or cannot be reached.

use std::collections::BTreeMap;
use std::ffi::{CString, c_char, c_int, c_void};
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

enum Answer {
    Found(Vec<IpAddr>),
    /// The name is gone, and its addresses may be somebody else's by now.
    Denied(io::Error),
    Unanswered(io::Error),
}

impl Name {
    fn note(&mut self, answer: Answer) {
        match answer {
            Answer::Found(mut found) => {
                // What was learned by dialing outlasts the look-up.
                let place = |ip: &IpAddr| self.addresses.iter().position(|known| known == ip);
                found.sort_by_key(|ip| place(ip).unwrap_or(usize::MAX));
                self.addresses = found;
            }
            Answer::Denied(error) => (self.addresses, self.failure) = (vec![], error.to_string()),
            Answer::Unanswered(error) => self.failure = error.to_string(),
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
        let is_under_way = name.under_way.is_some();
        let ended = name.under_way.get_or_insert_default().subscribe();
        let is_known = !name.addresses.is_empty();
        if !is_under_way && let Err(error) = start_look_up(address.into(), host.into(), is_known) {
            name.note(Answer::Unanswered(error));
        }
        (ended, is_known)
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
fn start_look_up(address: String, host: String, is_known: bool) -> io::Result<()> {
    let look_up = move || {
        let may_be_denial = |error: &LookupError| {
            !matches!(error.kind(), LookupErrorKind::Again | LookupErrorKind::System)
        };
        let answer = match dns_lookup::lookup_host(&host) {
            Ok(found) => Answer::Found(found.collect()),
            Err(error) if is_known && may_be_denial(&error) && is_denied_by_a_server(&host) => {
                Answer::Denied(error.into())
            }
            Err(error) => Answer::Unanswered(error.into()),
        };
        NAMES.lock().entry(address).or_default().note(answer);
    };
    std::thread::Builder::new().name("look-up".into()).spawn(look_up).map(drop)
}

/// A look-up fails as its last source in nsswitch.conf did. If one follows `dns`, a dead name
/// server looks like a name that is gone. So only a name server's own word counts.
fn is_denied_by_a_server(host: &str) -> bool {
    type Search = unsafe extern "C" fn(*const c_char, c_int, c_int, *mut u8, c_int) -> c_int;
    const INTERNET: c_int = 1;
    const ADDRESS: c_int = 1;
    let (Ok(host), mut reply) = (CString::new(host), [0; 512]) else { return false };
    // SAFETY: that is the function's type. It reads the name, and writes within the given length.
    // It is looked for as the program runs, since C libraries differ in where they have it.
    unsafe {
        let search = libc::dlsym(libc::RTLD_DEFAULT, c"res_search".as_ptr());
        if let Some(search) = std::mem::transmute::<*mut c_void, Option<Search>>(search) {
            search(host.as_ptr(), INTERNET, ADDRESS, reply.as_mut_ptr(), reply.len() as c_int);
        }
    }
    is_denial(&reply)
}

/// Whether a name server's message says that there is no such name, or that it has no address.
fn is_denial(&[_, _, flags, code, _, _, high, low, ..]: &[u8; 512]) -> bool {
    const IS_REPLY: u8 = 0x80;
    const NO_SUCH_NAME: u8 = 3;
    flags & IS_REPLY != 0 && matches!((code & 0xf, [high, low]), (NO_SUCH_NAME, _) | (0, [0, 0]))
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
        name.note(Answer::Found(vec![three, one, two]));
        name.note(Answer::Unanswered(LookupError::new(libc::EAI_AGAIN).into()));
        assert_eq!(name.addresses, [two, one, three]);
        name.note(Answer::Found(vec![three]));
        assert_eq!(name.addresses, [three]);
        name.note(Answer::Denied(LookupError::new(libc::EAI_NONAME).into()));
        assert!(name.addresses.is_empty());
    }
}
