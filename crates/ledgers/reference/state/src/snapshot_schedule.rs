//! The rule that decides at which heights every replica takes a snapshot.

use tidewater_protocol::{CertificateSignature, Header, Submission, canonical};

use crate::{Block, Item, SnapshotInterval};

/// The time, work and blocks since the last snapshot.
#[derive(Clone, Copy, Default)]
pub(crate) struct SinceSnapshot {
    ms: u64,
    work: u64,
    blocks: u64,
}

canonical!(struct SinceSnapshot { ms, work, blocks });

/// Nothing after the newest snapshot can be pruned, so the size of messages counts as work too.
const BYTES_PER_WORK: u64 = 512;
/// The costliest contracts burn this much fuel in about the time that a payment's replay takes.
const FUEL_PER_WORK: u64 = 2000;
/// A replay verifies every certificate again. Each signature takes as long as this many payments.
const WORK_PER_SIGNATURE: u64 = 6;
/// What an aggregate signature counts for, and a submission that is not a delivery or a certificate.
const SIGNATURES_OF_OTHERS: u64 = 32;

impl SinceSnapshot {
    /// Counts the block between two headers, whose calls have `burned` so much fuel. Returns whether a
    /// snapshot is due.
    pub fn count(
        &mut self,
        before: &Header,
        after: &Header,
        block: &Block,
        burned: u64,
        interval: SnapshotInterval,
    ) -> bool {
        let messages = |header: &Header| -> u64 {
            header.lanes().map(|(_, head)| head.size).chain(header.cursors()).sum()
        };
        // The genesis header has no time, so the first block counts for none.
        self.ms += if before.time_ms == 0 { 0 } else { after.time_ms - before.time_ms };
        self.work += block.items.len() as u64 + messages(after).saturating_sub(messages(before));
        let size = |item: &Item| match item {
            Item::Transaction(transaction) => transaction.bytes().len(),
            Item::Submission(_) => item.delivery().map_or(0, |it| it.batch.messages.packed().len()),
        };
        self.work += block.items.iter().map(size).sum::<usize>() as u64 / BYTES_PER_WORK;
        self.work += processor_work(block, burned);
        self.blocks += 1;
        let due = (self.ms >= interval.ms && self.work >= interval.work)
            || self.blocks >= interval.blocks;
        if due {
            *self = Self::default();
        }
        due
    }
}

/// The work of running a block's calls, compiling its contracts and verifying its submissions.
fn processor_work(block: &Block, burned: u64) -> u64 {
    let (mut fuel, mut signatures) = (burned, 0);
    for item in &block.items {
        match item {
            Item::Transaction(it) => {
                let own = it.costs().iter().filter(|(ledger, _)| *ledger == it.ledger());
                fuel += own.map(|(_, cost)| cost.fuel).sum::<u64>();
            }
            Item::Submission(it) => signatures += signatures_of(it),
        }
    }
    fuel.div_ceil(FUEL_PER_WORK) + signatures * WORK_PER_SIGNATURE
}

fn signatures_of(submission: &Submission) -> u64 {
    let certificate = match submission {
        Submission::Delivery(delivery) => &delivery.certificate,
        Submission::Acknowledgement(certificate) => certificate,
        _ => return SIGNATURES_OF_OTHERS,
    };
    match &certificate.signature {
        CertificateSignature::Aggregate(..) => SIGNATURES_OF_OTHERS,
        CertificateSignature::Batch(all) => all.iter().map(|it| it.signatures.len() as u64).sum(),
    }
}
