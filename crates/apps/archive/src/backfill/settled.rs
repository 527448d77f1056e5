//! Reads the outcomes of outbound messages from the archive's own ledger, which learns them from their
//! destination's certificates. It learns none of a refusal or an announcement.

use std::ops::Range;

use tidewater_connector::LedgerError;
use tidewater_ledger_client::Error as ClientError;
use tidewater_ledger_state::{Body, SourceReceipt};
use tidewater_protocol::{Encode, Lane, MessageBatch, MessageId, Sequence, TreeHead};

use crate::Error;
use crate::blocks::RUN_BYTES;
use crate::context::Archive;
use crate::polling::first_that_holds;
use crate::store::SettledProof;

/// Stores the outcomes that the source of `lane` shows of the stored messages `rest`.
pub async fn read_settled(
    archive: &Archive,
    lane: Lane,
    mut rest: Range<Sequence>,
) -> Result<(), Error> {
    let Archive { client, store, cursor, .. } = archive;
    let head = cursor.borrow().last.as_ref().map(|it| it.header.lane_head(lane.destination));
    let (head, id) = (head.unwrap_or_default(), move |sequence| MessageId { lane, sequence });
    while !rest.is_empty() {
        archive.check_room()?;
        let first = id(rest.start);
        let known = store.blocking(move |it| it.reader().next_settled(first)).await?;
        let known = known.unwrap_or(rest.end..rest.end);
        if known.start <= rest.start {
            rest.start = known.end;
            continue;
        }
        let unknown = rest.start..rest.end.min(known.start);
        let sent = match client.sent_run(lane, unknown, head, RUN_BYTES).await {
            Err(ClientError::Ledger(LedgerError::Pruned)) => {
                let pruned = client.pruned_from(lane, rest.start, head).await?;
                rest.start = pruned.end.max(rest.start.next());
                continue;
            }
            sent => sent?.messages,
        };
        let Some((first, body)) = sent.iter().find(|(_, it)| !is_answer(it)) else {
            rest.start = sent.end();
            continue;
        };
        let name = |sequence| id(sequence).in_era(Body::era(body));
        let receipt = match client.kept_source_receipt(name(first)).await {
            Err(ClientError::Ledger(LedgerError::Pruned)) => {
                let is_kept = async |it| {
                    let read = client.kept_source_receipt(name(Sequence(it))).await;
                    Ok(!matches!(read, Err(ClientError::Ledger(LedgerError::Pruned))))
                };
                rest.start = Sequence(first_that_holds(first.0 + 1, rest.end.0, is_kept).await?);
                continue;
            }
            read => read?.0,
        };
        let sent = sent.skip_to(first);
        let is_untold = |(sequence, body): &(Sequence, &[u8])| {
            is_answer(body) || receipt.settled.outcome(*sequence).is_none()
        };
        rest.start = sent.iter().skip(1).find(is_untold).map_or(sent.end(), |it| it.0);
        let (run, settled) = (sent.split_at(rest.start).0, receipt.settled.clone());
        let proof = prove_run(archive, &run, &receipt).await?;
        archive
            .change(move |store, _| store.add_settled(lane, run.range(), &settled, &proof))
            .await?;
    }
    Ok(())
}

fn is_answer(body: &[u8]) -> bool {
    Body::parse(body).is_some_and(|it| it.content.is_answer())
}

/// Extends the verified `receipt` of the first message of `run` to all of them.
async fn prove_run(
    archive: &Archive,
    run: &MessageBatch,
    receipt: &SourceReceipt,
) -> Result<SettledProof, Error> {
    let lane = run.lane();
    let under = async |head: TreeHead| {
        let read = archive.client.sent_run(lane, run.range(), head, RUN_BYTES).await?;
        let other = || LedgerError::Unavailable("its receipt is of other messages".into());
        Ok::<_, Error>((read.messages == *run).then_some(read.proof).ok_or_else(other)?)
    };
    let row = receipt
        .certificate
        .checkpoint
        .row(lane.source)
        .map_err(|it| LedgerError::Unavailable(it.to_string()))?;
    let (applied, settled) = (under(row.applied).await?, under(receipt.settled.head).await?);
    Ok(SettledProof { receipt: receipt.to_bytes(), applied, settled })
}
