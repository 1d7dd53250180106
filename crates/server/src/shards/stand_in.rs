//! Runs the sessions of workers that are stuck, so that the node's commands are still answered.
//!
//! A worker can wait for ever on a disk that hangs. Its shards then elect other leaders, and the
//! node's connections need only its [sessions](onetrip_protocol::worker::Parked) to reach those.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use onetrip_commands::Executor;
use onetrip_protocol::settings::TICK_US;

use super::host::Host;
use super::round::ThreadState;
use super::worker::Worker;

/// A worker that is not stuck begins a round at every tick.
const STUCK_AFTER_US: u64 = 3 * TICK_US;
/// The pause between rounds while some worker is stuck.
const ROUND: Duration = Duration::from_millis(1);

/// The thread lasts as long as the process, as the node's client does.
pub fn start(host: Arc<Host>) {
    let builder = thread::Builder::new().name("stand-in".into());
    builder.spawn(move || run(&host)).expect("the system can start a thread");
}

fn run(host: &Arc<Host>) {
    let (mut stand_ins, mut state) = (BTreeMap::new(), None);
    loop {
        let (now_us, mut pause) = (host.clock.read().mono_us, Duration::from_micros(TICK_US));
        for (number, sessions) in host.sessions.iter().enumerate() {
            if sessions.try_lock().is_none_or(|it| now_us < it.last_round_us + STUCK_AFTER_US) {
                stand_ins.remove(&number);
                continue;
            }
            let stand_in =
                stand_ins.entry(number).or_insert_with(|| Worker::stand_in(host.clone(), number));
            let new_state = || ThreadState::new(host.clone(), Executor::default());
            let has_more = stand_in.work_for_sessions(state.get_or_insert_with(new_state));
            pause = pause.min(if has_more { Duration::ZERO } else { ROUND });
        }
        thread::sleep(pause);
    }
}
