//! Audits a ledger as a destination: it applied all of its sources' messages, once and in order,
//! under their own checkpoints, and with the outcomes that were intended and reported. All its
//! replicas must agree.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use tidewater_protocol::{Header, Height, Lane, MessageId};

use super::{AuditInputs, Findings, Ledger, Promise};
use crate::record::MessageRecord;

pub(super) fn check(case: AuditInputs, ledger: &Ledger, findings: &mut Findings) {
    for lane in case.contents.lanes().filter(|lane| lane.destination == ledger.id) {
        check_order(case, lane, findings);
        if !case.is_captured(lane.source) {
            check_origin(case, lane, findings);
        }
        // Forged certificates, and those of a captured ledger, can say anything.
        if !case.run_context.evidence_expected
            && !case.is_captured(lane.source)
            && !case.is_captured(lane.destination)
        {
            check_settled(case, lane, findings);
        }
    }
    for (sending, message) in case.records.iter().flat_map(|record| record.accepted()) {
        let is_judged =
            sending.source.index() < ledger.inboxes.len() && !case.is_captured(sending.source);
        if message.destination == ledger.id && is_judged {
            check_outcome(case, sending.name(message), message, findings);
        }
    }
    if ledger.tables.is_none() {
        check_agreement(case, ledger, findings);
    }
}

fn is_excused(case: AuditInputs, lane: Lane) -> bool {
    case.run_context.evidence_expected && case.contents.inbox(lane).frozen
}

fn check_order(case: AuditInputs, lane: Lane, findings: &mut Findings) {
    let mut cursor = 0;
    for (height, entry, _) in &case.contents.inbox(lane).entries {
        let first = entry.sequences.start.0;
        let how =
            || format!("{lane}/{first} was applied at height {height}, with {cursor} awaited");
        match first.cmp(&cursor) {
            Ordering::Less => findings.add(Promise::ExactlyOnce, how),
            Ordering::Greater => findings.add(Promise::Order, how),
            Ordering::Equal => {}
        }
        cursor = entry.sequences.end.0;
    }
    let tip = case.contents.ledgers[lane.destination.index()].headers.last();
    let counted = tip.map_or(0, |tip| tip.cursor(lane.source));
    if counted != cursor {
        findings.add(Promise::Order, || format!("{lane} counts {counted} and applied {cursor}"));
    }
    let sent = case.contents.outbox(lane).len() as u64;
    if cursor < sent && !is_excused(case, lane) {
        findings.add(Promise::Delivered, || format!("{lane} stands at {cursor} of {sent}"));
    }
}

/// Each outcome that the source has learnt is the one that the destination gave.
fn check_settled(case: AuditInputs, lane: Lane, findings: &mut Findings) {
    let inbox = case.contents.inbox(lane);
    let failures = inbox.entries.iter().flat_map(|(_, entry, _)| &entry.failures);
    let answered = failures.filter(|it| it.refusal.is_some());
    let refused = BTreeMap::from_iter(answered.map(|it| (it.sequence.0, it.reason)));
    let learnt = case.contents.ledgers[lane.source.index()].settled.iter();
    for settled in learnt.filter(|it| it.destination == lane.destination) {
        let (start, end) = (settled.sequences.start.0, settled.sequences.end.0);
        let given = refused.range(start.min(end)..end).map(|(at, why)| (*at, *why));
        let told = settled.refusal.map(|why| (end.saturating_sub(1), why));
        if end > inbox.messages.len() as u64 || !given.eq(told) {
            findings
                .add(Promise::Receipts, || format!("the source of {lane} has learnt {settled:?}"));
        }
    }
}

/// A guilty quorum can certify anything, but its committee must be one of the source's.
fn check_origin(case: AuditInputs, lane: Lane, findings: &mut Findings) {
    let (source, lost) = (&case.contents.ledgers[lane.source.index()], case.committee_is_lost());
    for (_, entry, checkpoint) in &case.contents.inbox(lane).entries {
        let Some(checkpoint) = checkpoint else { continue };
        let is_own = source.has_checkpoint(checkpoint);
        let has_sat = || source.headers.iter().any(|it| it.committee == checkpoint.committee);
        if !(is_own || lost && has_sat()) {
            let (first, height) = (entry.sequences.start, checkpoint.height);
            let how =
                || format!("{lane}/{first} came under a false checkpoint for height {height}");
            findings.add(Promise::Certified, how);
        }
    }
    for (place, _, displaced) in case.contents.forged(lane).filter(|_| !lost) {
        let promise = if displaced.is_some() { Promise::Intact } else { Promise::NothingElse };
        findings.add(promise, || format!("{lane}/{place} was applied, and is not the source's"));
    }
}

fn check_outcome(
    case: AuditInputs,
    name: MessageId,
    message: &MessageRecord,
    findings: &mut Findings,
) {
    let inbox = case.contents.inbox(name.lane);
    let held = inbox.outcome(name.sequence);
    let told = (message.receipt_height != 0)
        .then_some((Height(message.receipt_height.into()), message.told));
    // What the destination holds under a displaced message's number is no receipt of that message.
    let is_displaced =
        inbox.messages.get(name.sequence.0 as usize).is_some_and(|it| it.body != message.body);
    let held = held.filter(|_| !is_displaced);
    // The load does not wait for a frozen lane, so it may have missed that lane's last receipts.
    // Those of a database come back on the reverse lane.
    let has_database = case.contents.ledgers[name.lane.source.index()].tables.is_some();
    let is_excused =
        is_excused(case, name.lane) || has_database && is_excused(case, name.lane.reverse());
    if told != held && !(told.is_none() && is_excused) {
        let promise = if told.is_none() { Promise::Answered } else { Promise::Receipts };
        findings.add(promise, || format!("{name} has {held:?}, and the receipt {told:?}"));
    }
    if let Some((_, outcome)) = held
        && outcome != message.intended
    {
        let intended = message.intended;
        findings.add(Promise::Intended, || format!("{name} got {outcome:?}, not {intended:?}"));
    }
}

fn check_agreement(case: AuditInputs, ledger: &Ledger, findings: &mut Findings) {
    let chain: Vec<_> = ledger.headers.iter().map(Header::digest).collect();
    for witness in &ledger.witnesses {
        let (name, below) = (witness.name, witness.first.saturating_sub(1) as usize);
        let mut pairs = witness.headers.iter().zip(chain.iter().skip(below));
        if let Some(place) = pairs.position(|(held, read)| held != read) {
            let height = below + place + 1;
            findings.add(Promise::Agreement, || format!("{name} differs at height {height}"));
        }
        let reached = Height((below + witness.headers.len()) as u64);
        let [own, newest] = [ledger.header(reached), ledger.headers.last()]
            .map(|header| header.map(super::survey::lanes));
        if own != newest && !case.run_context.partitioned {
            findings.add(Promise::Agreement, || format!("{name} is stuck at height {reached}"));
        }
    }
}
