//! Questions about the books as they stand. The answers carry no proof, only their height.

use std::sync::Arc;

use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::AccountId;
use tidewater_protocol::Encode;

use super::{Answer, Connection, RpcState};

/// Execution waits while a page of balances is read, so a page is short.
const ACCOUNTS_A_PAGE: usize = 4096;

impl RpcState {
    pub(super) async fn account(
        self: &Arc<Self>,
        visitor: &Connection,
        request: pb::AccountRequest,
    ) -> Answer<pb::AccountReply> {
        let asked = self.settled(visitor, move |books| books.account(AccountId(request.account)));
        let (height, account) = asked.await?;
        let absent = pb::AccountReply { height: height.0, ..Default::default() };
        Ok(account.map_or(absent, |account| pb::AccountReply {
            height: height.0,
            exists: true,
            key: account.key.map(|key| key.to_bytes()).unwrap_or_default(),
            balances: account.balances,
            next_nonce: account.next_nonce,
        }))
    }

    pub(super) async fn balances(
        self: &Arc<Self>,
        visitor: &Connection,
        request: pb::BalancesRequest,
    ) -> Answer<pb::BalancesReply> {
        let asked = self.settled(visitor, move |books| {
            let numbers = (request.first..=u64::MAX).take(ACCOUNTS_A_PAGE);
            let accounts = numbers.map_while(|number| books.account(AccountId(number)));
            let (mut balances, mut next_nonces) = (Vec::new(), Vec::new());
            for account in accounts {
                balances.extend(account.balances);
                next_nonces.push(account.next_nonce);
            }
            (balances, next_nonces)
        });
        let (height, (balances, next_nonces)) = asked.await?;
        Ok(pb::BalancesReply { height: height.0, balances, next_nonces })
    }

    pub(super) async fn contract(
        self: &Arc<Self>,
        visitor: &Connection,
        request: pb::ContractRequest,
    ) -> Answer<pb::ContractReply> {
        let asked = self.settled(visitor, move |books| {
            books
                .contract(AccountId(request.contract))
                .map(|contract| contract.get(&request.key).cloned())
        });
        let (height, value) = asked.await?;
        Ok(pb::ContractReply { height: height.0, exists: value.is_some(), value: value.flatten() })
    }
}
