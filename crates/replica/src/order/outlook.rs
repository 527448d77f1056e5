//! Whether a delivery at the door is worth checking yet.
//!
//! Only the leader needs a checked delivery. The others will meet it in the leader's block, and check
//! all of that block's certificates at once while they vote. This is advice: it decides nothing.

use std::collections::BTreeMap;

use tidewater_books::Block;
use tidewater_proof::{Delivery, LedgerId, Sequence};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outlook {
    is_leading: bool,
    /// If any blocks are under way, how far they would take the lanes that they move.
    under_way: Option<BTreeMap<LedgerId, Sequence>>,
}

impl Outlook {
    pub fn new<'a>(is_leading: bool, under_way: impl Iterator<Item = &'a Block>) -> Self {
        let mut outlook = Self { is_leading, under_way: None };
        for block in under_way {
            let ends = outlook.under_way.get_or_insert_default();
            for delivery in block.deliveries() {
                let end = ends.entry(delivery.lane().source).or_default();
                *end = delivery.range().end.max(*end);
            }
        }
        outlook
    }

    /// Once it has missed a block, the next turn may be anybody's and over at once.
    pub fn needs(&self, delivery: &Delivery) -> bool {
        match &self.under_way {
            None => self.is_leading,
            Some(ends) => ends.get(&delivery.lane().source) < Some(&delivery.range().end),
        }
    }
}
