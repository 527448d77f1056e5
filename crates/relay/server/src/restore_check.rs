//! The restore check: whether a starting ledger still has every header that was ever certified. No
//! I/O.
//!
//! Replicas that were all restored from a backup, or wiped, agree with each other, so only the
//! validators can reveal the loss. A certified header has n - f signers, of whom more than f are
//! honest and have it in their write-ahead logs. They report it or a later one, so n - f reports
//! cannot all name headers that the ledger has. The f Byzantine validators cannot stop a ledger,
//! because the n - f honest reports suffice and a signed header cannot be forged.

use tidewater_protocol::{Checkpoint, Digest, Era, Height, VerifiedHeader};

/// One of the ledger's headers, as a validator names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeaderId {
    /// The header's era.
    pub era: Era,
    /// The header's height.
    pub height: Height,
    /// The header's digest.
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
    /// The newest header that the validator says it signed. There is no proof of this.
    pub signed: Option<HeaderId>,
    /// The newest signed header that the validator holds.
    pub finality: Option<VerifiedHeader>,
    /// Whether the validator has left the committee, and so no longer knows what it signed.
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

/// The reports of one committee's members.
#[derive(Clone, Debug, Default)]
pub struct Poll {
    /// The reports so far.
    pub reports: Vec<Report>,
    /// The committee's quorum.
    pub quorum: usize,
}

/// All that the validators have reported to a starting ledger.
#[derive(Clone, Debug, Default)]
pub struct Polls {
    /// The committee that the ledger has.
    pub own: Poll,
    /// The committee that a waiting recovery names, if that is another. The ledger's own may have
    /// retired since the backup.
    pub ordered: Option<Poll>,
}

impl Polls {
    /// Checks a ledger that goes on in its own `era`.
    pub fn check(&self, era: Era, has: impl Fn(HeaderId) -> bool) -> RestoreCheck {
        self.check_by(&self.own, era, &has)
    }

    /// Whether the ledger may begin `era` by the waiting recovery. Either committee can confirm that.
    pub fn permit_recovery(&self, era: Era, has: impl Fn(HeaderId) -> bool) -> bool {
        let mut polls = [&self.own].into_iter().chain(&self.ordered);
        polls.any(|poll| matches!(self.check_by(poll, era, &has), RestoreCheck::Current))
    }

    /// Only `poll` counts towards the quorum, but a signed header proves a loss whoever has it.
    fn check_by(&self, poll: &Poll, era: Era, has: &impl Fn(HeaderId) -> bool) -> RestoreCheck {
        let all = self.own.reports.iter().chain(self.ordered.iter().flat_map(|it| &it.reports));
        match check(all, usize::MAX, era, has) {
            RestoreCheck::Undecided => check(poll.reports.iter(), poll.quorum, era, has),
            lacks => lacks,
        }
    }
}

/// Checks a replica whose next header will be in `era`, and which `has` certain headers. Headers of
/// earlier eras are ignored, since they conflict with nothing that it will sign (protocol.md,
/// section 6).
fn check<'a>(
    reports: impl Iterator<Item = &'a Report> + Clone,
    quorum: usize,
    era: Era,
    has: impl Fn(HeaderId) -> bool,
) -> RestoreCheck {
    let lacks = |id: HeaderId| id.era > era || (id.era == era && !has(id));
    // protocol.md, section 4: one signed header proves the loss, whoever reports it.
    let proofs = reports.clone().flat_map(|report| &report.finality);
    let lost = proofs.filter(|proof| lacks((&proof.header().checkpoint()).into()));
    if let Some(proof) = lost.max_by_key(|proof| (proof.header().era, proof.header().height)) {
        return RestoreCheck::Lacks(proof.clone());
    }
    // An unproved report of a missing header only withholds that validator's confirmation.
    let confirming = reports.filter(|report| !report.retired && !report.signed.is_some_and(lacks));
    if confirming.count() >= quorum { RestoreCheck::Current } else { RestoreCheck::Undecided }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::{Testnet, finalize};
    use tidewater_protocol::{Header, LedgerId};

    use super::*;

    fn signed(height: u64) -> Report {
        let id = HeaderId { era: Era(0), height: Height(height), digest: Digest::default() };
        Report { signed: Some(id), finality: None, retired: false }
    }

    fn decide(groups: &[(usize, Report)], era: u64, has_up_to: u64) -> RestoreCheck {
        let reports = groups.iter().flat_map(|(count, report)| std::iter::repeat_n(report, *count));
        check(reports, 27, Era(era), |id| id.height.0 <= has_up_to)
    }

    #[test]
    fn thirteen_byzantine_validators_can_neither_stop_a_ledger_nor_hide_a_certified_header() {
        let overstated = decide(&[(27, signed(10)), (13, signed(u64::MAX))], 0, 10);
        assert!(matches!(overstated, RestoreCheck::Current));
        // Of the 27 who certified height 10, 13 deny it. Another 13 never heard of it.
        let understated = decide(&[(14, signed(10)), (26, signed(5))], 0, 9);
        assert!(matches!(understated, RestoreCheck::Undecided));
        let retired = decide(&[(26, signed(5)), (14, Report { retired: true, ..signed(0) })], 0, 9);
        assert!(matches!(retired, RestoreCheck::Undecided));
    }

    #[test]
    fn the_committee_of_a_recovery_confirms_only_its_era_and_hides_no_signed_header() {
        let network = Testnet::new(4, 2);
        let header = Header { era: Era(1), ..network.source(LedgerId(0)).cut() };
        let finality = Some(finalize(&header).verify(&network.genesis).unwrap());
        let own = Poll { reports: vec![Report { retired: true, ..signed(0) }; 3], quorum: 3 };
        let mut polls =
            Polls { own, ordered: Some(Poll { reports: vec![signed(0); 3], quorum: 3 }) };
        assert!(matches!(polls.check(Era(0), |_| true), RestoreCheck::Undecided));
        assert!(polls.permit_recovery(Era(1), |_| false));
        polls.own.reports[0].finality = finality;
        assert_eq!([1, 2].map(|era| polls.permit_recovery(Era(era), |_| false)), [false, true]);
    }

    #[test]
    fn one_finality_proof_shows_a_loss_until_the_ledger_is_in_a_later_era() {
        let network = Testnet::new(4, 2);
        let proof = finalize(&network.source(LedgerId(0)).cut()).verify(&network.genesis).unwrap();
        let groups = [(39, signed(0)), (1, Report { finality: Some(proof), ..signed(0) })];
        assert!(matches!(decide(&groups, 0, 0), RestoreCheck::Lacks(_)));
        assert!(matches!(decide(&groups, 0, u64::MAX), RestoreCheck::Current));
        assert!(matches!(decide(&groups, 1, 0), RestoreCheck::Current));
    }
}
