//! The delay proxies alone, timed from outside while they carry a cluster's worth of traffic.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use super::harness::{Harness, percentile};
use crate::histogram::Histogram;
use crate::proxy::{self, ProxyConfig, ProxyProcess};
use crate::{poller, process};

/// About what one write of the reference workload sends between regions.
const BYTES_PER_WRITE: f64 = 5000.0;
const SEND_EVERY: Duration = Duration::from_micros(500);

/// Between each two regions, messages flow that carry the time at which they were sent.
pub(super) fn links(harness: &mut Harness) -> Result<()> {
    let (topology, load) = (harness.topology(), harness.load(100_000, 10));
    let count = topology.regions.len();
    ensure!(count > 1, "one region has no links");
    let bytes_per_second = f64::from(load.rate) * BYTES_PER_WRITE;
    let size =
        ((bytes_per_second * SEND_EVERY.as_secs_f64()) as usize / (count * (count - 1))).max(8);

    let (mut proxies, mut streams) = (Vec::new(), Vec::new());
    for to in 0..count {
        let node = TcpListener::bind("127.0.0.1:0")?;
        let (listen, target) = (SocketAddr::from(([127, 0, 0, 1], 0)), node.local_addr()?);
        let config = ProxyConfig {
            listen,
            target,
            region: to,
            topology: topology.clone(),
            threads: proxy::threads_for(count),
        };
        let (proxy, address) = ProxyProcess::start(&config)?;
        proxies.push(proxy);
        for from in (0..count).filter(|&from| from != to) {
            let mut sender = TcpStream::connect(address)?;
            sender.set_nodelay(true)?;
            sender.write_all(&[b'1', b'T', b'R', b'P', 0, 0, from as u8, 0])?;
            let (mut receiver, _) = node.accept()?;
            receiver.read_exact(&mut [0; 8])?;
            streams.push((sender, receiver, topology.one_way(from, to)));
        }
    }

    let start = Instant::now();
    let messages = (f64::from(load.seconds) / SEND_EVERY.as_secs_f64()) as u32;
    let (excess, early) = (Mutex::new(Histogram::default()), Mutex::new(0));
    std::thread::scope(|scope| {
        for (mut sender, mut receiver, delay) in streams {
            scope.spawn(move || {
                poller::make_punctual();
                let mut message = vec![0; size];
                for number in (0..messages).take_while(|_| !process::interrupted()) {
                    std::thread::sleep(
                        (start + SEND_EVERY * number).saturating_duration_since(Instant::now()),
                    );
                    message[..8]
                        .copy_from_slice(&(start.elapsed().as_nanos() as u64).to_le_bytes());
                    _ = sender.write_all(&message);
                }
            });
            let (excess, early) = (&excess, &early);
            scope.spawn(move || {
                poller::make_punctual();
                let (mut message, mut seen) = (vec![0; size], Histogram::default());
                while receiver.read_exact(&mut message).is_ok() {
                    let sent = Duration::from_nanos(u64::from_le_bytes(
                        *message.first_chunk().expect("it is long enough"),
                    ));
                    match start.elapsed().checked_sub(sent + delay) {
                        Some(late) => seen.record(late),
                        None => *early.lock() += 1,
                    }
                }
                excess.lock().add(&seen);
            });
        }
    });

    let (excess, mut own) = (excess.into_inner(), proxy::LinkStats::default());
    proxies.iter_mut().try_for_each(|proxy| proxy.stats().map(|stats| own.add(&stats)))?;
    harness.figure("MB/s carried", own.wan_bytes as f64 / 1e6 / f64::from(load.seconds));
    harness.figure("cores used by the proxies", own.cpu_s / f64::from(load.seconds));
    harness.figure("messages that arrived early", f64::from(early.into_inner())).at_most(|_| 0.0);
    harness
        .figure("p50 of ms added to the one-way delay", percentile(&excess, 50.0))
        .at_most(|_| 0.5);
    harness.figure("p99 of the same", percentile(&excess, 99.0)).at_most(|_| 1.0);
    harness.figure("p99 by the proxies' own account", percentile(&own.lateness, 99.0));
    Ok(())
}
