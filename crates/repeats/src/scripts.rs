//! Tells which scripts may publish, since those must take the way of their client's messages.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use parking_lot::RwLock;
use sha1_smol::{DIGEST_LENGTH, Sha1};

/// Any further script counts as unknown.
const REMEMBERED: usize = 100_000;

/// The digests of the scripts that have been seen, and do not speak of publishing. Its clones share
/// them.
#[derive(Clone, Default)]
pub struct QuietScripts(Arc<RwLock<HashSet<[u8; DIGEST_LENGTH]>>>);

impl QuietScripts {
    /// Takes note of a script's source, and returns whether it is quiet.
    pub fn learn(&self, source: &[u8]) -> bool {
        if speaks_of_publishing(source) {
            return false;
        }
        let digest = Sha1::from(source).digest().bytes();
        let is_wanted = |known: &HashSet<_>| known.len() < REMEMBERED && !known.contains(&digest);
        if is_wanted(&self.0.read()) {
            self.0.write().insert(digest);
        }
        true
    }

    /// Whether this call of a script or a function may publish. Any whose source is unknown may.
    pub fn may_publish(&self, lower_case_name: &[u8], args: &[Bytes]) -> bool {
        let Some((script, rest)) = args.split_first() else { return false };
        let mut digest = [0; DIGEST_LENGTH];
        let is_quiet = match lower_case_name {
            b"eval" | b"eval_ro" => self.learn(script),
            b"evalsha" | b"evalsha_ro" => {
                hex::decode_to_slice(script, &mut digest).is_ok() && self.0.read().contains(&digest)
            }
            _ => false,
        };
        // A script may be given the names of its commands.
        !is_quiet || rest.iter().any(|word| speaks_of_publishing(word))
    }
}

fn speaks_of_publishing(text: &[u8]) -> bool {
    text.windows(b"publish".len()).any(|it| it.eq_ignore_ascii_case(b"publish"))
}

#[test]
fn a_script_may_publish_unless_its_source_is_known_and_nothing_speaks_of_that() {
    let (scripts, quiet, loud) = (QuietScripts::default(), "return 1", "redis.call('sPublish')");
    let may_publish = |name: &str, script: &str, argument: &str| {
        let args = [script, "0", argument].map(|it| Bytes::copy_from_slice(it.as_bytes()));
        scripts.clone().may_publish(name.as_bytes(), &args)
    };
    let digest = |source: &str| Sha1::from(source).digest().to_string();
    assert!(may_publish("evalsha", &digest(quiet), "gold"), "it has not been seen");
    assert!(!may_publish("eval", quiet, "gold"));
    assert!(!may_publish("evalsha", &digest(quiet).to_uppercase(), "gold"));
    assert!(may_publish("evalsha", &digest(quiet), "PUBLISH"));
    assert!(may_publish("eval", loud, "gold"));
    assert!(may_publish("evalsha", &digest(loud), "gold"));
    assert!(may_publish("fcall", &digest(quiet), "gold"));
}
