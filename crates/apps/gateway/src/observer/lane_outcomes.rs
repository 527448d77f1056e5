//! The outcomes of a run of one lane's messages, for the lane's list.

use serde::Serialize;
use tidewater_ledger_client::MessageStatus;
use tidewater_ledger_state::{LedgerEvent, Outcome, Receipt};
use tidewater_protocol::{Lane, MessageId, TreeHead};
use tokio::time::timeout;
use utoipa::ToSchema;

use super::{REPLY_TIMEOUT, status::stage_of};
use crate::{Contents, Observer, Stage};

/// What a message's destination has done with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ListedOutcome {
    /// It has taken effect.
    Applied,
    /// It has had no effect. A transfer's value goes back.
    Refused,
    /// Its value went to the destination's suspense account.
    Suspended,
    /// It has not been applied yet.
    Pending,
    /// The destination did not show a receipt of these bytes in time. The message's status says more.
    Unknown,
}

/// A message in a lane's list.
#[derive(Serialize, ToSchema)]
pub struct ListedMessage {
    #[serde(flatten)]
    pub contents: Contents,
    pub outcome: ListedOutcome,
    /// Why the message was refused or suspended, if it was.
    pub reason: Option<String>,
}

impl ListedMessage {
    fn settle(&mut self, outcome: Outcome) {
        self.outcome = match stage_of(outcome) {
            Stage::Applied => ListedOutcome::Applied,
            Stage::Suspended => ListedOutcome::Suspended,
            _ => ListedOutcome::Refused,
        };
        if let Outcome::Failed(failure) = outcome {
            self.reason = Some(failure.reason.to_string());
        }
    }
}

impl Observer {
    /// Adds their outcomes to consecutive `messages` of one lane, which were proved under `head`.
    pub(crate) async fn with_outcomes(
        &self,
        messages: Vec<Contents>,
        head: TreeHead,
    ) -> Vec<ListedMessage> {
        let unknown =
            |contents| ListedMessage { contents, outcome: ListedOutcome::Unknown, reason: None };
        let mut listed = Vec::from_iter(messages.into_iter().map(unknown));
        let read = async {
            let mut rest = &mut listed[..];
            while let Some(known @ 1..) = self.read_outcomes(rest, head).await {
                rest = &mut rest[known..];
            }
        };
        _ = timeout(REPLY_TIMEOUT, read).await;
        listed
    }

    /// Reads the outcomes of the first of `messages`, and returns how many it has found.
    async fn read_outcomes(&self, messages: &mut [ListedMessage], head: TreeHead) -> Option<usize> {
        let first @ MessageId { lane, .. } = messages.first()?.contents.message.id;
        let receipts = match self.client.lane_receipts(first).await.ok()? {
            MessageStatus::Applied(receipts) => receipts,
            MessageStatus::Pruned => return None,
            MessageStatus::Pending => {
                messages.iter_mut().for_each(|it| it.outcome = ListedOutcome::Pending);
                return Some(messages.len());
            }
        };
        // Within one era of each ledger, a header's applied head extends those before it.
        let eras = |it: &Receipt| {
            let header = &it.signed_header.header;
            (header.era, header.adopted.get(lane.source.index()).copied(), head_if_reopenable(it))
        };
        let first_eras = eras(receipts.first()?);
        let (mut outcomes, mut last) = (Vec::new(), None);
        for receipt in receipts.iter().take_while(|it| eras(it) == first_eras) {
            let LedgerEvent::Applied(applied) = &receipt.event else { break };
            let numbers =
                messages[outcomes.len()..].iter().map(|it| it.contents.message.id.sequence);
            let covered = numbers.take_while(|it| applied.sequences.contains(it));
            for sequence in covered {
                outcomes.push(applied.outcome(sequence));
                last = Some(receipt);
            }
        }
        // A receipt names only numbers, and a forgery may have taken one.
        self.check_same_bytes(lane, applied_under(last?, lane)?, head).await?;
        messages.iter_mut().zip(&outcomes).for_each(|(message, it)| message.settle(*it));
        Some(outcomes.len())
    }

    /// Checks that what the destination has `applied` and what the source has `sent` are the same
    /// messages, as far as both reach.
    async fn check_same_bytes(&self, lane: Lane, applied: TreeHead, sent: TreeHead) -> Option<()> {
        let (old, new) = if applied.size <= sent.size { (applied, sent) } else { (sent, applied) };
        let source = &self.ends(lane).ok()?.0.source;
        source.consistency(lane.destination, old, new).await.ok().map(drop)
    }
}

/// The certified head of a receipt whose own block may have reopened its numbers by an adoption.
fn head_if_reopenable(receipt: &Receipt) -> Option<TreeHead> {
    let LedgerEvent::Applied(applied) = &receipt.event else { return None };
    let adopted = *receipt.signed_header.header.adopted.get(applied.source.index())?;
    (applied.certified.era() < adopted).then_some(applied.head)
}

/// A head of `lane` that holds the very messages of `receipt`.
fn applied_under(receipt: &Receipt, lane: Lane) -> Option<TreeHead> {
    let at_end_of_block = receipt.signed_header.header.applied.get(lane.source.index());
    head_if_reopenable(receipt).or(at_end_of_block.copied())
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::Digest;

    use super::*;
    use crate::test_receipts::{ADOPTION, LANE, receipt};

    #[test]
    fn a_receipt_is_not_judged_by_the_head_that_an_adoption_in_its_own_block_left() {
        let at_end_of_block = TreeHead { size: 1, root: Digest::of(b"true") };
        let head = |height| {
            let mut receipt = receipt(height, 0, 0..3);
            receipt.signed_header.header.applied[LANE.source.index()] = at_end_of_block;
            applied_under(&receipt, LANE).unwrap()
        };
        assert_eq!([ADOPTION - 1, ADOPTION].map(head), [at_end_of_block, TreeHead::empty()]);
    }
}
