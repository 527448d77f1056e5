//! The other ledgers as witnesses in the [restore check](crate::restore_check): what a replica
//! answers, and how a starting ledger asks.
//!
//! A proof counts from any one replica, since it is verified. That a ledger has nothing newer counts
//! only from a quorum of its replicas.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use tidewater_connector::pb;
use tidewater_host::{Host, RelayState};
use tidewater_net::{Contact, NodeName};
use tidewater_protocol::{
    Committee, Decode, Encode, Epoch, Era, Genesis, LedgerId, LightClient, LossProof, quorum,
};

use crate::ledger::LiveState;
use crate::restore_check::{Finality, Testimony};
use crate::runtime::Runtime;
use crate::timing::{VALIDATOR_RETRY, VALIDATOR_TIMEOUT, WITNESS_SPACING, WITNESS_WAIT};

/// The transport to the other ledgers' replicas.
pub trait Witnesses: Send + Sync {
    /// Returns the replicas of a ledger of genesis.
    fn replicas(&self, founder: LedgerId) -> Vec<Contact>;

    /// Returns one replica's unverified reply. The future may never complete.
    fn witness(
        &self,
        replica: &Contact,
        request: pb::WitnessRequest,
    ) -> BoxFuture<'static, Option<pb::WitnessReply>>;
}

/// Answers `Witness`. The answer `is_complete` if the replica runs, or would start were it not for its
/// own witnesses: see [`Polls::may_testify`](crate::restore_check::Polls::may_testify).
pub fn testify(
    ledger: &impl LiveState,
    is_complete: bool,
    request: pb::WitnessRequest,
) -> pb::WitnessReply {
    let newest = ledger.with_recent_relay_state(|state| {
        let client = state.light_client(LedgerId(request.source.try_into().ok()?))?;
        newest_proof(client, Era(request.era), Epoch(request.epoch))
    });
    pb::WitnessReply { newest: newest.map(|it| it.to_bytes()), is_complete }
}

/// The newest proof in `client` that a source in this `era` and `epoch` can verify.
fn newest_proof(client: &LightClient, era: Era, epoch: Epoch) -> Option<LossProof> {
    if client.era() > era {
        return Some(LossProof::Header(client.chain().recovery.as_ref()?.signed_header.clone()));
    } else if client.is_frozen() {
        // Its certificates may be forged, and a source must not take forged messages for lost ones.
        return None;
    }
    let handovers = client.chain().handovers.iter().map(|it| &it.certificate);
    let all = client.trusted_certificates(0..0).chain(handovers);
    let verifiable = all.filter(|it| (it.checkpoint.era, it.checkpoint.epoch) == (era, epoch));
    verifiable.max_by_key(|it| it.checkpoint.height).cloned().map(LossProof::Certificate)
}

/// The fields of a replica's condition that report a `lost` header.
pub fn report_loss(ledger: &impl LiveState, lost: Option<&Finality>) -> pb::ConditionReply {
    let committee = || ledger.with_recent_relay_state(|state| state.committee().to_bytes());
    pb::ConditionReply {
        lost: lost.map(|it| it.proof().to_bytes()),
        lost_committee: matches!(lost, Some(Finality::Certificate(_))).then(committee),
        ..Default::default()
    }
}

/// The replicas of the ledgers that have joined, as the validators name them. A restored ledger's own
/// register lacks those that joined after its backup, and they may have accepted its certificates.
#[derive(Default)]
pub(crate) struct Newcomers(BTreeMap<LedgerId, Vec<Contact>>);

impl Newcomers {
    /// Takes each ledger that `ledger` lacks, and on which more than `faults` of the validators' `lists`
    /// agree. Returns whether there was one.
    pub fn learn(&mut self, ledger: &impl LiveState, lists: &[Vec<Bytes>], faults: usize) -> bool {
        let (founders, registered) = ledger.with_host(|host| {
            let genesis = host.relay_state().genesis();
            (genesis.founding_ledgers(), genesis.ledger_count())
        });
        let before = self.0.len();
        for id in (0..=u16::MAX).map(LedgerId).skip(registered) {
            let named = || lists.iter().filter_map(|it| it.get(id.index() - founders));
            let agreed = named().find(|it| named().filter(|other| other == it).count() > faults);
            let Some(Ok(replicas)) = agreed.cloned().map(Vec::from_bytes) else { break };
            let contact = |(index, (identity, address))| Contact {
                name: NodeName::Replica(id, index).to_string(),
                address,
                identity,
            };
            self.0.entry(id).or_insert_with(|| (0..).zip(replicas).map(contact).collect());
        }
        self.0.len() > before
    }
}

/// The replicas of `other`, which is in the register of `state`.
pub(crate) fn replicas_of(
    state: &RelayState,
    transport: Option<&dyn Witnesses>,
    other: LedgerId,
) -> Vec<Contact> {
    let keys = state.genesis().keys(other).into_iter().flat_map(|it| &it.replicas);
    let Some(joined) = other.index().checked_sub(state.genesis().founding_ledgers()) else {
        let founders = transport.map(|it| it.replicas(other)).unwrap_or_default();
        return keys.zip(founders).map(|(&identity, it)| Contact { identity, ..it }).collect();
    };
    let addresses = state.addresses().replicas.get(joined).into_iter().flatten();
    let contact = |(index, (identity, address)): (u16, (&_, &String))| Contact {
        name: NodeName::Replica(other, index).to_string(),
        address: address.clone(),
        identity: *identity,
    };
    (0..).zip(keys.zip(addresses)).map(contact).collect()
}

/// One replica's last answer.
struct Answer {
    request: pb::WitnessRequest,
    proof: Option<Finality>,
    is_complete: bool,
}

/// Whether a start need not hear from `peer`: it is gone, and its lanes are closed or were never opened.
fn is_excused(host: &Host, peer: LedgerId) -> bool {
    host.relay_state().is_gone(peer) || host.is_gone_unheard(peer)
}

/// The questions of one starting ledger to every replica of the others.
pub(crate) struct WitnessPoll<'a, L> {
    ledger: &'a L,
    transport: Option<&'a dyn Witnesses>,
    replicas: BTreeMap<LedgerId, Vec<Contact>>,
    began: Mutex<Option<Duration>>,
    answers: Mutex<BTreeMap<(LedgerId, usize), Answer>>,
}

impl<'a, L: LiveState> WitnessPoll<'a, L> {
    pub fn new(ledger: &'a L, transport: Option<&'a dyn Witnesses>, later: &Newcomers) -> Self {
        let registered: Vec<_> = ledger.with_host(|host| {
            let state = host.relay_state();
            let others = |it: &LedgerId| *it != ledger.id() && !is_excused(host, *it);
            state
                .genesis()
                .ledger_ids()
                .filter(others)
                .map(|it| (it, replicas_of(state, transport, it)))
                .collect()
        });
        let replicas = later.0.clone().into_iter().chain(registered).collect();
        Self { ledger, transport, replicas, began: Mutex::default(), answers: Mutex::default() }
    }

    /// Returns whether the ledger has caught up to a join since this poll chose its witnesses.
    pub fn lacks_a_registered_ledger(&self) -> bool {
        let is_lacking = |it: LedgerId| it != self.ledger.id() && !self.replicas.contains_key(&it);
        self.ledger.with_host(|host| {
            host.register().ledger_ids().any(|it| is_lacking(it) && !is_excused(host, it))
        })
    }

    /// Asks each replica again and again, since either side may still be catching up.
    pub async fn run(&self) -> Infallible {
        *self.began.lock() = Some(self.ledger.runtime().now());
        let seats =
            self.replicas.iter().flat_map(|(other, all)| (0..all.len()).map(|it| (*other, it)));
        if let Some(transport) = self.transport {
            join_all(seats.map(|seat| self.keep_asking(transport, seat))).await;
        }
        std::future::pending().await
    }

    async fn keep_asking(&self, transport: &dyn Witnesses, seat: (LedgerId, usize)) {
        let (runtime, replica) = (self.ledger.runtime(), &self.replicas[&seat.0][seat.1]);
        loop {
            let request = self.request();
            let reply = tokio::select! {
                biased;
                reply = transport.witness(replica, request) => reply,
                () = runtime.sleep(VALIDATOR_TIMEOUT) => None,
            };
            let mut pause = VALIDATOR_RETRY;
            if let Some(pb::WitnessReply { newest, is_complete }) = reply {
                let ledger = self.ledger.clone();
                let read = move |it| verify(&ledger, LossProof::from_bytes(it).ok()?);
                let proof = match newest {
                    Some(bytes) => Some(runtime.run_blocking(move || read(bytes)).await),
                    None => None,
                };
                // A proof that cannot be verified must not pass for the lack of one.
                let is_complete = is_complete && !matches!(proof, Some(None));
                self.answers
                    .lock()
                    .insert(seat, Answer { request, proof: proof.flatten(), is_complete });
                pause = if is_complete { VALIDATOR_TIMEOUT } else { pause };
            }
            runtime.sleep(pause.max(WITNESS_SPACING * self.replicas.len() as u32)).await;
        }
    }

    fn request(&self) -> pb::WitnessRequest {
        let (era, epoch) = self.ledger.with_recent_relay_state(|it| (it.era().0, it.epoch().0));
        pb::WitnessRequest { source: self.ledger.id().0.into(), era, epoch }
    }

    /// The answers so far. One about an epoch that this ledger has since left is no answer.
    pub fn testimony(&self) -> Testimony {
        let (request, answers) = (self.request(), self.answers.lock());
        let is_silent = |other: &LedgerId| {
            let (size, own) =
                (self.replicas[other].len(), answers.range((*other, 0)..(*other, usize::MAX)));
            let complete = own.filter(|(_, it)| it.is_complete && it.request == request);
            size == 0 || complete.count() < quorum(size)
        };
        let now = self.ledger.runtime().now();
        Testimony {
            proofs: answers.values().filter_map(|it| it.proof.clone()).collect(),
            silent: self.replicas.keys().copied().filter(is_silent).collect(),
            is_overdue: self.began.lock().is_some_and(|then| now >= then + WITNESS_WAIT),
        }
    }
}

/// Verifies that `proof` is about this ledger, and is signed by its replicas or its committee.
pub(crate) fn verify(ledger: &impl LiveState, proof: LossProof) -> Option<Finality> {
    let committee = ledger.with_recent_relay_state(|state| state.committee().clone());
    verify_for((ledger.genesis(), revision_in_state(ledger)), ledger.id(), &committee, proof)
}

/// The number of this ledger's revision in its state. The keys of that or any later one may have signed a
/// block that it has lost, and no new key can sign that block again (protocol.md, rule 5.11).
pub(crate) fn revision_in_state(ledger: &impl LiveState) -> u32 {
    ledger.with_recent_relay_state(|state| state.genesis().ring.number(ledger.id()))
}

fn verify_for(
    (genesis, oldest_revision): (&Genesis, u32),
    ledger: LedgerId,
    committee: &Committee,
    proof: LossProof,
) -> Option<Finality> {
    let named = proof.checkpoint();
    ((named.network, named.source) == (genesis.network, ledger)).then_some(())?;
    match proof {
        // A witness has the header from an adoption, which holds only one row.
        LossProof::Header(signed) => {
            signed.verify_since(genesis, oldest_revision).ok().map(Finality::Header)
        }
        LossProof::Certificate(certificate) => {
            certificate.verify(committee).ok().map(Finality::Certificate)
        }
        LossProof::Statement(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::{Testnet, adoption, submit};
    use tidewater_protocol::{Lane, MemoryTree, Rules, Submission};

    use super::*;

    #[test]
    fn a_witness_that_adopted_a_later_era_under_rules_2_proves_a_loss() {
        let (net, lane) = (
            Testnet::under(Rules::TWO, 4, 2),
            Lane { source: LedgerId(0), destination: LedgerId(1) },
        );
        let (genesis, mut source) = (&net.genesis, net.source(lane.source));
        let recovered = source.recover(&genesis.committee);
        let order = adoption(
            lane.destination,
            &recovered,
            source.resumption(lane.destination, 0, &MemoryTree::new()),
        );
        let mut client = LightClient::new(genesis, lane);
        submit(&mut client, genesis, 0, Submission::Adoption(order).to_bytes()).unwrap();

        let shown = newest_proof(&client, Era(0), Epoch(0)).unwrap();
        let proved = verify_for((genesis, 0), lane.source, &genesis.committee, shown);
        assert_eq!(proved.map(|it| it.id().era), Some(Era(1)));
    }
}
