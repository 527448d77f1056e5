//! A bounded queue of log lines, which a thread of its own writes to standard error.
//!
//! A caller waits until its line is written, so a crash loses none. But once a write has stalled,
//! nobody waits until the queue has drained, and a line that does not fit is an error.

use std::collections::VecDeque;
use std::io::{self, Write, stderr};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidewater_net::DROPPED_LOG_LINES;

/// A write that takes this long has stalled.
const STALL: Duration = Duration::from_millis(500);
const MAX_LINES: usize = 256;

struct State {
    lines: VecDeque<Vec<u8>>,
    /// How many lines were ever queued, and how many of them the thread has finished.
    queued: u64,
    finished: u64,
    is_stalled: bool,
}

static STATE: Mutex<State> =
    Mutex::new(State { lines: VecDeque::new(), queued: 0, finished: 0, is_stalled: false });
static CHANGED: Condvar = Condvar::new();

/// A handle to the process's queue. It takes one whole line in each write.
pub struct LogQueue;

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = STATE.lock();
        if state.lines.len() == MAX_LINES {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        if state.queued == 0 {
            std::thread::Builder::new().name("log".into()).spawn(drain)?;
        }
        state.lines.push_back(line.into());
        state.queued += 1;
        CHANGED.notify_all();
        let own = state.queued;
        let must_wait = |it: &mut State| it.finished < own && !it.is_stalled;
        CHANGED.wait_while_for(&mut state, must_wait, STALL);
        state.is_stalled |= state.finished < own;
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn drain() {
    let mut state = STATE.lock();
    loop {
        while let Some(line) = state.lines.pop_front() {
            if MutexGuard::unlocked(&mut state, || stderr().write_all(&line)).is_err() {
                DROPPED_LOG_LINES.inc();
            }
            state.finished += 1;
            CHANGED.notify_all();
        }
        state.is_stalled = false;
        CHANGED.wait(&mut state);
    }
}
