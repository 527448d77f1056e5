//! The methods by which a [`Genesis`] gives out a ledger's current keys, and takes revisions into its
//! [`KeyRing`] (protocol.md, section 6, "Keys").

use alloc::vec::Vec;
use core::cmp::Ordering;

use crate::{
    Committee, DecodeError, Digest, Genesis, KeyRing, LedgerId, LedgerKeys, Revision, Terms,
    VerifyError, VerifyingKey,
};

impl Genesis {
    /// The current keys of `ledger`.
    pub fn keys(&self, ledger: LedgerId) -> Result<&LedgerKeys, VerifyError> {
        let first = &self.ledger(ledger)?.first_keys;
        Ok(self.ring.newest(ledger).map_or(first, |terms| &terms.keys))
    }

    /// The current terms of `ledger`.
    pub fn terms(&self, ledger: LedgerId) -> Result<Terms, VerifyError> {
        let entry = self.ledger(ledger)?;
        Ok(self.ring.newest(ledger).cloned().unwrap_or_else(|| Terms::first(ledger, entry)))
    }

    /// The keys that `ledger` has had, with their revisions' numbers, newest first.
    pub fn key_history(&self, ledger: LedgerId) -> impl Iterator<Item = (u32, &LedgerKeys)> {
        self.register.ledger(ledger).into_iter().flat_map(move |entry| {
            let revised = self.ring.revisions(ledger).iter().rev();
            revised.map(|it| (it.terms.number, &it.terms.keys)).chain([(0, &entry.first_keys)])
        })
    }

    /// Whether `key` is now a replica's, of any ledger.
    pub fn is_replica(&self, key: &VerifyingKey) -> bool {
        self.ledger_ids().flat_map(|it| self.keys(it)).any(|it| it.replicas.contains(key))
    }

    /// Whether `key` has been one of the keys of `ledger`, and is so no longer.
    pub fn has_retired(&self, ledger: LedgerId, key: &VerifyingKey) -> bool {
        self.key_history(ledger).position(|(_, keys)| keys.contains(key)) > Some(0)
    }

    /// This genesis as it was when the newest revision of `ledger` had this `number`.
    #[must_use]
    pub fn at_revision(&self, ledger: LedgerId, number: u32) -> Self {
        let (mut earlier, revisions) = (self.clone(), self.ring.revisions(ledger).iter());
        earlier.ring.set(ledger, revisions.take(number as usize).cloned().collect());
        earlier
    }

    /// This genesis with an empty ring, as an offline verifier has it (rule 11.2).
    #[must_use]
    pub fn with_first_keys(&self) -> Self {
        Self { ring: KeyRing::default(), ..self.clone() }
    }

    /// This genesis with `revisions`, if they extend its ring. That checks only the governors'
    /// signatures, so the caller must know that a committee has endorsed the last, or act under rule 10.6.
    pub fn revised(&self, revisions: &[Revision]) -> Result<Self, VerifyError> {
        let ledger = last_terms(revisions)?.ledger;
        let current = self.terms(ledger)?;
        let fresh = revisions.iter().skip_while(|it| it.terms.number <= current.number);
        fresh.clone().try_fold(&current, |earlier, revision| {
            revision.verify(self.network, earlier).map(|()| &revision.terms)
        })?;
        let (mut revised, known) = (self.clone(), self.ring.revisions(ledger));
        revised.ring.set(ledger, known.iter().chain(fresh).cloned().collect());
        Ok(revised)
    }

    /// Takes each of `lists` that extends the ring. A committee that the caller trusts must have endorsed
    /// the last revision of each.
    pub fn take_endorsed(&mut self, lists: impl IntoIterator<Item: AsRef<[Revision]>>) {
        for list in lists {
            if let Ok(revised) = self.revised(list.as_ref()) {
                *self = revised;
            }
        }
    }

    /// Checks that `revisions` lead from revision 0 to the terms that `committee` endorses, and returns
    /// their ledger. The result depends on no ring.
    pub(crate) fn check_endorsed(
        &self,
        committee: &Committee,
        revisions: &[Revision],
    ) -> Result<LedgerId, VerifyError> {
        let last = last_terms(revisions)?;
        let ledger = last.ledger;
        if committee.standing(ledger).revision != last.digest(self.network)
            || last.number as usize != revisions.len()
        {
            return Err(VerifyError::NotEndorsed { ledger });
        }
        self.with_first_keys().at(committee).revised(revisions).map(|_| ledger)
    }

    /// The revisions of `ledger` up to the one with this `digest`, if the ring has it.
    pub fn revisions_up_to(&self, ledger: LedgerId, digest: Digest) -> Option<Vec<Revision>> {
        let revisions = self.ring.revisions(ledger);
        let last = revisions.iter().rposition(|it| it.terms.digest(self.network) == digest)?;
        Some(revisions[..=last].into())
    }

    /// The error for signatures of `ledger` that have failed with `error`, and that claim to be of the
    /// revision `found` (rule 5.12).
    pub(crate) fn explain(&self, ledger: LedgerId, found: u32, error: VerifyError) -> VerifyError {
        let current = self.ring.number(ledger);
        match found.cmp(&current) {
            Ordering::Less => VerifyError::RetiredKey { ledger, found, current },
            Ordering::Equal => error,
            Ordering::Greater => VerifyError::RevisionAhead { ledger, found, current },
        }
    }
}

/// The last terms of a list of revisions, which must have some, all of one ledger (rule 5.6).
pub(crate) fn last_terms(revisions: &[Revision]) -> Result<&Terms, DecodeError> {
    let last = revisions.last().map(|it| &it.terms);
    last.filter(|last| revisions.iter().all(|it| it.terms.ledger == last.ledger))
        .ok_or(DecodeError::Invalid("list of revisions"))
}
