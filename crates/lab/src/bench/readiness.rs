//! Asks the nodes whether they are ready, as a load balancer does.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const ASK_EVERY: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(1);

/// What one node last said. Clones share it. A node that is never asked counts as ready.
#[derive(Clone, Default)]
pub(super) struct Readiness {
    has_failed: Arc<AtomicBool>,
}

impl Readiness {
    pub fn is_ready(&self) -> bool {
        !self.has_failed.load(Relaxed)
    }

    /// Follows `/readyz` at that HTTP address until `end`.
    pub fn follow(&self, http: SocketAddr, end: Instant) {
        while Instant::now() < end && !crate::process::interrupted() {
            self.has_failed.store(!ask(http).unwrap_or(false), Relaxed);
            std::thread::sleep(ASK_EVERY);
        }
    }
}

fn ask(http: SocketAddr) -> io::Result<bool> {
    let mut stream = TcpStream::connect_timeout(&http, TIMEOUT)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.write_all(b"GET /readyz HTTP/1.0\r\n\r\n")?;
    let mut answer = String::new();
    stream.read_to_string(&mut answer)?;
    Ok(answer.split(' ').nth(1) == Some("200"))
}
