//! Recovers runs of messages with their destination's receipt.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_connector::LedgerError;
use tidewater_ledger_client::MessageStatus;
use tidewater_ledger_state::LedgerEvent;
use tidewater_protocol::{
    BatchWithProof, Genesis, Header, Lane, MessageBatchBuilder, MessageId, RangeProof, Sequence,
};

use crate::context::Archive;
use crate::inbound::adopted_era;
use crate::polling::first_that_holds;
use crate::store::{AppliedProof, AppliedRun};
use crate::{Error, Gap, Missing};

/// A destination shows its messages singly. So many are asked for at once, and make one run.
const CONCURRENT_LOOKUPS: usize = 8;
const RUN_LOOKUPS: u64 = 64;

/// Who may have a destination's receipts.
#[derive(Clone, Copy)]
pub enum Holder {
    /// The archive of the lane's other ledger.
    PeersArchive,
    /// The destination itself, of which a replica with a longer history may be back.
    Destination,
}

/// Stores all that `holder` has of `gap`.
pub async fn fill(archive: &Archive, gap: &Gap, holder: Holder) -> Result<(), Error> {
    let (Archive { archives, committees, network, store, .. }, lane) = (archive, gap.lane);
    let is_outbound = lane.source == store.ledger();
    let mut rest = gap.sequences.clone();
    while !rest.is_empty() {
        archive.check_room()?;
        let offered = match holder {
            Holder::PeersArchive => {
                let peer = if is_outbound { lane.destination } else { lane.source };
                archives.runs(peer, lane, rest.clone()).await?
            }
            Holder::Destination => Vec::from_iter(read_run(archive, lane, rest.clone()).await?),
        };
        let Some(last) = archive.cursor.borrow().last.clone() else { break };
        let (asked, mut runs) = (rest.start, Vec::new());
        for run in offered {
            let sequences = run.messages.range();
            if sequences.is_empty() || sequences.start < rest.start || rest.end < sequences.end {
                break;
            }
            rest.start = sequences.end;
            if is_of_history(&run, gap, &last.header, &network.latest_genesis())
                && committees.is_valid(&run.proof.certificate).await? == Some(true)
            {
                runs.push(run);
            }
        }
        if rest.start == asked {
            break;
        }
        // The destination may have applied a forgery, and the true bytes are not here to compare.
        if is_outbound && gap.missing == Missing::Messages && !archives.is_unfrozen(lane).await {
            return Err(LedgerError::Unavailable("the lane may be frozen".into()).into());
        }
        let gap = gap.clone();
        archive.change(move |store, cursor| store.add_backfilled(cursor, &gap, runs)).await?;
    }
    Ok(())
}

/// Whether `run` was applied on the lane of `gap`, in the history that leads to the archive's `last` block.
/// The caller verifies its certificate's signatures.
fn is_of_history(run: &AppliedRun, gap: &Gap, last: &Header, genesis: &Genesis) -> bool {
    let AppliedRun { messages, proof: AppliedProof { receipt, certificate, range_proof } } = run;
    let (LedgerEvent::Applied(applied), lane) = (&receipt.event, gap.lane) else { return false };
    let (header, sequences) = (&receipt.signed_header.header, messages.range());
    let batch = BatchWithProof { messages: messages.clone(), proof: range_proof.clone() };
    let (source_era, destination_era) = match lane.source == last.ledger {
        true => (last.era, adopted_era(last, lane.destination)),
        false => (gap.era, last.era),
    };
    // The receipt is the destination's, and covers these very bytes.
    (messages.lane(), applied.source, header.ledger) == (lane, lane.source, lane.destination)
        && applied.sequences.start <= sequences.start
        && sequences.end <= applied.sequences.end
        && batch.verify(&applied.head).is_ok()
        && batch.verify_under(&certificate.checkpoint).is_ok()
        // Anything of an earlier era may be from a branch that a recovery has abandoned.
        && (certificate.checkpoint.era, header.era) == (source_era, destination_era)
        // Only current keys count, since a thief of retired ones could otherwise invent a credit.
        && receipt.verify(genesis).is_ok()
}

/// The first run of `wanted` that the destination of `lane` still has.
async fn read_run(
    Archive { client, .. }: &Archive,
    lane: Lane,
    wanted: Range<Sequence>,
) -> Result<Option<AppliedRun>, Error> {
    let id = |number| MessageId { lane, sequence: Sequence(number) };
    let is_kept = async |it| Ok(client.lane_receipts(id(it)).await? != MessageStatus::Pruned);
    // Usually all of it is pruned, which the newest number shows.
    if !is_kept(wanted.end.0 - 1).await? {
        return Ok(None);
    }
    let first = first_that_holds(wanted.start.0, wanted.end.0 - 1, is_kept).await?;
    let MessageStatus::Applied(receipts) = client.lane_receipts(id(first)).await? else {
        return Ok(None);
    };
    let Some(event @ LedgerEvent::Applied(applied)) = receipts.first().map(|it| &it.event) else {
        return Ok(None);
    };
    let numbers = first..applied.sequences.end.min(wanted.end).0.min(first + RUN_LOOKUPS);
    let lookups = numbers.map(|it| client.receipt_with_certificate(id(it), event));
    let found: Vec<_> = stream::iter(lookups).buffered(CONCURRENT_LOOKUPS).try_collect().await?;
    let Some(((head, certificate), (tail, _))) = found.first().zip(found.last()) else {
        return Ok(None);
    };
    let mut messages = MessageBatchBuilder::new(lane, Sequence(first));
    for (_, body) in found.iter().flat_map(|(it, _)| it.batch.messages.iter()) {
        messages.push(body);
    }
    let range_proof =
        RangeProof { left: head.batch.proof.left.clone(), right: tail.batch.proof.right.clone() };
    let (receipt, certificate) = (head.receipt.clone(), certificate.clone());
    let proof = AppliedProof { receipt, certificate, range_proof };
    Ok(Some(AppliedRun { messages: messages.finish(), proof }))
}
