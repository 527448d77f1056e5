//! Logging that no caller can turn against a node.
//!
//! Each logging statement, ours or a library's, has a rate limit of its own, so a flood of one line
//! hides no other. A line has a bounded length, and one that cannot be written is dropped. Dropped
//! lines are counted in [`DROPPED_LOG_LINES`]. Debug and trace lines, which an operator has to ask
//! for, have no rate limit.

use std::collections::HashMap;
use std::io::{self, IsTerminal, Write, stderr};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde_json::json;
use tidewater_net::{DROPPED_LOG_LINES, Gcra};
use tracing::{Event, Level, Subscriber, callsite::Identifier};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};
use tracing_subscriber::{EnvFilter, util::SubscriberInitExt};

use crate::log_queue::LogQueue;

/// Libraries log only warnings and errors, unless `TIDEWATER_LOG` sets another filter.
const DEFAULT_FILTER: &str = "warn,tidewater=info";
/// A statement may log this many lines at once.
const BURST_LINES: u32 = 256;
/// After its burst, a statement may log one line in this time.
const LINE_INTERVAL: Duration = Duration::from_secs(1);
/// A longer line is cut off. The last lines of a node that has died fit in one of `up`'s.
const LINE_BYTES: usize = 4096;

pub fn log_to_stderr(json: bool) {
    let filter = EnvFilter::try_from_env("TIDEWATER_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let writer = move || LineWriter { sink: LogQueue, json };
    let limit = RateLimit { statements: Mutex::default(), writer };
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    let log = log.log_internal_errors(false);
    if json {
        log.json().finish().with(limit).init();
    } else {
        log.with_ansi(stderr().is_terminal()).finish().with(limit).init();
    }
}

/// A writer that takes one whole line in each write, and never fails.
struct LineWriter<W> {
    sink: W,
    json: bool,
}

impl<W: Write> LineWriter<W> {
    /// Writes a line that the subscriber has not formatted.
    fn write_message(&mut self, message: &str) {
        let object = json!({ "level": "WARN", "fields": { "message": message } });
        let line = if self.json { format!("{object}\n") } else { format!("{message}\n") };
        self.write_or_drop(line.as_bytes());
    }

    fn write_or_drop(&mut self, line: &[u8]) {
        if self.sink.write_all(line).is_err() {
            DROPPED_LOG_LINES.inc();
        }
    }
}

impl<W: Write> Write for LineWriter<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if line.len() <= LINE_BYTES {
            self.write_or_drop(line);
        } else {
            let (kept, cut) = line.split_at(LINE_BYTES);
            let kept = String::from_utf8_lossy(kept);
            self.write_message(&format!("{kept} [and {} more bytes]", cut.len()));
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct RateLimit<F> {
    /// Each statement's limiter, and how many of its lines were dropped since the last that passed.
    statements: Mutex<HashMap<Identifier, (Gcra<Instant>, u64)>>,
    writer: F,
}

impl<F: Fn() -> LineWriter<W>, W: Write> RateLimit<F> {
    fn admits(&self, statement: Identifier, now: Instant) -> bool {
        let mut statements = self.statements.lock();
        let (limiter, dropped) = statements.entry(statement).or_insert((Gcra::new(now), 0));
        if !limiter.try_charge(now, LINE_INTERVAL, BURST_LINES * LINE_INTERVAL) {
            *dropped += 1;
            DROPPED_LOG_LINES.inc();
            return false;
        }
        let dropped = std::mem::take(dropped);
        drop(statements);
        if dropped > 0 {
            (self.writer)().write_message(&format!("{dropped} lines like the next were dropped"));
        }
        true
    }
}

impl<S: Subscriber, F: Fn() -> LineWriter<W> + 'static, W: Write> Layer<S> for RateLimit<F> {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let statement = event.metadata();
        *statement.level() > Level::INFO || self.admits(statement.callsite(), Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[derive(Clone, Default)]
    struct Sink(Arc<Mutex<Vec<u8>>>);

    impl Write for Sink {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0.lock().write(bytes)
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_flood_of_one_long_line_is_bounded_and_counted_and_hides_no_other() {
        let (sink, began) = (Sink::default(), Instant::now());
        let log = sink.0.clone();
        let writer = move || LineWriter { sink: sink.clone(), json: true };
        let limit = RateLimit { statements: Mutex::default(), writer: writer.clone() };
        let subscriber = tracing_subscriber::fmt().with_writer(writer).json().finish().with(limit);
        tracing::subscriber::with_default(subscriber, || {
            (0..10_000).for_each(|_| tracing::warn!("{}", "x".repeat(3 * LINE_BYTES)));
            tracing::warn!("evidence");
        });
        let log = String::from_utf8(log.lock().clone()).unwrap();
        let passed = log.matches("more bytes").count() as u64;
        let burst = u64::from(BURST_LINES);
        assert!((burst..=burst + began.elapsed().as_secs()).contains(&passed), "{passed}");
        assert!(DROPPED_LOG_LINES.get() >= 10_000 - passed && log.contains("evidence"));
        for line in log.lines() {
            serde_json::from_str::<serde_json::Value>(line).unwrap();
            assert!(line.len() < LINE_BYTES + 200);
        }
    }

    #[test]
    fn a_line_that_cannot_be_written_is_counted_and_is_no_error() {
        let (mut full, before) = ([0; 0], DROPPED_LOG_LINES.get());
        LineWriter { sink: &mut full[..], json: false }.write_all(b"a line\n").unwrap();
        assert!(DROPPED_LOG_LINES.get() > before);
    }
}
