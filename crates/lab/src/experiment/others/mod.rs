//! Other stores behind the same delay proxies, and an open loop of plain writes for them.

mod etcd;
mod valkey;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio::runtime::Runtime;

pub(super) use etcd::Etcd;
pub(super) use valkey::Valkey;

use super::harness::Harness;
use crate::bench::Load;
use crate::histogram::Histogram;
use crate::process;
use crate::proxy::{Locate, Proxy, ProxyConfig};
use crate::topology::Topology;

const ANY_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
const VALUE_BYTES: usize = 750;
const TIMEOUT: Duration = Duration::from_secs(5);
/// About this many of a run's writes have keys of their own, and are read back at its end.
const SAMPLES: u64 = 2000;

/// A key and its value.
type Pair = (Vec<u8>, Vec<u8>);

pub(super) trait Store: Sized + Send + Sync + 'static {
    /// Beyond this rate from one region, writes are sent in batches.
    const BATCHES_PER_S: u32;

    async fn start(servers: &mut Servers) -> Result<Self>;
    /// Ends once a majority of the regions has them on disk.
    fn write(&self, region: usize, pairs: Vec<Pair>) -> impl Future<Output = Result<()>> + Send;
    fn holds(&self, region: usize, pair: &Pair) -> impl Future<Output = Result<bool>> + Send;
    fn is_led_from(&self, region: usize) -> Result<bool>;
}

/// What a run's writes took, by region.
pub(super) struct Times {
    pub all: Vec<Histogram>,
    pub last_second: Vec<Histogram>,
    pub failed: u64,
}

/// A store's processes, which are killed before their folder is deleted.
pub(super) struct Servers {
    program: PathBuf,
    topology: Topology,
    leader: usize,
    children: Vec<Child>,
    dir: TempDir,
}

impl Servers {
    /// Returns the id of the process.
    fn spawn(&mut self, mut command: Command, region: usize) -> Result<u32> {
        let dir = self.dir.path().join(&self.topology.regions[region]);
        std::fs::create_dir(&dir)?;
        command.current_dir(dir).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(self.children.push_mut(process::spawn_tied(command)?).id())
    }

    fn proxy(&self, target: SocketAddr, region: usize, locate: Locate) -> Result<SocketAddr> {
        let topology = self.topology.clone();
        let config = ProxyConfig { listen: ANY_PORT, target, region, topology, threads: 2 };
        Ok(Proxy::start(config, Some(locate))?.address())
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        for child in &mut self.children {
            _ = child.kill();
            _ = child.wait();
        }
    }
}

/// Runs the load on a fresh cluster. It is an error if a write that was read back is not there.
pub(super) fn run<S: Store>(harness: &mut Harness, program: &Path, load: &Load) -> Result<Times> {
    let version = Command::new(program).arg("--version").output().with_context(|| {
        format!("cannot run {}; give its path, or leave it out of --system", program.display())
    })?;
    let version = String::from_utf8_lossy(&version.stdout);
    let version = version.lines().next().unwrap_or_default();
    eprintln!("-- {version}: {} writes/s for {} s", load.rate, load.seconds);

    let topology = harness.topology();
    let (leader, regions) = (topology.best_leader(&[], |costs| costs.raft), topology.regions.len());
    // The servers run in their own folders, where a relative path would not be found.
    let program = program.canonicalize().unwrap_or(program.into());
    let mut servers =
        Servers { program, topology, leader, children: Vec::new(), dir: harness.scratch()? };
    process::raise_file_limit();
    let threads = process::cores().div_ceil(4);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let store = Arc::new(runtime.block_on(S::start(&mut servers))?);
    let (times, samples) = drive(&runtime, &store, regions, load)?;
    harness.check_floor(&format!("the writes of {version}"), &times.all)?;
    // A store that has failed writes may be too far behind to answer, and its rate does not count.
    if times.failed == 0 {
        ensure!(store.is_led_from(leader)?, "the leader of {version} moved during the run");
        let read = |pair| {
            let store = store.clone();
            runtime.spawn(async move { store.holds(leader, &pair).await })
        };
        for read in Vec::from_iter(samples.into_iter().map(read)) {
            ensure!(runtime.block_on(read)??, "{version} lost a write, or changed it");
        }
    }
    Ok(times)
}

/// Offers every region the same share of the load. Also returns the writes to read back.
fn drive<S: Store>(
    runtime: &Runtime,
    store: &Arc<S>,
    regions: usize,
    load: &Load,
) -> Result<(Times, Vec<Pair>)> {
    let (rate, end_s) = (u64::from(load.rate), load.warmup + load.seconds);
    let (writes, keys) = (rate * u64::from(end_s), u64::from(load.player_count()));
    let batch = rate.div_ceil(regions as u64 * u64::from(S::BATCHES_PER_S));
    let stride = writes.div_ceil(SAMPLES);
    let pair = move |number: u64| {
        let key = if number.is_multiple_of(stride) { keys + number } else { number % keys };
        let mut value = vec![0; VALUE_BYTES];
        SmallRng::seed_from_u64(number).fill_bytes(&mut value);
        (format!("{{p:{key:016}}}:session").into_bytes(), value)
    };

    let (start, mut tasks) = (Instant::now(), Vec::new());
    for (first, region) in (0..writes).step_by(batch as usize).zip((0..regions).cycle()) {
        ensure!(!process::interrupted(), "interrupted");
        let due = start + Duration::from_secs_f64(first as f64 / rate as f64);
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let store = store.clone();
        let task = runtime.spawn(async move {
            let write = store.write(region, (first..first + batch).map(pair).collect());
            tokio::time::timeout(TIMEOUT, write).await??;
            anyhow::Ok(due.elapsed())
        });
        tasks.push((region, (first / rate) as u32, task));
    }

    let none = vec![Histogram::default(); regions];
    let mut times = Times { all: none.clone(), last_second: none, failed: 0 };
    for (region, second, task) in tasks {
        match runtime.block_on(task)? {
            Ok(_) if second < load.warmup => {}
            Ok(time) => {
                times.all[region].record(time);
                if second + 1 == end_s {
                    times.last_second[region].record(time);
                }
            }
            Err(error) => {
                if times.failed == 0 {
                    eprintln!("   the first write to fail: {error}");
                }
                times.failed += batch;
            }
        }
    }
    Ok((times, (0..writes).step_by(stride as usize).map(pair).collect()))
}

fn free_addresses(count: usize) -> Result<Vec<SocketAddr>> {
    let listeners =
        (0..count).map(|_| TcpListener::bind(ANY_PORT)).collect::<Result<Vec<_>, _>>()?;
    Ok(listeners.iter().map(TcpListener::local_addr).collect::<Result<_, _>>()?)
}

async fn connect(address: SocketAddr) -> Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}
