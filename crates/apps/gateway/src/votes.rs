//! Whether a block has a quorum of votes, since when, and if not, whose are missing.
//! It rests on what validators say of themselves, so it is advice.

use tidewater_protocol::Header;

use crate::{Observer, roll::Answer};

/// The votes for a block that has no certificate.
pub struct Shortfall {
    pub votes: usize,
    pub quorum: usize,
    pub missing: Vec<String>,
}

impl Observer {
    /// When a quorum had voted for `block`, if a quorum remembers. Those who are silent or have
    /// restarted can only make it later than it was.
    pub(crate) async fn certified_ms(&self, block: &Header, tip: &Header) -> Option<u64> {
        let roster = self.roster(tip.ledger, Some(tip)).await;
        let committee = roster.committee(block.epoch)?;
        let answers = self.roll.call(&roster.validators(block.epoch), Some(block)).await;
        let mut times = Vec::from_iter(answers.iter().flatten().filter_map(Answer::voted_ms));
        times.sort_unstable();
        times.get(committee.quorum() - 1).map(|time_ms| block.time_ms.max(*time_ms))
    }

    /// None if `block` has a quorum of votes.
    pub(crate) async fn shortfall(&self, block: &Header, tip: &Header) -> Option<Shortfall> {
        let (source, roster) = (tip.ledger, self.roster(tip.ledger, Some(tip)).await);
        // Until a handover is certified, it is the outgoing committee that everything waits for.
        let (epoch, height) = match roster.awaited().next().map(|it| it.finality.header()) {
            Some(last) => (last.epoch, last.height.min(block.height)),
            None => (roster.epoch(), block.height),
        };
        let (committee, validators) = (roster.committee(epoch)?, roster.validators(epoch));
        let (answers, quorum) = (self.roll.call(&validators, None).await, committee.quorum());
        let mut missing = Vec::new();
        for (validator, answer) in validators.iter().zip(&answers) {
            if answer.as_ref().is_none_or(|answer| answer.signed(source) < height) {
                missing.push(validator.name.to_string());
            }
        }
        let votes = validators.len() - missing.len();
        (votes < quorum).then_some(Shortfall { votes, quorum, missing })
    }
}
