//! A connection that keeps every distinction that RESP2 and RESP3 make.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::time::{Duration, Instant};

use onetrip_lab::check::health::PATIENCE;
use onetrip_transport::{ClientTls, MaybeTls};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Raw {
    /// The first line, such as `:5`, `*-1` or `%2`, and then a bulk string's text.
    pub text: String,
    pub items: Vec<Raw>,
}

pub struct Wire(BufReader<MaybeTls<TcpStream>>);

impl Wire {
    pub fn open(address: &str) -> Wire {
        Wire::open_with(address, None)
    }

    pub fn open_with(address: &str, tls_ca: Option<&Path>) -> Wire {
        let tcp = TcpStream::connect(address).unwrap();
        tcp.set_nodelay(true).unwrap();
        tcp.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let tls = tls_ca.map(|ca| ClientTls::load(ca).unwrap());
        Wire(BufReader::new(MaybeTls::new(tcp, tls.as_ref()).unwrap()))
    }

    pub fn write(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        self.0.get_mut().write_all(bytes)
    }

    pub fn finish_writing(&self) {
        self.0.get_ref().socket().shutdown(std::net::Shutdown::Write).unwrap();
    }

    /// Dropping would not do, since a child that is being started may share the socket.
    pub fn hang_up(self) {
        self.0.get_ref().socket().shutdown(std::net::Shutdown::Both).unwrap();
    }

    /// `None` if the connection has ended.
    pub fn read(&mut self) -> Option<Raw> {
        let mut text = String::new();
        self.0.read_line(&mut text).ok()?;
        text.truncate(text.strip_suffix("\r\n")?.len());
        let count: usize = text[1..].parse().unwrap_or(0);
        let items = match &text[..1] {
            "*" | "~" | ">" => count,
            "%" => 2 * count,
            "$" if text != "$-1" => {
                let mut bulk = vec![0; count + 2];
                self.0.read_exact(&mut bulk).ok()?;
                text = format!("${}", String::from_utf8_lossy(&bulk[..count]));
                0
            }
            _ => 0,
        };
        Some(Raw { text, items: (0..items).map(|_| self.read()).collect::<Option<_>>()? })
    }

    pub fn call(&mut self, words: &[&str]) -> Raw {
        let mut request = Vec::new();
        onetrip_lab::resp::encode(&mut request, words);
        self.write(&request).unwrap();
        self.read().expect("the connection ended")
    }

    /// The first reply that invites no repeat.
    pub fn insist(&mut self, words: &[&str]) -> String {
        self.until(words, |reply| !reply.starts_with("-TRYAGAIN") && !reply.starts_with("-UNKNOWN"))
    }

    pub fn until(&mut self, words: &[&str], is_wanted: impl Fn(&str) -> bool) -> String {
        let began = Instant::now();
        loop {
            let reply = self.call(words).text;
            if is_wanted(&reply) {
                return reply;
            }
            assert!(began.elapsed() < PATIENCE, "{words:?}: {reply}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Sends all the inline commands at once, and returns their replies.
    pub fn pipeline(&mut self, lines: &[impl AsRef<str>]) -> Vec<Raw> {
        let commands: String = lines.iter().map(|line| format!("{}\r\n", line.as_ref())).collect();
        self.write(commands.as_bytes()).unwrap();
        lines.iter().map(|_| self.read().expect("the connection ended")).collect()
    }

    /// Sends all the inline commands at once. Each reply must start as given.
    #[track_caller]
    pub fn expect(&mut self, exchanges: &[(&str, &str)]) {
        let commands: String =
            exchanges.iter().map(|(command, _)| format!("{command}\r\n")).collect();
        self.write(commands.as_bytes()).unwrap();
        for (command, start) in exchanges {
            let reply = self.read();
            assert!(
                reply.as_ref().is_some_and(|reply| reply.text.starts_with(start)),
                "{command}: {reply:?}"
            );
        }
    }
}
