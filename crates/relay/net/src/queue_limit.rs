//! A limit on a queue's length that bounds its delay, by Little's law: if a queue holds no more
//! than left it in the last `window`, then nothing waits in it for much longer than `window`.
//!
//! A queue that is faster than `window` earns more room than it uses, so the limit rises with the
//! load.

use std::{collections::VecDeque, time::Duration};

/// How much work may be outstanding, earned by the work that was recently completed.
pub struct QueueLimit {
    floor: usize,
    completed: VecDeque<(Duration, usize)>,
    sum: usize,
}

impl QueueLimit {
    /// Creates a limit that is never less than `floor`.
    pub fn new(floor: usize) -> Self {
        Self { floor, completed: VecDeque::new(), sum: 0 }
    }

    /// Records `amount` of work completed at `now`, which counts from any fixed instant.
    pub fn earn(&mut self, amount: usize, now: Duration) {
        self.sum += amount;
        match self.completed.back_mut() {
            Some((at, known)) if *at == now => *known += amount,
            _ => self.completed.push_back((now, amount)),
        }
    }

    /// Forgets the work that was completed more than `window` ago.
    pub fn expire(&mut self, window: Duration, now: Duration) {
        // After the clock was set back, entries that seem to be in the future expire too.
        let is_old = |(at, _): &mut (Duration, usize)| at.abs_diff(now) > window;
        while let Some((_, amount)) = self.completed.pop_front_if(is_old) {
            self.sum -= amount;
        }
    }

    /// How much may be outstanding.
    pub fn limit(&self) -> usize {
        self.sum.max(self.floor)
    }
}
