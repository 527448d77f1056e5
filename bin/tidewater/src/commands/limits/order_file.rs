//! The file in which governors pass an order on.

use std::path::Path;

use anyhow::{Context, Result};
use tidewater_governance::Order;
use tidewater_net::durable_file;
use tidewater_protocol::{Bytes, Decode, Encode, LimitOrder, Submission};

pub fn load(file: &Path) -> Result<Order> {
    let read = || {
        let bytes = Bytes::from(std::fs::read(file)?);
        anyhow::Ok(match Submission::from_bytes(bytes.clone()) {
            Ok(Submission::LaneOrder(order)) => Order::Lanes(order),
            _ => Order::Single(LimitOrder::from_bytes(bytes)?),
        })
    };
    read().with_context(|| format!("cannot read an order from {}", file.display()))
}

/// Writes a single order as it is, and the other kind as a submission, whose first byte begins no lane.
pub fn save(order: &Order, file: &Path) -> Result<()> {
    let bytes = match order {
        Order::Single(order) => order.to_bytes(),
        Order::Lanes(_) => order.to_submission().to_bytes(),
    };
    durable_file::create(file, &bytes).with_context(|| format!("cannot write {}", file.display()))
}
