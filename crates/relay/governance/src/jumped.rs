//! The committee changes that a recovery carries (protocol.md, section 6).
//!
//! The epoch of a restored ledger's backup is not known here, so a plan lists the newest changes that fit,
//! and the ledger keeps those that it lacks. Light clients begin at these committees, so each governor
//! checks the list against its own folder.

use tidewater_aggregator::CommitteeChain;
use tidewater_protocol::{
    ChangeRun, Committee, Decode, Digest, Encode, Epoch, Genesis, Jumped, MAX_RUNS,
    MAX_SUBMISSION_BYTES, Revision,
};

/// The most changes in a run. A ledger verifies each within one block.
const MAX_CHANGES: u64 = 256;

/// The newest changes that a submission can hold beside a recovery's `committee`: those of `chain`, and
/// before them those of the `earlier` chains, which come newest first.
pub fn plan_jumped(
    chain: &CommitteeChain,
    earlier: impl IntoIterator<Item = CommitteeChain>,
    committee: &Committee,
) -> Jumped {
    let mut jumped = Jumped::default();
    for chain in [chain.clone()]
        .into_iter()
        .chain(earlier)
        .filter(|it| !it.changes().is_empty())
        .take(MAX_RUNS)
    {
        let keys = chain.genesis().most_members().saturating_sub(committee.len());
        let fits = |it: &Jumped| {
            let bytes = it.to_bytes();
            bytes.len() <= MAX_SUBMISSION_BYTES / 4 && Jumped::with_keys_up_to(keys, bytes).is_ok()
        };
        let oldest = chain.anchor().epoch.0.max(chain.epoch().0.saturating_sub(MAX_CHANGES));
        let longer =
            |first| Jumped::new([&[run_from(&chain, Epoch(first))], jumped.runs()].concat());
        match (oldest..chain.epoch().0).map(longer).find(fits) {
            Some(longest) => jumped = longest,
            None => break,
        }
    }
    Jumped::with_revisions(jumped.runs().into(), endorsed_revisions(chain, committee))
}

/// The revisions that `committee` endorses (rule 6.4), as many ledgers' as fit in a submission.
fn endorsed_revisions(chain: &CommitteeChain, committee: &Committee) -> Vec<Vec<Revision>> {
    let (genesis, mut room) = (chain.current_genesis().at(committee), MAX_SUBMISSION_BYTES / 4);
    let standings = committee.standings().iter();
    let lists = standings.filter_map(|(ledger, it)| genesis.revisions_up_to(*ledger, it.revision));
    lists
        .filter(|list| room.checked_sub(list.to_bytes().len()).map(|left| room = left).is_some())
        .collect()
}

/// The changes of `chain` from the one that ends `first`. Every ledger knows the committee of genesis, so
/// that needs no anchor.
fn run_from(chain: &CommitteeChain, first: Epoch) -> ChangeRun {
    let anchor = chain.committee(first).map(|it| (first, it.clone()));
    let changes = chain.changes().iter().filter(|it| it.proposal.epoch >= first);
    ChangeRun {
        anchor: anchor.filter(|(epoch, it)| (*epoch, it) != (Epoch(0), &chain.genesis().committee)),
        changes: changes.map(|it| it.change.clone()).collect(),
    }
}

/// The committees of `jumped` at which a light client could begin: the anchors, and those that admit a ledger.
pub fn starting_committees(jumped: &Jumped, genesis: &Genesis) -> Vec<(Epoch, Digest)> {
    let mut starts = Vec::new();
    for ChangeRun { anchor, changes } in jumped.runs() {
        starts.extend(anchor.iter().map(|(epoch, it)| (*epoch, it.digest())));
        let mut ledgers =
            genesis.lane_count(anchor.as_ref().map_or(&genesis.committee, |it| &it.1));
        for proposal in changes.iter().map(|it| &it.proposal) {
            let before = std::mem::replace(&mut ledgers, proposal.next.ledgers(genesis));
            starts.extend(
                (ledgers > before).then(|| (proposal.epoch.next(), proposal.next.digest())),
            );
        }
    }
    starts
}
