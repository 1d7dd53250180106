//! The proxy between real sockets. No test needs the machine to be fast.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use super::*;

const US_EAST: usize = 0;
const US_WEST: usize = 1;
const ONE_WAY: Duration = Duration::from_millis(35);
const CONTROL: u8 = 1;
const LOG: u8 = 2;

/// A node in us-east behind its proxy, dialed from us-west.
struct Rig {
    node: TcpListener,
    proxy: Proxy,
}

impl Rig {
    fn new() -> Rig {
        Rig::locating(None)
    }

    fn locating(locate: Option<Locate>) -> Rig {
        let node = TcpListener::bind("127.0.0.1:0").unwrap();
        let (listen, target) = ("127.0.0.1:0".parse().unwrap(), node.local_addr().unwrap());
        let config = ProxyConfig {
            listen,
            target,
            region: US_EAST,
            topology: Topology::reference(),
            threads: 2,
        };
        Rig { node, proxy: Proxy::start(config, locate).unwrap() }
    }

    fn dial(&self, lane: u8) -> TcpStream {
        let mut dialer = TcpStream::connect(self.proxy.address()).unwrap();
        dialer.set_nodelay(true).unwrap();
        dialer.write_all(b"1TR").unwrap();
        dialer.write_all(&[b'P', 1, lane, US_WEST as u8, 0]).unwrap();
        dialer
    }

    fn accept(&self, lane: u8) -> TcpStream {
        let (mut accepted, _) = self.node.accept().unwrap();
        expect(&mut accepted, &[b'1', b'T', b'R', b'P', 1, lane, US_WEST as u8, 0]);
        accepted
    }

    fn connect(&self, lane: u8) -> (TcpStream, TcpStream) {
        (self.dial(lane), self.accept(lane))
    }

    fn cut_us_west(&self, one_way: bool) {
        let mut rules = Rules::default();
        rules.cut(&[US_WEST], 5, one_way);
        self.proxy.set_rules(&rules);
    }
}

fn expect(stream: &mut TcpStream, bytes: &[u8]) {
    let mut read = vec![0; bytes.len()];
    stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    stream.read_exact(&mut read).unwrap();
    assert!(read == bytes);
}

fn expect_silence(stream: &mut TcpStream) {
    stream.set_read_timeout(Some(5 * ONE_WAY)).unwrap();
    assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
}

fn expect_end(stream: &mut TcpStream) {
    stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    assert_eq!(stream.read(&mut [0]).unwrap(), 0);
}

#[test]
fn bytes_and_closes_never_arrive_early() {
    let (mut dialer, mut node) = Rig::new().connect(CONTROL);
    for _ in 0..5 {
        let sent = Instant::now();
        dialer.write_all(b"ping").unwrap();
        expect(&mut node, b"ping");
        assert!(sent.elapsed() >= ONE_WAY);
    }
    let sent = Instant::now();
    node.write_all(b"last words").unwrap();
    drop(node);
    expect(&mut dialer, b"last words");
    expect_end(&mut dialer);
    assert!(sent.elapsed() >= ONE_WAY);
}

#[test]
fn a_cut_pushes_back_on_the_sender_and_loses_nothing() {
    let rig = Rig::new();
    let (mut dialer, mut node) = rig.connect(LOG);
    rig.cut_us_west(false);
    let data: Vec<u8> = (0..20_000_000u32).flat_map(u32::to_le_bytes).collect();
    std::thread::scope(|scope| {
        let sender = scope.spawn(|| dialer.write_all(&data).unwrap());
        expect_silence(&mut node);
        expect_silence(&mut node);
        assert!(!sender.is_finished(), "80 MB fit in the proxy");
        rig.proxy.set_rules(&Rules::default());
        expect(&mut node, &data);
    });
}

#[test]
fn a_one_way_cut_holds_only_what_the_region_sends_and_loses_it_if_the_sender_dies() {
    let rig = Rig::new();
    let (mut dialer, mut node) = rig.connect(CONTROL);
    rig.cut_us_west(true);
    dialer.write_all(b"unheard").unwrap();
    node.write_all(b"heard").unwrap();
    expect(&mut dialer, b"heard");
    drop(dialer);
    expect_silence(&mut node);
    rig.proxy.set_rules(&Rules::default());
    expect_end(&mut node);
}

#[test]
fn a_stall_holds_old_and_new_log_connections_and_nothing_else() {
    let rig = Rig::new();
    let (mut old, mut old_at_node) = rig.connect(LOG);
    let mut rules = Rules::default();
    rules.stall_log = true;
    rig.proxy.set_rules(&rules);
    old.write_all(b"entry").unwrap();
    let _new = rig.dial(LOG);
    expect_silence(&mut old_at_node);
    rig.connect(CONTROL); // Would meet the log connection's preamble, had that got through.
    rig.proxy.set_rules(&Rules::default());
    expect(&mut old_at_node, b"entry");
    rig.accept(LOG);
}

#[test]
fn dialing_a_dead_node_fails_after_a_round_trip() {
    let rig = Rig::new();
    let dialed = Instant::now();
    rig.cut_us_west(false);
    let mut dialer = rig.dial(LOG);
    drop(rig.node);
    rig.proxy.set_rules(&Rules::default());
    expect_end(&mut dialer);
    assert!(dialed.elapsed() >= 2 * ONE_WAY);
}

#[test]
fn a_dialer_that_cannot_be_located_is_turned_away() {
    let rig = Rig::locating(Some(Box::new(|_, _| None)));
    let mut dialer = TcpStream::connect(rig.proxy.address()).unwrap();
    dialer.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    assert_eq!(dialer.read(&mut [0]).unwrap(), 0);
}
