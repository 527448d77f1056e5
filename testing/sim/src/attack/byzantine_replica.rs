//! A Byzantine replica. As leader, it puts forged deliveries and badly signed transactions straight
//! into its blocks, bypassing admission control and the mempool. Only block validation and
//! execution can then stop them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode as _};
use commonware_consensus::simplex::types::{Notarize, Vote};
use commonware_cryptography::sha256;
use parking_lot::Mutex;
use tidewater_ledger_node::hooks::Scheme;
use tidewater_ledger_node::hooks::message::Frame;
use tidewater_ledger_node::hooks::{Channel, SigningScheme};
use tidewater_ledger_state::LedgerConfig;
use tidewater_ledger_state::{Block, Item, Transaction};
use tidewater_protocol::SigningKey;
use tidewater_protocol::{Decode as _, Digest, Encode, LedgerId};

use crate::world::World;

pub struct ByzantineReplica {
    ledger: LedgerId,
    scheme: Scheme,
    /// The altered block that peers are shown in place of each block that the replica built.
    swapped: Mutex<BTreeMap<Digest, Arc<Block>>>,
}

impl ByzantineReplica {
    pub fn new(config: &LedgerConfig, key: &SigningKey) -> Self {
        let ledger = config.ledger;
        let seats = SigningScheme::new(config, key);
        let scheme = seats.expect("the test network's keys are sound").scheme().clone();
        Self { ledger, scheme, swapped: Mutex::default() }
    }

    /// The frame to send instead, if any.
    pub fn alter(&self, world: &World, frame: Frame) -> Option<Bytes> {
        let mut swapped = self.swapped.lock();
        let altered = match frame {
            Frame::Block(block) => {
                let stuffed = swapped.entry(block.digest()).or_insert_with(|| {
                    let invalid_submissions =
                        std::mem::take(&mut world.invalid_submissions.lock()[self.ledger.index()]);
                    let items =
                        invalid_submissions.into_iter().map(Item::from).chain(block.items.clone());
                    let forged = block.items.iter().find_map(badly_signed).inspect(|_| {
                        world.note("attacks: a badly signed transaction in a block", block.height);
                    });
                    let items = items.chain(forged);
                    Arc::new(Block { items: items.collect(), ..Block::clone(&block) })
                });
                Frame::Block(stuffed.clone())
            }
            Frame::Engine(Channel::Votes, vote) => {
                let vote = Vote::<Scheme, sha256::Digest>::decode(vote).ok()?;
                let Vote::Notarize(Notarize { mut proposal, .. }) = vote else { return None };
                proposal.payload.0 = swapped.get(&Digest(proposal.payload.0))?.digest().0;
                let vote = Vote::Notarize(Notarize::sign(&self.scheme, proposal)?);
                Frame::Engine(Channel::Votes, vote.encode())
            }
            _ => return None,
        };
        Some(altered.to_bytes())
    }
}

/// A transaction like `item`, under an unused nonce that its signature does not cover.
fn badly_signed(item: &Item) -> Option<Item> {
    let Item::Transaction(transaction) = item else { return None };
    let mut bytes = transaction.bytes().to_vec();
    bytes[10..18].copy_from_slice(&(transaction.nonce() + (1 << 32)).to_be_bytes());
    Transaction::from_bytes(bytes.into()).ok().map(Item::Transaction)
}
