//! For unit tests: the receipts of a lane whose destination adopts a new era.

use std::ops::Range;

use tidewater_ledger_state::{Applied, LedgerEvent, Receipt};
use tidewater_protocol::{
    Era, Header, Height, Lane, LedgerId, Sequence, TreeHead,
    testing::{self, Testnet},
};

pub const LANE: Lane = Lane { source: LedgerId(1), destination: LedgerId(0) };
/// The block that adopts era 1.
pub const ADOPTION: u64 = 10;

pub fn header(height: u64) -> Header {
    let mut header = Testnet::new(4, 2).source(LANE.destination).cut();
    header.height = Height(height);
    header.adopted[LANE.source.index()] = Era((height >= ADOPTION).into());
    header
}

/// A receipt under a certificate of rules 1, which names no era.
pub fn receipt(height: u64, index: u64, numbers: Range<u64>) -> Receipt {
    let (failures, replies, burned, salt, path) = Default::default();
    let event = LedgerEvent::Applied(Applied {
        source: LANE.source,
        sequences: Sequence(numbers.start)..Sequence(numbers.end),
        certified: Height(7),
        head: TreeHead::empty(),
        failures,
        replies,
        burned,
    });
    Receipt { signed_header: testing::finalize(&header(height)), index, salt, event, path }
}
