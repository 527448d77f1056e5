//! Where an inbound lane stands, through all eras of its source.

use tidewater_protocol::{Era, Header, LedgerId, Sequence};

/// The adopted era of an inbound lane's source, and that lane's cursor. It never falls.
pub type LanePosition = (Era, Sequence);

/// The position of the lane from `source` after the block with this `header`.
pub fn lane_position(header: &Header, source: LedgerId) -> LanePosition {
    header.row(source).map(|row| (row.adopted, Sequence(row.applied.size))).unwrap_or_default()
}
