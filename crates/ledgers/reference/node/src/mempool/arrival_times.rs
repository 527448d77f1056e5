//! A bounded in-memory record of how long the transactions of recent blocks waited in this mempool.
//! It serves only to report submission times to clients.

use std::collections::VecDeque;

use tidewater_protocol::Height;

/// The memory limit, which holds ten minutes of traffic at 3,000 transactions a second.
const BYTES: usize = 8 << 20;

/// The wait recorded for a submission, and for a transaction that did not arrive before its block.
pub const UNKNOWN: u32 = u32::MAX;

/// A block's height, and for each item the milliseconds from its arrival to the block's timestamp.
type Row = (Height, Box<[u32]>);

#[derive(Default)]
pub struct ArrivalTimes {
    rows: VecDeque<Row>,
    bytes: usize,
}

fn size((_, waits): &Row) -> usize {
    size_of::<Row>() + size_of_val(&**waits)
}

impl ArrivalTimes {
    /// Records the waits of one block. Heights must increase from call to call.
    pub fn record(&mut self, height: Height, waits: Box<[u32]>) {
        if waits.iter().any(|&wait| wait != UNKNOWN) {
            self.bytes += size(self.rows.push_back_mut((height, waits)));
        }
        while self.bytes > BYTES
            && let Some(oldest) = self.rows.pop_front()
        {
            self.bytes -= size(&oldest);
        }
    }

    pub fn of(&self, height: Height, item: usize) -> Option<u32> {
        let row = self.rows.binary_search_by_key(&height, |(height, _)| *height).ok()?;
        self.rows[row].1.get(item).copied().filter(|&wait| wait != UNKNOWN)
    }
}
