//! Counts the validators' votes for a block: when a quorum was reached, or whose votes are missing.
//! Validators report their own votes, so the result is only advice.

use tidewater_protocol::Header;

use crate::{Observer, observer::validator_status::ValidatorReply};

/// The votes for a block that validators report.
pub struct VoteCount {
    pub votes: usize,
    pub quorum: usize,
    pub missing: Vec<String>,
    /// How many of the missing validators did not answer. They may have voted before they fell silent.
    pub silent: usize,
    /// Whether the certificate of a handover covers the block. The votes are then a later committee's.
    pub is_handed_over: bool,
}

impl VoteCount {
    /// Whether a quorum has voted.
    pub fn has_quorum(&self) -> bool {
        self.votes >= self.quorum
    }

    /// Whether a quorum of this committee, or of an earlier one, has voted.
    pub fn is_certified(&self) -> bool {
        self.has_quorum() || self.is_handed_over
    }

    /// Whether the silent validators could have completed a quorum.
    pub fn may_be_certified(&self) -> bool {
        self.votes + self.silent >= self.quorum
    }
}

impl Observer {
    /// Returns when a quorum had voted for `block`, if a quorum remembers. Validators that are
    /// silent or have restarted can only make the result later than the true time.
    pub(crate) async fn certified_ms(&self, block: &Header, tip: &Header) -> Option<u64> {
        let committee_history = self.committee_history(tip.ledger, Some(tip)).await;
        let committee = committee_history.committee(block.epoch)?;
        let answers =
            self.validators.call(&committee_history.validators(block.epoch), Some(block)).await;
        let mut times =
            Vec::from_iter(answers.iter().flatten().filter_map(ValidatorReply::voted_ms));
        times.sort_unstable();
        times.get(committee.quorum() - 1).map(|time_ms| block.time_ms.max(*time_ms))
    }

    /// Counts the votes for `block`. Returns `None` if its committee is unknown.
    pub(crate) async fn vote_count(&self, block: &Header, tip: &Header) -> Option<VoteCount> {
        let (source, committee_history) =
            (tip.ledger, self.committee_history(tip.ledger, Some(tip)).await);
        // Until a handover is certified, delivery waits for the outgoing committee.
        let (epoch, height) =
            match committee_history.awaited().next().map(|it| it.finality.header()) {
                Some(last) => (last.epoch, last.height.min(block.height)),
                None => (committee_history.epoch(), block.height),
            };
        let (committee, validators) =
            (committee_history.committee(epoch)?, committee_history.validators(epoch));
        let (answers, quorum) = (self.validators.call(&validators, None).await, committee.quorum());
        let mut missing = Vec::new();
        for (validator, answer) in validators.iter().zip(&answers) {
            if answer.as_ref().is_none_or(|answer| answer.signed(source) < height) {
                missing.push(validator.name.to_string());
            }
        }
        let votes = validators.len() - missing.len();
        let silent = answers.iter().filter(|answer| answer.is_none()).count();
        let is_handed_over = block.era == committee_history.era() && block.epoch < epoch;
        Some(VoteCount { votes, quorum, missing, silent, is_handed_over })
    }
}
