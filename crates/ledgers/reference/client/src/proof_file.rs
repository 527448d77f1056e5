//! Proof files: a proof with the admission and the key proofs that an offline verifier needs
//! (protocol.md, section 11).
//!
//! A proof is read in several requests, each verified under the key ring of its moment, but a file has one
//! ring. So a proof is read again if a revision became known meanwhile.

use tidewater_aggregator::anchored_genesis;
use tidewater_connector::LedgerError;
use tidewater_ledger_state::{OutcomeProof, Receipt};
use tidewater_net::Network;
use tidewater_protocol::{Genesis, LedgerId, WithAdmission};

use crate::{Client, Error};

/// A proof that rests on ledgers' signatures, of which [`Client::proof_file`] makes a file.
pub trait LedgerProof {
    /// The ledgers that it names.
    fn named_ledgers(&self) -> Vec<LedgerId>;

    /// Whether it verifies under the keys in `genesis`.
    fn is_valid(&self, genesis: &Genesis) -> bool;
}

impl LedgerProof for OutcomeProof {
    fn named_ledgers(&self) -> Vec<LedgerId> {
        self.ledgers().into()
    }

    fn is_valid(&self, genesis: &Genesis) -> bool {
        self.verify(genesis).is_ok()
    }
}

impl LedgerProof for Receipt {
    fn named_ledgers(&self) -> Vec<LedgerId> {
        vec![self.signed_header.header.ledger]
    }

    fn is_valid(&self, genesis: &Genesis) -> bool {
        self.verify(genesis).is_ok()
    }
}

impl Client {
    /// Returns a file for `tidewater verify`, with the verified proof that `read` gets from this client, as
    /// in `client.proof_file(|| client.prove(id))`. It calls `read` again after each revision that it meets.
    pub async fn proof_file<T: LedgerProof, F>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<WithAdmission<T>, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        loop {
            let before = self.network.latest_genesis();
            let proof = read().await;
            let network = self.network.latest();
            if network.genesis().ring == before.ring {
                return file_of(proof?, &network);
            }
        }
    }
}

fn file_of<T: LedgerProof>(proof: T, network: &Network) -> Result<WithAdmission<T>, Error> {
    let (ledgers, roots) = (proof.named_ledgers(), anchored_genesis(network));
    let file = network.proof_file(proof, &roots, &ledgers);
    // A process can know a ledger's keys, from a trust anchor or a file, without the changes that prove them.
    let needs_proof = |it: &&LedgerId| network.has_joined(**it) || roots.ring.number(**it) > 0;
    let Some(&newest) = ledgers.iter().filter(needs_proof).max() else { return Ok(file) };
    let offline = file.genesis_for(&roots.with_first_keys(), &ledgers);
    if offline.is_ok_and(|it| it.ledger(newest).is_ok() && file.proof.is_valid(&it)) {
        return Ok(file);
    }
    let name = network.register().ledger_name(newest);
    let why = format!(
        "cannot read the decisions that admitted ledger {name}, or that revised the keys in its proof"
    );
    Err(LedgerError::Unavailable(why).into())
}
