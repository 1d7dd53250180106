//! The waits that RocksDB makes by the wall clock.

use std::time::SystemTime;

use super::*;

fn wait_until(time: SystemTime) -> libc::c_int {
    let since = time.duration_since(SystemTime::UNIX_EPOCH).unwrap();
    let until =
        libc::timespec { tv_sec: since.as_secs() as _, tv_nsec: since.subsec_nanos().into() };
    let (mut condition, mut mutex) =
        (libc::PTHREAD_COND_INITIALIZER, libc::PTHREAD_MUTEX_INITIALIZER);
    // SAFETY: all three outlive the calls, and the mutex is held.
    unsafe {
        libc::pthread_mutex_lock(&mut mutex);
        libc::pthread_cond_timedwait(&mut condition, &mut mutex, &until)
    }
}

/// This is the wait that the rate limiter is in once the clock has been set back by an hour.
#[test]
fn a_wait_by_the_wall_clock_wakes_to_look_at_the_time_again() {
    let (tell, heard) = mpsc::channel();
    std::thread::spawn(move || {
        tell.send(wait_until(SystemTime::now() + Duration::from_secs(3600)))
    });
    assert_eq!(heard.recv_timeout(Duration::from_secs(60)), Ok(0));
    assert_eq!(wait_until(SystemTime::now() - Duration::from_secs(60)), libc::ETIMEDOUT);
}
