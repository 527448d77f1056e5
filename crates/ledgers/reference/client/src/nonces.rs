//! Nonce selection. It avoids gaps, because each gap takes space in the ledger's state.

use futures::future::try_join_all;
use tidewater_connector::{LedgerError, replicas::Stub};
use tidewater_ledger_rpc::{LedgerStub, pb};
use tidewater_protocol::LedgerId;

use crate::{Client, Error, Wallet};

/// After this many lost races in a row, a wallet assumes that the other signer sends continuously.
const RACES_BEFORE_SKIPPING: u32 = 3;
/// How many pages of accounts are asked for at once, so that a distant ledger is read in few round trips.
const PAGES_IN_FLIGHT: usize = 8;

impl Client {
    /// Advances a wallet's nonce after a [`rival`](Self::rival) has used it `losses` times in a
    /// row.
    ///
    /// A signer that sends more than once a block always has the account's next nonce in flight.
    /// After repeated losses the wallet therefore skips ahead, and leaves a gap that the other
    /// signer soon fills.
    pub async fn skip_taken_nonces(&self, wallet: &mut Wallet, losses: u32) -> Result<(), Error> {
        let fresh = self.wallet(wallet.ledger, wallet.account, wallet.key.clone()).await?;
        let passed = fresh.nonce.saturating_sub(wallet.nonce);
        let lead = passed.saturating_mul(losses.saturating_sub(RACES_BEFORE_SKIPPING - 1).into());
        wallet.nonce = wallet.nonce.max(fresh.nonce).saturating_add(lead);
        Ok(())
    }

    /// Returns the next nonce of each of a ledger's first `count` accounts, as f + 1 replicas have
    /// reached it. No transaction of those accounts may be in flight.
    pub async fn next_nonces(&self, ledger: LedgerId, count: usize) -> Result<Vec<u64>, Error> {
        let mut nonces = Vec::new();
        while nonces.len() < count {
            // The first page gives the page length, so the following pages can be read
            // concurrently.
            let page = self.nonce_page(ledger, nonces.len()).await?;
            let length = page.len();
            nonces.extend(page);
            let firsts = (nonces.len()..count).step_by(length).take(PAGES_IN_FLIGHT);
            for page in try_join_all(firsts.map(|first| self.nonce_page(ledger, first))).await? {
                let is_regular = page.len() == length;
                nonces.extend(page);
                if !is_regular {
                    break;
                }
            }
        }
        nonces.truncate(count);
        Ok(nonces)
    }

    /// Returns the next nonces of one or more accounts, starting with `first`.
    async fn nonce_page(&self, ledger: LedgerId, first: usize) -> Result<Vec<u64>, Error> {
        let replicas = self.reference(ledger)?;
        let request = pb::BalancesRequest { first: first as u64 };
        let request_fn = |stub: Stub| async move {
            Ok(stub.ledger().balances(request).await?.into_inner().next_nonces)
        };
        let is_enough = |pages: &[Vec<u64>]| replicas.quorums.is_quorum(pages.len());
        let pages = replicas.gather(request_fn, is_enough).await?;
        let nonces = Vec::from_iter((0..).map_while(|index| {
            replicas.quorums.reached(pages.iter().filter_map(|page| page.get(index).copied()))
        }));
        if nonces.is_empty() {
            return Err(LedgerError::Unavailable("too few replicas list them".into()).into());
        }
        Ok(nonces)
    }
}
