//! Connecting to a `host:port`, for nodes, the operator's tool and the Rust client alike.
//!
//! A name may have several addresses, of which some drop every packet. So each gets an attempt of
//! its own, a little after the one before, and the first to connect wins, as in RFC 8305.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::{names, tune, widen_first_window};

const HEAD_START: Duration = Duration::from_millis(250);

/// How to connect.
#[derive(Clone, Copy)]
pub struct Connector {
    /// How long each address has to answer. The look-up does not count.
    pub timeout: Duration,
    /// Whether to [widen the first window](widen_first_window).
    pub expects_burst: bool,
}

impl Connector {
    /// Connects, and gives the tuned socket to `greet`. If that fails, as behind a proxy whose
    /// target is gone, the next dial begins with the name's other addresses.
    pub async fn connect<T, E: From<io::Error>, F: Future<Output = Result<T, E>>>(
        self,
        address: &str,
        greet: impl FnOnce(TcpStream) -> F,
    ) -> Result<T, E> {
        let (tcp, winner) = self.race(names::resolve(address).await?).await?;
        let greeted = greet(tcp).await;
        names::note_outcome(address, winner.ip(), greeted.is_ok());
        greeted
    }

    /// If all fail, the error is the last address's.
    async fn race(self, addresses: Vec<SocketAddr>) -> io::Result<(TcpStream, SocketAddr)> {
        let (mut untried, mut attempts) = (addresses.iter(), JoinSet::new());
        let mut failure = io::ErrorKind::AddrNotAvailable.into();
        loop {
            if let Some(&address) = untried.next() {
                attempts.spawn(async move { (address, self.attempt(address).await) });
            }
            let Ok(ended) = timeout(HEAD_START, attempts.join_next()).await else { continue };
            match ended.transpose()? {
                Some((address, Ok(tcp))) => return Ok((tcp, address)),
                Some((address, Err(error))) if addresses.last() == Some(&address) => {
                    failure = error
                }
                Some(_) => {}
                None => return Err(failure),
            }
        }
    }

    async fn attempt(self, address: SocketAddr) -> io::Result<TcpStream> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        if self.expects_burst {
            widen_first_window(&socket);
        }
        let silence =
            |_| io::Error::new(io::ErrorKind::TimedOut, "nothing answers at that address");
        timeout(self.timeout, socket.connect(address)).await.map_err(silence)?.inspect(tune)
    }
}

#[cfg(test)]
mod tests {
    use socket2::SockRef;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    const PATIENT: Connector = Connector { timeout: Duration::MAX, expects_burst: true };

    #[tokio::test]
    async fn both_ends_of_a_new_link_have_room_for_a_burst_and_wake_for_one_byte() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let usual_bytes = SockRef::from(&listener).recv_buffer_size().unwrap();
        widen_first_window(&listener);
        let address = listener.local_addr().unwrap().to_string();
        let dialed = PATIENT.connect(&address, async |tcp| io::Result::Ok(tcp)).await.unwrap();
        let mut ends = [dialed, listener.accept().await.unwrap().0];
        for end in &mut ends {
            assert!(SockRef::from(&*end).recv_buffer_size().unwrap() > usual_bytes);
            end.write_u8(7).await.unwrap();
        }
        for end in &mut ends {
            assert_eq!(end.read_u8().await.unwrap(), 7);
        }
    }

    #[tokio::test]
    async fn addresses_that_are_silent_or_refuse_do_not_keep_the_last_from_its_turn() {
        let [silent, refusing, live] = [(); 3].map(|()| TcpSocket::new_v4().unwrap());
        let [to_silent, to_refusing, to_live] = [&silent, &refusing, &live].map(|socket| {
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket.local_addr().unwrap()
        });
        // A listener whose queue is full leaves further connections unanswered.
        let _listeners = (silent.listen(0).unwrap(), live.listen(8).unwrap());
        let _queued = TcpStream::connect(to_silent).await.unwrap();
        let (_, winner) = PATIENT.race(vec![to_silent, to_refusing, to_live]).await.unwrap();
        assert_eq!(winner, to_live);
        let hasty = Connector { timeout: HEAD_START, ..PATIENT };
        let failure = hasty.race(vec![to_refusing, to_silent]).await.unwrap_err();
        assert_eq!(failure.kind(), io::ErrorKind::TimedOut);
    }
}
