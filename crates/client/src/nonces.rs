//! Chooses nonces that leave no gaps, since each gap stays in the ledger's state.

use tidewater_proof::{LedgerId, quorum};
use tidewater_wire::{Unanswered, pb};

use crate::{Client, Error, Wallet, replicas::Stub};

/// After losing this many races in a row, a signer takes the other to be a busy one.
const FAIR_RACES: u32 = 3;

impl Client {
    /// Moves a wallet on after a [`rival`](Self::rival) has taken its nonce, `losses` times in a row.
    ///
    /// A signer that sends more than once a block always has the account's next nonce in flight.
    /// Against such a one, this goes ahead of it, and leaves a gap that the other soon fills.
    pub async fn skip_taken_nonces(&self, wallet: &mut Wallet, losses: u32) -> Result<(), Error> {
        let fresh = self.wallet(wallet.ledger, wallet.account, wallet.key.clone()).await?;
        let passed = fresh.nonce.saturating_sub(wallet.nonce);
        let lead = passed.saturating_mul(losses.saturating_sub(FAIR_RACES - 1).into());
        wallet.nonce = wallet.nonce.max(fresh.nonce).saturating_add(lead);
        Ok(())
    }

    /// The next nonce of each of a ledger's first `count` accounts, for one who signs for them all.
    /// Each is one that f + 1 replicas have reached. Assumes that the accounts are at rest.
    pub async fn next_nonces(&self, ledger: LedgerId, count: usize) -> Result<Vec<u64>, Error> {
        let (replicas, mut nonces) = (self.ledger(ledger)?, Vec::new());
        while nonces.len() < count {
            let request = pb::BalancesRequest { first: nonces.len() as u64 };
            let question = |mut stub: Stub| async move {
                Ok(stub.balances(request).await?.into_inner().next_nonces)
            };
            let is_enough = |pages: &[Vec<u64>]| pages.len() >= quorum(replicas.len());
            let (pages, before) = (replicas.gather(question, is_enough).await?, nonces.len());
            nonces.extend((0..).map_while(|index| {
                let mut said = Vec::from_iter(pages.iter().filter_map(|page| page.get(index)));
                said.sort_unstable();
                said.into_iter().rev().nth(replicas.witnesses() - 1).copied()
            }));
            if nonces.len() == before {
                return Err(Unanswered::Unavailable("too few replicas list them".into()).into());
            }
        }
        nonces.truncate(count);
        Ok(nonces)
    }
}
