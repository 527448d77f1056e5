//! The key ring: each ledger's revisions, as far as a verifier has verified them (protocol.md,
//! section 6, "Keys").
//!
//! A ring is part of a [`Genesis`](crate::Genesis), whose methods verify what enters it. Every check of
//! a replica's or a governor's signature takes its keys from there.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::{LedgerId, Register, Revision, Terms, canonical};

/// The verified revisions of each ledger that has any. Decode only what this node stored: decoding
/// verifies nothing. Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyRing(Arc<BTreeMap<LedgerId, Arc<Vec<Revision>>>>);

canonical!(struct KeyRing(_));

impl KeyRing {
    /// Whether every ledger still has the keys of its entry.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The revisions of `ledger`, from number 1 on.
    pub fn revisions(&self, ledger: LedgerId) -> &[Revision] {
        self.0.get(&ledger).map_or(&[], |list| list)
    }

    /// The revisions of each ledger that has any.
    pub fn lists(&self) -> impl Iterator<Item = (LedgerId, &[Revision])> {
        self.0.iter().map(|(ledger, list)| (*ledger, &list[..]))
    }

    /// The newest terms of `ledger`, unless they are those of its entry.
    pub fn newest(&self, ledger: LedgerId) -> Option<&Terms> {
        self.revisions(ledger).last().map(|revision| &revision.terms)
    }

    /// The number of the newest revision of `ledger`.
    pub fn number(&self, ledger: LedgerId) -> u32 {
        self.newest(ledger).map_or(0, |terms| terms.number)
    }

    /// Whether the governors of `ledger` have said that it leaves.
    pub fn is_leaving(&self, ledger: LedgerId) -> bool {
        self.newest(ledger).is_some_and(|terms| terms.is_leaving)
    }

    /// Whether `list` begins with all the terms that the ring has for its ledger.
    pub fn is_continued_by(&self, list: &[Revision]) -> bool {
        let known = list.first().map_or(&[][..], |it| self.revisions(it.terms.ledger));
        known.len() <= list.len() && known.iter().zip(list).all(|(a, b)| a.terms == b.terms)
    }

    /// Replaces the revisions of `ledger`, which the caller has verified.
    pub(crate) fn set(&mut self, ledger: LedgerId, revisions: Vec<Revision>) {
        let lists = Arc::make_mut(&mut self.0);
        lists.remove(&ledger);
        lists.extend((!revisions.is_empty()).then(|| (ledger, revisions.into())));
    }

    /// The ring without the revisions of each id under which `register` has another entry.
    pub(crate) fn without_replaced(&self, register: &Register) -> Self {
        let is_kept = |(ledger, list): &(LedgerId, Arc<Vec<Revision>>)| {
            let both = register.ledger(*ledger).zip(list.first());
            both.is_none_or(|(entry, first)| entry.digest() == first.terms.entry)
        };
        Self(Arc::new((*self.0).clone().into_iter().filter(is_kept).collect()))
    }
}
