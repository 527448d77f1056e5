//! The revision of a ledger's keys, for [`super::random_faults`]. The validators endorse it during the
//! faults, and each replica starts again with the new keys when it learns of that.

use anyhow::{Result, ensure};
use tidewater_protocol::testing::finalize;
use tidewater_protocol::{ConflictKind, Evidence, Header, KeyProof, Submission};

use crate::cluster::Cluster;
use crate::net::Name;
use crate::nodes::client;
use crate::world::{ENDORSEMENT, LEDGERS, REVISED, REVISED_LEDGER, other};

/// Proposes the endorsement. Once one ledger has carried it out, a key proof races it to the other.
pub fn begin(cluster: &Cluster, me: Name) {
    let (change, committee) = &*ENDORSEMENT;
    cluster.spawn(|world| async move {
        client::offer(world.clone(), me, change.proposal.clone()).await;
        let proof =
            KeyProof::new(REVISED.ring.revisions(REVISED_LEDGER).into(), [change], committee);
        LEDGERS
            .into_iter()
            .for_each(|it| world.submit(me, it, Submission::KeyProof(proof.clone())));
    });
}

pub fn is_known(cluster: &Cluster) -> Result<()> {
    for chain in &cluster.world.invariants.lock().chains {
        let has_it = chain.books.relay_state().genesis().ring == REVISED.ring;
        ensure!(has_it, "ledger {} lacks the revision", chain.header().ledger);
    }
    Ok(())
}

/// Submits a fork that the retired keys have signed. It must not freeze the lane.
pub fn fork_with_retired_keys(cluster: &Cluster, me: Name) {
    let header = cluster.world.invariants.lock().chains[REVISED_LEDGER.index()].header().clone();
    let [first, second] =
        [0, 1].map(|time_ms| finalize(&Header { time_ms, ..header.clone() }).into());
    let fork = Evidence { first, second, conflict: ConflictKind::SameHeight, committee: None };
    cluster.world.note("attacks: a fork by retired keys", header.height);
    cluster.world.submit(me, other(REVISED_LEDGER), Submission::Evidence(fork));
}
