//! Audits a ledger as a source: it holds each valid transaction once and no invalid one. Its
//! outbound lanes hold what was sent, the refunds, replies and announcements that it owed, and
//! nothing else.

use std::collections::BTreeMap;

use tidewater_ledger_state::{Body, MessageError};
use tidewater_protocol::{Encode, Height, Lane, LedgerId, MessageId};

use super::{AuditInputs, ExecutedTransaction, Findings, Kind, Ledger, MessageSummary, Promise};
use crate::record::{Fingerprint, Intent, MessageRecord, TransactionOutcome, TransactionRecord};

pub(super) fn check(case: AuditInputs, ledger: &Ledger, findings: &mut Findings) {
    let mut rulings = ledger.rulings.clone();
    rulings.sort_unstable_by_key(|ruling| ruling.id);
    for [one, other] in rulings.array_windows().filter(|[one, other]| one.id == other.id) {
        let (id, first, second) = (ledger.id, one.height, other.height);
        let how = || format!("ledger/{id} executed a transaction at heights {first} and {second}");
        findings.add(Promise::ExactlyOnce, how);
    }
    let unclaimed = ledger.outboxes.iter().map(|outbox| vec![true; outbox.len()]).collect();
    let mut outboxes = Outboxes { ledger, unclaimed, findings };
    let pruned_below = Height(ledger.witnesses.iter().map(|it| it.first).max().unwrap_or(0));
    let mut given_up = BTreeMap::new();
    for record in case.records {
        let numbered = record.transactions.iter().enumerate();
        for (number, sending) in numbered.filter(|(_, sending)| sending.source == ledger.id) {
            let found = rulings.binary_search_by_key(&sending.id, |ruling| ruling.id);
            let ruling = found.ok().map(|place| rulings[place]);
            if let Err((promise, how)) = compare(sending, ruling, pruned_below) {
                outboxes.findings.add(promise, || format!("transaction {number} {how}"));
            }
            if sending.answer == TransactionOutcome::Accepted {
                outboxes.claim_sent(sending, &record.messages[sending.places()]);
            }
            // These senders never learnt their messages' numbers.
            if matches!(
                sending.answer,
                TransactionOutcome::GivenUp
                    | TransactionOutcome::TooOld
                    | TransactionOutcome::Nothing
            ) && ruling.is_some_and(|it| it.answer == TransactionOutcome::Accepted)
            {
                for message in &record.messages[sending.places()] {
                    *given_up.entry((message.destination.index(), message.body)).or_default() += 1;
                }
            }
        }
    }
    for &(name, body) in &ledger.unrecorded {
        if outboxes.claim(name).is_none_or(|gist| gist.body != body) {
            outboxes
                .findings
                .add(Promise::Intact, || format!("{name} is not what a hostile user sent"));
        }
    }
    outboxes.claim_owed();
    outboxes.claim_announced();
    for (source, inbox) in ledger.inboxes.iter().enumerate().filter(|it| it.0 != ledger.id.index())
    {
        for announcement in inbox.orders.iter().filter_map(|(_, change)| change.announcement()) {
            let body = Fingerprint::of(&Body::announcing(announcement).to_bytes());
            *given_up.entry((source, body)).or_default() += 1;
        }
    }
    outboxes.claim_unnumbered(given_up);
    outboxes.leave_nothing(case.run_context.shared);
}

/// Compares what the load intended, what the sender was told, and what the ledger holds.
fn compare(
    sending: &TransactionRecord,
    ruling: Option<ExecutedTransaction>,
    pruned_below: Height,
) -> Result<(), (Promise, String)> {
    let TransactionRecord { intent, answer, source, .. } = *sending;
    let held = ruling.map(|ruling| (ruling.answer, ruling.height));
    let is_final = !matches!(
        answer,
        TransactionOutcome::Nothing | TransactionOutcome::TurnedAway | TransactionOutcome::NotSent
    );
    let told = is_final.then_some((answer, Height(sending.height.into())));
    let accepted = answer == TransactionOutcome::Accepted
        || matches!(held, Some((TransactionOutcome::Accepted, _)));
    // "Too old" is true if a block that some replica has pruned holds it. It must have ended as was meant.
    let (answer, told) = match held {
        Some((outcome, height))
            if answer == TransactionOutcome::TooOld && height < pruned_below =>
        {
            (outcome, held)
        }
        _ => (answer, told),
    };
    let broken = match intent {
        _ if answer == TransactionOutcome::TooOld => Promise::Receipts,
        _ if answer == TransactionOutcome::NotSent && held.is_none() => return Ok(()),
        Intent::Valid
            if answer == TransactionOutcome::GivenUp
                && !matches!(held, Some((TransactionOutcome::Rejected, _))) =>
        {
            return Ok(());
        }
        Intent::Valid
            if answer == TransactionOutcome::Nothing
                && matches!(
                    held,
                    Some((TransactionOutcome::Accepted | TransactionOutcome::LaneFull, _))
                ) =>
        {
            Promise::Answered
        }
        Intent::Valid
            if !matches!(answer, TransactionOutcome::Accepted | TransactionOutcome::LaneFull) =>
        {
            Promise::Included
        }
        Intent::BadSignature | Intent::Malformed if held.is_some() => Promise::NoInvalid,
        _ if intent != Intent::Valid && accepted => Promise::NoInvalid,
        _ if answer == TransactionOutcome::Nothing => Promise::Answered,
        _ if told != held => Promise::Receipts,
        _ => return Ok(()),
    };
    Err((broken, format!("({intent:?}) was answered {answer:?}, and ledger/{source} has {held:?}")))
}

/// A ledger's outboxes, in which each message must be accounted for once.
struct Outboxes<'a> {
    ledger: &'a Ledger,
    unclaimed: Vec<Vec<bool>>,
    findings: &'a mut Findings,
}

impl Outboxes<'_> {
    fn claim(&mut self, name: MessageId) -> Option<MessageSummary> {
        let (lane, place) = (name.lane.destination.index(), name.sequence.0 as usize);
        let gist = *self.ledger.outboxes.get(lane)?.get(place)?;
        if !std::mem::take(&mut self.unclaimed[lane][place]) {
            self.findings.add(Promise::ExactlyOnce, || format!("two messages are called {name}"));
        }
        Some(gist)
    }

    fn claim_sent(&mut self, sending: &TransactionRecord, messages: &[MessageRecord]) {
        let height = Height(sending.height.into());
        let headers = [Height(height.0.saturating_sub(1)), height].map(|it| self.ledger.header(it));
        for message in messages {
            let name = sending.name(message);
            let [before, after] = headers.map(|header| {
                let head = header.and_then(|it| it.outbound.get(message.destination.index()));
                head.map_or(0, |head| head.size)
            });
            // A database may number one transaction's messages in several steps.
            if !(before..after).contains(&name.sequence.0) && self.ledger.tables.is_none() {
                self.findings
                    .add(Promise::Receipts, || format!("{name} is not of height {height}"));
            }
            if self.claim(name).is_some_and(|gist| gist.body != message.body) {
                self.findings.add(Promise::Intact, || format!("{name} is not what was sent"));
            }
        }
        if messages.len() > 1 {
            self.check_order(sending, messages);
        }
    }

    fn check_order(&mut self, sending: &TransactionRecord, messages: &[MessageRecord]) {
        let mut latest = vec![None; self.unclaimed.len()];
        for message in messages {
            let Some(latest) = latest.get_mut(message.destination.index()) else { continue };
            if latest.replace(message.sequence).is_some_and(|latest| latest > message.sequence) {
                let name = sending.name(message);
                self.findings.add(Promise::Order, || format!("{name} overtook in its batch"));
            }
        }
    }

    /// Each refused message but an answer has its refusal, which refunds a transfer.
    fn claim_owed(&mut self) {
        let ledger = self.ledger;
        for (source, inbox) in (0..).map(LedgerId).zip(&ledger.inboxes) {
            let lane = Lane { source: ledger.id, destination: source };
            let entries = || inbox.entries.iter().map(|(_, entry, _)| entry);
            for &(_, reply) in entries().flat_map(|entry| &entry.replies) {
                self.claim(reply);
            }
            for refused in entries().flat_map(|entry| &entry.failures) {
                let Some(sent) = inbox.messages.get(refused.sequence.0 as usize) else { continue };
                let kind = if sent.kind == Kind::Transfer { Kind::Refund } else { Kind::Other };
                let owed = (kind, sent.from, sent.asset, sent.amount, Some(refused.reason));
                let refund =
                    refused.refusal.and_then(|sequence| self.claim(MessageId { lane, sequence }));
                let answer = refund.map(|it| (it.kind, it.to, it.asset, it.amount, it.reason));
                if answer != (!sent.is_answer).then_some(owed) {
                    let name = MessageId { lane: lane.reverse(), sequence: refused.sequence };
                    let how = || format!("{name} was refused, and its refusal is {refund:?}");
                    self.findings.add(Promise::Refunded, how);
                }
            }
        }
    }

    /// A database does not keep its governors' orders, but each may have caused an announcement.
    fn claim_announced(&mut self) {
        let ledger = self.ledger;
        let limits =
            ledger.witnesses.iter().filter(|_| ledger.tables.is_some()).flat_map(|it| &it.limits);
        for lane in limits {
            let index = lane.source.index();
            let Some(outbox) = ledger.outboxes.get(index) else { continue };
            let announcements = outbox
                .iter()
                .zip(&mut self.unclaimed[index])
                .filter(|(it, _)| it.is_answer && it.reason.is_none());
            announcements
                .take(lane.next_order as usize)
                .for_each(|(_, is_unclaimed)| *is_unclaimed = false);
        }
    }

    /// Announcements, and final transactions that were given up, too old to know or never answered. No
    /// record has these messages' numbers, so they are counted by destination and body.
    fn claim_unnumbered(&mut self, mut owed: BTreeMap<(usize, Fingerprint), u64>) {
        for (destination, outbox) in self.ledger.outboxes.iter().enumerate() {
            let unclaimed = self.unclaimed[destination].iter_mut().zip(outbox).filter(|it| *it.0);
            for (is_unclaimed, gist) in unclaimed {
                if let Some(count @ 1..) = owed.get_mut(&(destination, gist.body)) {
                    (*count, *is_unclaimed) = (*count - 1, false);
                }
            }
        }
        for ((destination, _), _) in owed.into_iter().filter(|(_, count)| *count > 0) {
            let how = || {
                format!(
                    "{}/{destination} lacks a message of a final transaction or order",
                    self.ledger.id
                )
            };
            self.findings.add(Promise::Intact, how);
        }
    }

    fn leave_nothing(self, shared: bool) {
        let source = self.ledger.id;
        for (destination, outbox) in self.ledger.outboxes.iter().enumerate() {
            // Only an adoption makes a ledger pass over a message that it has applied.
            let era = self.ledger.headers.last().and_then(|it| it.adopted.get(destination));
            let has_adopted = era.is_some_and(|era| era.0 > 0);
            for (place, gist) in outbox.iter().enumerate() {
                let is_skipped = has_adopted && gist.reason == Some(MessageError::AppliedEarlier);
                if self.unclaimed[destination][place]
                    && !is_skipped
                    && (!shared || gist.reason.is_some())
                {
                    let how = || format!("nobody asked for {source}/{destination}/{place}");
                    self.findings.add(Promise::NothingElse, how);
                }
            }
        }
    }
}
