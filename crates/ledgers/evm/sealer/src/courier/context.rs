//! What a courier's lanes share: the chain, the account, the validators and each block's gas.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewater_aggregator::SharedChain;
use tidewater_evm::{Account, Address, Node};
use tidewater_net::{Channel, Dialer, ValidatorEntry};
use tidewater_protocol::{Digest, LedgerId};

pub(super) struct Context {
    pub ledger: LedgerId,
    pub gateway: Address,
    pub node: Node,
    pub account: Account,
    pub dialer: Dialer,
    pub committees: SharedChain,
    /// The channels to each committee's members, for as long as a lane uses them.
    pub channels: Mutex<BTreeMap<Digest, Weak<[Channel]>>>,
    /// The sources whose messages are being delivered.
    pub waiting: Mutex<BTreeSet<LedgerId>>,
}

impl Context {
    /// The channels to the `members` of the committee with this digest.
    pub fn channels_to(&self, committee: Digest, members: &[ValidatorEntry]) -> Arc<[Channel]> {
        let mut known = self.channels.lock();
        known.retain(|_, channels| channels.strong_count() > 0);
        known.get(&committee).and_then(Weak::upgrade).unwrap_or_else(|| {
            let channels = members.iter().map(|it| self.dialer.channel(&it.contact())).collect();
            known.insert(committee, Arc::downgrade(&channels));
            channels
        })
    }

    /// Notes whether the lane from `source` wants gas, and returns how many lanes do.
    pub fn set_waiting(&self, source: LedgerId, is_waiting: bool) -> usize {
        let mut waiting = self.waiting.lock();
        if is_waiting {
            waiting.insert(source);
        } else {
            waiting.remove(&source);
        }
        waiting.len()
    }
}
