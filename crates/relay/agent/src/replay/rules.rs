//! The decisions of a replay. They see no file and no clock, so a simulation can make them too.

use std::ops::Range;

use prost::Message;
use tidewater_connector::api::{CommitRequest, StepResult};
use tidewater_host::Verifier;
use tidewater_protocol::Digest;

use crate::journal::Entry;
use crate::records::Records;
use crate::state::State;
use crate::{AgentError, Config, ReplayError};

/// The first steps that no journal has, of those that a store needs. The store ends at step `stored`,
/// and must reach step `signed` and the end of every journal.
pub fn missing_steps(
    stored: u64,
    signed: u64,
    journals: impl IntoIterator<Item = Range<u64>>,
) -> Option<Range<u64>> {
    let mut ranges = Vec::from_iter(journals);
    ranges.sort_by_key(|it| it.start);
    let mut next = stored + 1;
    for Range { start, end } in ranges {
        if start > next {
            return Some(next..start);
        }
        next = next.max(end);
    }
    (next <= signed).then_some(next..signed + 1)
}

/// Chooses among the journals' entries for the step after the header `parent`.
pub fn choose(parent: Digest, entries: Vec<Entry>) -> Result<Option<Entry>, ReplayError> {
    let Some(step) = entries.first().map(|it| it.step) else { return Ok(None) };
    let mut following = entries.into_iter().filter(|it| it.input.parent == parent);
    let chosen = following.next().ok_or(ReplayError::AnotherHistory { step })?;
    match following.all(|it| it.digest == chosen.digest) {
        true => Ok(Some(chosen)),
        false => Err(ReplayError::JournalsDiffer { step }),
    }
}

/// Executes a recorded step on `state`, and returns the request that repeats it in the store. It fails
/// unless the step gives the recorded header, so a wrong entry never reaches the store.
pub async fn repeat(
    state: &mut State,
    Entry { step, digest, input, result }: Entry,
    records: &Records,
    config: &Config,
    verifier: &mut impl Verifier,
) -> Result<CommitRequest, AgentError> {
    let result = StepResult::decode(result).map_err(|_| ReplayError::AnotherHeader { step })?;
    // Nothing is released for pruning, since nobody tells a replay what the validators still need.
    let mut request = state.request(&input, records, config, u64::MAX, &[]);
    let planned = state.plan(&input, &mut request, records, verifier).await?;
    let executed = state.execute(&input, &planned, result.clone(), records, verifier);
    if executed.is_err() || state.host.header().digest() != digest {
        return Err(ReplayError::AnotherHeader { step }.into());
    }
    Ok(CommitRequest {
        takes: Vec::new(),
        recorded_refusals: result.refusals,
        recorded_sends: result.sends,
        ..request
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::journal::tests::entry;

    #[test]
    fn journals_fill_each_others_gaps_and_must_reach_the_last_signed_step() {
        assert_eq!(missing_steps(4, 20, [12..21, 1..10, 8..12]), None);
        assert_eq!(missing_steps(4, 20, [12..21, 1..10]), Some(10..12));
        assert_eq!(missing_steps(11, 20, [12..21, 1..10]), None);
        assert_eq!(missing_steps(4, 22, [1..10, 10..21]), Some(21..23));
        assert_eq!(missing_steps(20, 20, []), None);
    }

    #[test]
    fn only_an_entry_that_follows_the_store_is_replayed_and_two_such_must_agree() {
        let (own, other) = (entry("a", 5), entry("b", 5));
        let choose = |entries| choose(own.input.parent, entries).map(|it| it.map(|it| it.digest));
        assert_eq!(choose(vec![other.clone(), own.clone(), own.clone()]), Ok(Some(own.digest)));
        assert_eq!(choose(vec![other.clone()]), Err(ReplayError::AnotherHistory { step: 5 }));
        let fork = Entry { digest: other.digest, ..own.clone() };
        assert_eq!(choose(vec![own.clone(), fork]), Err(ReplayError::JournalsDiffer { step: 5 }));
    }
}
