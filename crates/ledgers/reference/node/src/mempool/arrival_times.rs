//! How long each transaction of the latest blocks had waited here, for those who ask when it was
//! submitted. It is in memory, and bounded. Nothing that the replica does depends on it.

use std::collections::VecDeque;

use tidewater_protocol::Height;

/// Ten minutes' worth at 3,000 transactions a second.
const BYTES: usize = 8 << 20;

/// The wait of a submission, and of a transaction that came in its block or too late for it.
pub const UNKNOWN: u32 = u32::MAX;

/// For each of a block's items, the milliseconds until the block's time.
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
    /// Heights must rise.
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
