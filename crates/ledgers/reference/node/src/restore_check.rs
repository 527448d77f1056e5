//! Decides whether a ledger that starts as a whole still has all that it ever had certified. Pure.
//!
//! Replicas that were all restored from a backup, or wiped, agree with each other, so only the
//! validators can tell them. A certified header has n - f signers, of whom more than f are honest and
//! have it in their write-ahead logs. Those report it, or a later one, and then no n - f reports can
//! be of headers that the ledger has. The f liars cannot stop a ledger, because the n - f honest
//! reports suffice and a finality proof cannot be forged.

use tidewater_protocol::{Checkpoint, Digest, Era, Height, VerifiedHeader};

/// One of the ledger's headers, as a validator names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeaderId {
    pub era: Era,
    pub height: Height,
    pub digest: Digest,
}

impl From<&Checkpoint> for HeaderId {
    fn from(checkpoint: &Checkpoint) -> Self {
        Self { era: checkpoint.era, height: checkpoint.height, digest: checkpoint.block }
    }
}

/// What one validator knows of the ledger.
#[derive(Clone, Debug)]
pub struct Report {
    /// The newest header that it signed, by its own word.
    pub signed: Option<HeaderId>,
    /// The newest finality proof that it holds.
    pub finality: Option<VerifiedHeader>,
    /// It has left the committee, and no longer knows what it signed.
    pub retired: bool,
}

/// What the validators' reports say of a replica's data.
#[derive(Clone, Debug, Default)]
pub enum RestoreCheck {
    /// Too few have answered, or too many name headers that the replica lacks.
    #[default]
    Undecided,
    /// The replica has every certified header.
    Current,
    /// The ledger once made this header final, and the replica lacks it.
    Lacks(VerifiedHeader),
}

/// Judges a replica whose next header will be in `era`. Headers of earlier eras conflict with
/// nothing that it will sign.
pub fn check<'a>(
    reports: impl Iterator<Item = &'a Report> + Clone,
    quorum: usize,
    era: Era,
    has: impl Fn(HeaderId) -> bool,
) -> RestoreCheck {
    let lacks = |id: HeaderId| id.era >= era && !has(id);
    // One finality proof shows the loss, whoever brings it.
    let proofs = reports.clone().flat_map(|report| &report.finality);
    let lost = proofs.filter(|proof| lacks((&proof.header().checkpoint()).into()));
    if let Some(proof) = lost.max_by_key(|proof| (proof.header().era, proof.header().height)) {
        return RestoreCheck::Lacks(proof.clone());
    }
    // A claim without a proof only withholds its own validator's confirmation.
    let confirming = reports.filter(|report| !report.retired && !report.signed.is_some_and(lacks));
    if confirming.count() >= quorum { RestoreCheck::Current } else { RestoreCheck::Undecided }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::LedgerId;
    use tidewater_protocol::testing::{Testnet, finalize};

    use super::*;

    fn signed(height: u64) -> Report {
        let id = HeaderId { era: Era(0), height: Height(height), digest: Digest::default() };
        Report { signed: Some(id), finality: None, retired: false }
    }

    fn judge(groups: &[(usize, Report)], era: u64, has_up_to: u64) -> RestoreCheck {
        let reports = groups.iter().flat_map(|(count, report)| std::iter::repeat_n(report, *count));
        check(reports, 27, Era(era), |id| id.height.0 <= has_up_to)
    }

    #[test]
    fn thirteen_liars_can_neither_stop_a_ledger_nor_hide_a_certified_header() {
        let boasting = judge(&[(27, signed(10)), (13, signed(u64::MAX))], 0, 10);
        assert!(matches!(boasting, RestoreCheck::Current));
        // Of the 27 who certified height 10, 13 deny it. Another 13 never heard of it.
        let denying = judge(&[(14, signed(10)), (26, signed(5))], 0, 9);
        assert!(matches!(denying, RestoreCheck::Undecided));
        let retired = judge(&[(26, signed(5)), (14, Report { retired: true, ..signed(0) })], 0, 9);
        assert!(matches!(retired, RestoreCheck::Undecided));
    }

    #[test]
    fn one_finality_proof_shows_a_loss_until_the_ledger_is_in_a_later_era() {
        let network = Testnet::new(4, 2);
        let proof = finalize(&network.source(LedgerId(0)).cut()).verify(&network.genesis).unwrap();
        let groups = [(39, signed(0)), (1, Report { finality: Some(proof), ..signed(0) })];
        assert!(matches!(judge(&groups, 0, 0), RestoreCheck::Lacks(_)));
        assert!(matches!(judge(&groups, 0, u64::MAX), RestoreCheck::Current));
        assert!(matches!(judge(&groups, 1, 0), RestoreCheck::Current));
    }
}
