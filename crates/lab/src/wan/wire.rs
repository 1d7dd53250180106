//! The thread that carries packets between the regions' TUN devices.

use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::prelude::*;

use super::namespace::checked;
use super::path::{Conditions, Counts, Path};
use super::run::{PREFIX_BYTES, Run};
use crate::histogram::Histogram;
use crate::topology::Topology;

/// The name of each region's device.
pub(super) const DEVICE: &str = "wan";
/// One busy region must not make the others' packets late.
const RUNS_A_TURN: usize = 64;
const LONGEST_SLEEP: Duration = Duration::from_millis(100);

/// Its thread ends when it is dropped.
pub struct Wire(Arc<Mutex<State>>);

struct State {
    /// By sender, and then by receiver.
    paths: Vec<Vec<Path>>,
    lateness: Histogram,
}

/// What the wire has carried for some time.
pub struct Traffic {
    /// By sender, and then by receiver.
    pub counts: Vec<Vec<Counts>>,
    /// By how much it was itself late with each run.
    pub lateness: Histogram,
}

/// Makes the device in the namespace of this thread.
pub(super) fn open_device() -> Result<File> {
    let mut options = File::options();
    let device = options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun");
    let device = device.context("cannot open /dev/net/tun")?;
    // SAFETY: all zeros is a valid `ifreq`, and it outlives the call that is given it.
    unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_name.iter_mut().zip(DEVICE.bytes()).for_each(|(to, byte)| *to = byte as _);
        request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as _;
        checked(libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &request))?;
        let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4);
        checked(libc::ioctl(device.as_raw_fd(), libc::TUNSETOFFLOAD, offloads))?;
    }
    Ok(device)
}

impl Wire {
    /// Takes each region's device.
    pub(super) fn start(topology: &Topology, devices: Vec<File>) -> Wire {
        let (regions, now) = (0..devices.len(), Instant::now());
        let from = |a| regions.clone().map(|b| Path::new(topology.one_way(a, b), now)).collect();
        let paths = regions.clone().map(from).collect();
        let state = Arc::new(Mutex::new(State { paths, lateness: Histogram::default() }));
        let carried = Arc::downgrade(&state);
        std::thread::spawn(move || carry(&carried, &devices));
        Wire(state)
    }

    pub fn set_all(&self, conditions: Conditions) {
        self.0.lock().paths.iter_mut().flatten().for_each(|path| path.conditions = conditions);
    }

    /// Adds this to the delay of every path.
    pub fn set_extra_delay(&self, delay: Duration) {
        self.0.lock().paths.iter_mut().flatten().for_each(|path| path.extra_delay = delay);
    }

    /// Sets both directions.
    pub fn set_between(&self, a: usize, b: usize, conditions: Conditions) {
        let paths = &mut self.0.lock().paths;
        (paths[a][b].conditions, paths[b][a].conditions) = (conditions, conditions);
    }

    /// Since the last call.
    pub fn take_traffic(&self) -> Traffic {
        let state = &mut *self.0.lock();
        let take = |path: &mut Path| std::mem::take(&mut path.counts);
        let counts = state.paths.iter_mut().map(|from| from.iter_mut().map(take).collect());
        Traffic { counts: counts.collect(), lateness: std::mem::take(&mut state.lateness) }
    }
}

fn carry(state: &Weak<Mutex<State>>, devices: &[File]) {
    let poll =
        |device: &File| libc::pollfd { fd: device.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    let mut polls = Vec::from_iter(devices.iter().map(poll));
    let (mut buffer, mut rng) = (vec![0; PREFIX_BYTES + (64 << 10)], StdRng::seed_from_u64(1));
    while let Some(shared) = state.upgrade() {
        let mut state = shared.lock();
        for (from, mut device) in devices.iter().enumerate().filter(|it| polls[it.0].revents != 0) {
            for _ in 0..RUNS_A_TURN {
                let Ok(bytes) = device.read(&mut buffer) else { break };
                if let Some(run) = Run::new(&buffer[..bytes])
                    && let Some(to) = super::region_at(run.destination(), devices.len())
                {
                    state.paths[from][to].send(&run, Instant::now(), &mut rng);
                }
            }
        }
        let next_due = state.deliver(devices);
        drop(state);
        let sleep = next_due.map_or(LONGEST_SLEEP, |due| due - Instant::now()).min(LONGEST_SLEEP);
        let sleep = libc::timespec { tv_sec: 0, tv_nsec: sleep.subsec_nanos().into() };
        // SAFETY: the list has that length, and no mask of signals is needed.
        unsafe { libc::ppoll(polls.as_mut_ptr(), polls.len() as _, &sleep, std::ptr::null()) };
    }
}

impl State {
    /// Says when the next run is due.
    fn deliver(&mut self, devices: &[File]) -> Option<Instant> {
        let now = Instant::now();
        for (path, mut device) in self.paths.iter_mut().flat_map(|it| it.iter_mut().zip(devices)) {
            while let Some((due, run)) = path.pop_due(now) {
                self.lateness.record(due.elapsed());
                path.counts.overflowed += u64::from(device.write(&run).is_err());
            }
        }
        self.paths.iter().flatten().filter_map(Path::next_due).min()
    }
}
