//! Queries on the current ledger state. The responses carry their height, but no proof.

use std::sync::Arc;

use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::AccountId;
use tidewater_protocol::{Encode, Height};
use tidewater_server::rpc::Connection;

use super::context::{RpcResult, RpcState};

/// The accounts in one page of balances or names. Pages are short, because reading one blocks execution.
const ACCOUNTS_PER_PAGE: usize = 4096;
/// A page also ends once it has this many balances, which take 1 MiB, so that it fits a reply.
const BALANCES_PER_PAGE: usize = 1 << 16;

impl RpcState {
    pub(super) async fn account(
        self: &Arc<Self>,
        connection: &Connection,
        request: pb::AccountRequest,
    ) -> RpcResult<pb::AccountReply> {
        let id = AccountId(request.account);
        let asked = self.read_sealed_state(connection, move |state| {
            state.account(id).ok_or_else(|| state.debts(id))
        });
        let (Height(height), account) = asked.await?;
        Ok(match account {
            Ok(account) => pb::AccountReply {
                height,
                exists: true,
                key: account.key.map(|key| key.to_bytes()).unwrap_or_default(),
                balances: pb::pack_balances(account.balances),
                debts: pb::pack_balances(account.debts),
                next_nonce: account.next_nonce,
            },
            Err(debts) => {
                pb::AccountReply { height, debts: pb::pack_balances(debts), ..Default::default() }
            }
        })
    }

    pub(super) async fn balances(
        self: &Arc<Self>,
        connection: &Connection,
        request: pb::BalancesRequest,
    ) -> RpcResult<pb::BalancesReply> {
        let asked = self.read_sealed_state(connection, move |state| {
            let numbers = (request.first..=u64::MAX).take(ACCOUNTS_PER_PAGE);
            let accounts = numbers.map_while(|number| state.account(AccountId(number)));
            let (mut balances, mut next_nonces) = (Vec::new(), Vec::new());
            for account in accounts {
                balances.extend(account.balances);
                next_nonces.push(account.next_nonce);
                if balances.len() >= BALANCES_PER_PAGE {
                    break;
                }
            }
            (pb::pack_balances(balances), next_nonces)
        });
        let (height, (balances, next_nonces)) = asked.await?;
        Ok(pb::BalancesReply { height: height.0, balances, next_nonces })
    }

    pub(super) async fn names(
        self: &Arc<Self>,
        connection: &Connection,
        request: pb::NamesRequest,
    ) -> RpcResult<pb::NamesReply> {
        let asked = self.read_sealed_state(connection, move |state| {
            let rest = state.config().names.iter().skip(request.first as usize);
            Vec::from_iter(rest.take(ACCOUNTS_PER_PAGE).map(|(name, account)| (name, account.0)))
        });
        let (Height(height), names) = asked.await?;
        Ok(pb::NamesReply { height, names: Some(names).to_bytes(), unposted: Default::default() })
    }

    pub(super) async fn contract(
        self: &Arc<Self>,
        connection: &Connection,
        request: pb::ContractRequest,
    ) -> RpcResult<pb::ContractReply> {
        let asked = self.read_sealed_state(connection, move |state| {
            state
                .contract(AccountId(request.contract))
                .map(|contract| contract.get(&request.key).cloned())
        });
        let (height, value) = asked.await?;
        Ok(pb::ContractReply { height: height.0, exists: value.is_some(), value: value.flatten() })
    }
}
