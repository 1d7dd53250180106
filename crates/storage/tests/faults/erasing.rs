//! A round of erasure that overtakes a write, which is in its file but not yet in the log's index.
//!
//! The log's writer reads the clock at several points of that gap, and is stopped at each in turn.
//! It goes on either after the round, or just as the round writes its first copies.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use onetrip_protocol::ids::{Index, ReplicaId};
use onetrip_protocol::replica::Save;
use onetrip_protocol::replica::raft::Entry;
use onetrip_storage::{Disk, DiskSettings, NewReplica, ShardSave};
use parking_lot::Mutex;

use crate::calls::is_unwatched;
use crate::image::Image;
use crate::machine::{Call, Machine};

/// A round that respects the write never ends while that is stopped, so we wait only this long.
const TIME_FOR_A_ROUND: Duration = Duration::from_millis(400);

const AT_ONCE: u32 = 8;

/// It is to stop after so many more readings. It then says so, and waits to be let go.
type Stop = (u32, Sender<()>, Receiver<()>);

thread_local! {
    static STOP: Cell<Option<&'static mut Stop>> = const { Cell::new(None) };
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: libc::clockid_t, time: *mut libc::timespec) -> c_int {
    type Real = unsafe extern "C" fn(libc::clockid_t, *mut libc::timespec) -> c_int;
    // SAFETY: the next function of this name is the C library's, which has this type.
    static REAL: LazyLock<Real> = LazyLock::new(|| unsafe {
        std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr()))
    });
    // The machine may be locked, and the test needs it.
    if !is_unwatched()
        && let Some(stop) = STOP.take()
    {
        match stop.0.checked_sub(1) {
            Some(left) => {
                stop.0 = left;
                STOP.set(Some(stop));
            }
            None => _ = stop.1.send(()).map(|()| stop.2.recv()),
        }
    }
    // SAFETY: as our caller has promised.
    unsafe { REAL(clock, time) }
}

/// `then` runs on the writer's thread.
fn save(disk: &Disk, index: Index, then: impl FnOnce() + Send + 'static) {
    let entries = vec![Entry { index, data: vec![7; 100].into(), ..Entry::default() }];
    let save = Save { entries, ..Save::default() };
    disk.save(vec![ShardSave { shard: 0, save, snapshot_cells: None }], then);
}

/// False if the write was confirmed before the writer had read the clock so often.
fn erase_while_stopped(readings: u32, goes_on_midway: bool) -> bool {
    let machine = Machine::boot(Image::default(), None);
    let purge_every = Duration::from_millis(1);
    let settings = DiskSettings { purge_every, ..DiskSettings::new(8 << 20) };
    let open =
        || Disk::open(machine.root(), settings.clone(), Arc::new(|it| panic!("{it}"))).unwrap();
    let disk = open();
    disk.create(&[NewReplica::empty(0, ReplicaId::new(1, 0, 0))]).unwrap();
    let ((tell, heard), (let_go, gone_on)) = (mpsc::channel(), mpsc::channel());
    let ((tell_saved, saved), (tell_round, round_hears)) = (mpsc::channel(), mpsc::channel());
    let (stop, same_disk) = (Box::leak(Box::new((readings, tell, gone_on))), disk.clone());
    save(&disk, 1, move || {
        save(&same_disk, 2, move || {
            // That ends the wait for it to stop.
            STOP.take().into_iter().for_each(|stop| stop.1 = mpsc::channel().0);
            _ = (tell_saved.send(()), tell_round.send(()));
        });
        drop(same_disk);
        STOP.set(Some(stop));
    });
    let has_stopped = heard.recv().is_ok();
    if has_stopped {
        let (let_go_midway, round_hears) = (let_go.clone(), Mutex::new(round_hears));
        machine.spy(move |call, path| {
            let is_copying = call == Call::Write && path.extension() == Some("rewrite".as_ref());
            let has_closed = || path.with_file_name("0000000000000002.raftlog").exists();
            if goes_on_midway && is_copying && has_closed() && let_go_midway.send(()).is_ok() {
                // The round may hold the lock that the writer waits for.
                _ = round_hears.lock().recv_timeout(TIME_FOR_A_ROUND);
            }
        });
        disk.erase(1).unwrap();
        let (began, first_file) =
            (Instant::now(), machine.root().join("log/0000000000000001.raftlog"));
        while first_file.exists() && began.elapsed() < TIME_FOR_A_ROUND {
            std::thread::sleep(Duration::from_millis(5));
        }
        let_go.send(()).unwrap();
    }
    saved.recv_timeout(Duration::from_secs(120)).expect("the write was never confirmed");
    drop(disk);
    let found = open().load(0).unwrap().unwrap();
    assert_eq!(found.saved.log, Some((1, 2)), "stopped after {readings} readings");
    has_stopped
}

fn erase_at_each_stop(goes_on_midway: bool) {
    let mut stops = 0;
    while u32::is_multiple_of(stops, AT_ONCE) {
        let start =
            |readings| std::thread::spawn(move || erase_while_stopped(readings, goes_on_midway));
        let runs = Vec::from_iter((stops..stops + AT_ONCE).map(start));
        let more: u32 = runs.into_iter().map(|run| u32::from(run.join().unwrap())).sum();
        if more == 0 {
            break;
        }
        stops += more;
    }
    assert!(stops > 3, "the writer was stopped at only {stops} points");
}

#[test]
fn a_round_of_erasure_spares_a_file_whose_last_write_is_not_yet_indexed() {
    erase_at_each_stop(false);
}

#[test]
fn a_write_that_is_indexed_during_a_round_does_not_count_as_copied() {
    erase_at_each_stop(true);
}
