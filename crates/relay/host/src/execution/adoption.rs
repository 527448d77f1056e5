//! An adoption of a source's new era, and the messages whose numbers it reopens (protocol.md, section 7,
//! "Adoption").

use tidewater_protocol::{LedgerId, MessageBatch, MessageId, Sequence, Submission, VerifyError};

use super::BlockExecution;
use crate::{Applied, Body, Content, Event, Ledger, Verifier};

impl<T> BlockExecution<'_, T> {
    /// Applies one page of an adoption. If the lane may have passed over true messages, the source is
    /// told not to take them for delivered (protocol.md, section 7, "Adoption").
    pub(super) fn adopt(
        &mut self,
        submission: &Submission,
        source: LedgerId,
        verifier: &mut impl Verifier,
    ) -> Result<bool, VerifyError> {
        let before = self.host.relay_state.disclaimers(source);
        let is_new = self.host.relay_state.apply(submission, verifier, &mut self.events)?;
        if self.host.relay_state.disclaimers(source) > before {
            self.disclaim(source);
        }
        self.undo_reopened_announcements(source);
        Ok(is_new)
    }

    /// Sends `source` a disclaimer of the messages before the cursor, of which there must be some.
    fn disclaim(&mut self, source: LedgerId) {
        let cursor = self.host.relay_state.light_clients()[source.index()].cursor();
        self.append(source, &Body::disclaiming(Sequence(cursor.0 - 1)));
    }

    /// The effects that a message has although it was applied before an adoption.
    pub(super) fn pass_over(
        &mut self,
        id: MessageId,
        body: Option<Body>,
        batch: &MessageBatch,
        ledger: &mut impl Ledger,
    ) {
        // The first copy may have been a refusal that came early, so its message was not delivered.
        if let Some(Content::Refusal { of, .. }) = body.map(|it| it.content) {
            self.host.relay_state.withhold(id.lane.source, of);
        }
        // limits.md, "Room": the adoption has undone it, and an announcement may be repeated.
        if let Some(body @ Body { content: Content::Announcement(_), .. }) = body {
            _ = self.receive(id, &body, batch, ledger);
        }
    }

    /// Skips a message that was applied before an adoption, and so already has a receipt. Emits
    /// `applied`, and restarts it after that message.
    pub(super) fn skip_applied(&mut self, applied: &mut Applied) {
        let next = applied.sequences.end.next();
        let (failures, replies, burned) = Default::default();
        let rest = Applied { sequences: next..next, failures, replies, burned, ..*applied };
        let before = std::mem::replace(applied, rest);
        let (source, skipped) = (before.source, before.sequences.end);
        if !before.sequences.is_empty() {
            self.events.push(Event::Applied(before));
        }
        match self.events.last_mut() {
            Some(Event::Passed { source: of, sequences })
                if (*of, sequences.end) == (source, skipped) =>
            {
                sequences.end = next
            }
            _ => self.events.push(Event::Passed { source, sequences: skipped..next }),
        }
    }
}
