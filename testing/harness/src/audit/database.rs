//! Audits a PostgreSQL ledger, by holding its [`Tables`] to the headers and lanes that its agent signed.
//!
//! A database has no blocks, so its inboxes are rebuilt: the headers say which numbers each step
//! applied, its own refusal messages say which of them failed, and the rows say what they were. Every
//! other check of the audit then applies to it unchanged.
//!
//! A row does not keep a message's expiry, so a received message that had one is reported as altered.

use std::collections::BTreeMap;

use tidewater_ledger_state::{Applied, MessageError, MessageFailure};
use tidewater_protocol::{Height, Lane, LedgerId, MessageId, Sequence};

use super::{
    AuditInputs, ExecutedTransaction, Findings, Inbox, Kind, Ledger, LedgerContents,
    MessageSummary, Promise, tables::ReceivedRow,
};
use crate::record::{Record, TransactionOutcome, UNKNOWN_HEIGHT};

/// Rebuilds the inboxes and the transactions of each database.
pub(super) fn rebuild(contents: &mut LedgerContents) {
    let mut flaws = Findings::default();
    for lane in Vec::from_iter(contents.lanes()) {
        if let Some(inbox) = inbox(contents, lane, &mut flaws) {
            contents.ledgers[lane.destination.index()].inboxes[lane.source.index()] = inbox;
        }
    }
    contents.flaws.absorb(flaws);
    for ledger in &mut contents.ledgers {
        let Some(tables) = &ledger.tables else { continue };
        let transactions = tables.sends.iter().filter_map(|row| {
            let (id, 0) = row.key? else { return None };
            let height = row.sequence.and_then(|it| ledger.sent_at(row.destination, it));
            Some(ExecutedTransaction {
                id,
                height: height.unwrap_or_default(),
                answer: TransactionOutcome::Accepted,
            })
        });
        ledger.rulings = transactions.collect();
    }
}

fn inbox(contents: &LedgerContents, lane: Lane, flaws: &mut Findings) -> Option<Inbox> {
    let ledger = &contents.ledgers[lane.destination.index()];
    let mut rows = BTreeMap::<Sequence, &ReceivedRow>::new();
    for row in ledger.tables.as_ref()?.received.iter().filter(|row| row.source == lane.source) {
        let name = MessageId { lane, sequence: row.sequence };
        let is_late = rows.last_key_value().is_some_and(|(last, _)| *last > row.sequence);
        if rows.insert(row.sequence, row).is_some() {
            flaws.add(Promise::ExactlyOnce, || format!("{name} has two rows"));
        } else if is_late
            || ledger.applied_at(lane.source, row.sequence).is_some_and(|it| it != row.height)
        {
            flaws.add(Promise::Order, || format!("{name} has its row in step {}", row.height));
        }
    }
    let answers = (0..).map(Sequence).zip(contents.outbox(lane.reverse()));
    let refusals = answers.filter_map(|(number, answer)| {
        let (sequence, reason) = (Sequence(answer.refused.into()), answer.reason?);
        let is_refunded = answer.kind == Kind::Refund;
        Some((sequence, MessageFailure { sequence, reason, refusal: Some(number), is_refunded }))
    });
    let refusals = BTreeMap::from_iter(refusals);

    let mut inbox = Inbox { frozen: contents.inbox(lane).frozen, ..Inbox::default() };
    for header in &ledger.headers {
        let first = inbox.messages.len() as u64;
        let Some(&head) = header.applied.get(lane.source.index()).filter(|it| it.size > first)
        else {
            continue;
        };
        let mut failures = Vec::new();
        for sequence in (first..head.size).map(Sequence) {
            let (row, sent) =
                (rows.remove(&sequence), contents.outbox(lane).get(sequence.0 as usize));
            let (message, failure) = applied(sequence, row, sent, refusals.get(&sequence).copied());
            let (name, signed) = (MessageId { lane, sequence }, failure.map(|it| it.reason));
            match row {
                None if failure.is_none() && !message.is_answer => {
                    flaws.add(Promise::Delivered, || {
                        format!("{name} counts as applied, and has no row")
                    });
                }
                Some(row) if row.refusal != signed && signed != Some(MessageError::Suspended) => {
                    let how = || {
                        format!(
                            "{name} has {:?} in its row, and {signed:?} in its lane",
                            row.refusal
                        )
                    };
                    flaws.add(Promise::Receipts, how);
                }
                _ => {}
            }
            inbox.messages.push(message);
            failures.extend(failure);
        }
        let (source, sequences) = (lane.source, Sequence(first)..Sequence(head.size));
        let (certified, replies, burned) = Default::default();
        let entry = Applied { source, sequences, certified, head, failures, replies, burned };
        inbox.entries.push((header.height, entry, None));
    }
    for sequence in rows.into_keys() {
        flaws.add(Promise::NothingElse, || {
            format!("{lane}/{sequence} has a row, and no header counts it")
        });
    }
    Some(inbox)
}

/// What was applied under one number, and how it failed. A message that has no row never reached
/// the ledger's tables, so it is taken to be what was `sent`.
fn applied(
    sequence: Sequence,
    row: Option<&ReceivedRow>,
    sent: Option<&MessageSummary>,
    refusal: Option<MessageFailure>,
) -> (MessageSummary, Option<MessageFailure>) {
    let value = |it: &MessageSummary| (it.kind, it.to, it.asset, it.amount);
    let message = match (row.map(|it| it.message), sent) {
        (Some(held), Some(sent)) if held.kind == Kind::Refund && value(&held) == value(sent) => {
            *sent
        }
        (Some(held), _) => held,
        (None, sent) => {
            sent.copied().unwrap_or(MessageSummary { is_answer: true, ..MessageSummary::of(&[]) })
        }
    };
    // A refund that was not credited must be in the suspense account, and is not answered.
    let is_suspended = message.kind == Kind::Refund && row.is_none_or(|it| it.refusal.is_some());
    let suspension = MessageFailure {
        sequence,
        reason: MessageError::Suspended,
        refusal: None,
        is_refunded: false,
    };
    (message, is_suspended.then_some(suspension).or(refusal))
}

/// Checks a database's sends against its lanes and their destinations, its books against themselves,
/// and what it applied against its sources' trees.
pub(super) fn check(case: AuditInputs, ledger: &Ledger, findings: &mut Findings) {
    let Some(tables) = &ledger.tables else { return };
    for discrepancy in &tables.discrepancies {
        findings.add(Promise::Conserved, || format!("ledger/{} {discrepancy}", ledger.id));
    }
    let mut rows = vec![0; ledger.outboxes.len()];
    for row in &tables.sends {
        let lane = Lane { source: ledger.id, destination: row.destination };
        let Some(sequence) = row.sequence else {
            if !case.run_context.shared && !case.is_captured(row.destination) {
                findings
                    .add(Promise::Included, || format!("send {} on {lane} is no message", row.id));
            }
            continue;
        };
        let name = MessageId { lane, sequence };
        rows[row.destination.index()] += 1;
        if case.contents.outbox(lane).get(sequence.0 as usize) != Some(&row.message) {
            findings
                .add(Promise::Intact, || format!("{name} is not what send {} asks for", row.id));
        }
        let inbox = case.contents.inbox(lane);
        let is_ours = inbox.messages.get(sequence.0 as usize) == Some(&row.message);
        let held =
            inbox.outcome(sequence).filter(|_| is_ours).map(|(_, it)| it.map_or(Ok(()), Err));
        let held = held.filter(|it| it.is_err() || !tables.shows_only_refusals);
        let may_not_know =
            case.committee_is_lost() || inbox.frozen || case.contents.inbox(lane.reverse()).frozen;
        if row.outcome != held
            && !(row.outcome.is_none() && may_not_know)
            && !case.is_captured(row.destination)
        {
            findings.add(Promise::Receipts, || {
                format!("{name} has {held:?}, and its row {:?}", row.outcome)
            });
        }
    }
    for lane in case.contents.lanes().filter(|lane| lane.source == ledger.id) {
        let (sent, rows) = (
            case.contents.outbox(lane).iter().filter(|it| !it.is_answer).count(),
            rows[lane.destination.index()],
        );
        if sent != rows {
            findings.add(Promise::ExactlyOnce, || {
                format!("{lane} has {sent} messages, and {rows} rows")
            });
        }
        check_origin(case, ledger, lane.destination, findings);
    }
}

/// The applied tree is the source's own, and so is each checkpoint that the light client relies on.
fn check_origin(case: AuditInputs, ledger: &Ledger, source: LedgerId, findings: &mut Findings) {
    if case.is_captured(source) || case.committee_is_lost() {
        return;
    }
    let (id, origin) = (ledger.id, &case.contents.ledgers[source.index()]);
    let applied = ledger.headers.last().and_then(|it| it.applied.get(source.index()));
    let sent = origin.headers.last().and_then(|it| it.outbound.get(id.index()));
    if applied.zip(sent).is_some_and(|(applied, sent)| applied.size >= sent.size && applied != sent)
    {
        findings.add(Promise::Certified, || {
            format!("ledger/{id} applied another tree than {source}/{id}")
        });
    }
    for checkpoint in
        ledger.trusted.iter().filter(|it| it.source == source && !origin.has_checkpoint(it))
    {
        let how = || {
            format!(
                "ledger/{id} relies on a false checkpoint of {source} at height {}",
                checkpoint.height
            )
        };
        findings.add(Promise::Certified, how);
    }
}

impl Record {
    /// Fills in what an application is not told: the sequence numbers from its database's rows, and
    /// the heights from the headers. What it was told stays as it is, for [`judge`](super::judge).
    pub fn resolve(&mut self, contents: &LedgerContents) {
        let short = |height: Height| height.0.try_into().unwrap_or(UNKNOWN_HEIGHT);
        for sending in
            self.transactions.iter_mut().filter(|it| it.answer == TransactionOutcome::Accepted)
        {
            let Some(source) = contents.ledgers.get(sending.source.index()) else { continue };
            for (index, message) in self.messages[sending.places()].iter_mut().enumerate() {
                if let Some(tables) = &source.tables {
                    let sequence = tables.send((sending.id, index)).and_then(|row| row.sequence);
                    message.sequence = sequence.unwrap_or(Sequence(u64::MAX));
                    if index == 0 {
                        sending.height =
                            source.sent_at(message.destination, message.sequence).map_or(0, short);
                    }
                }
                if message.receipt_height == UNKNOWN_HEIGHT {
                    let destination = contents.ledgers.get(message.destination.index());
                    let height =
                        destination.and_then(|it| it.applied_at(source.id, message.sequence));
                    message.receipt_height = height.map_or(UNKNOWN_HEIGHT, short);
                }
            }
        }
    }
}
