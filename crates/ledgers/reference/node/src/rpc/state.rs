//! Questions about the books as they stand. The answers carry no proof, only their height.

use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use tidewater_connector::HANDOVERS_PER_PAGE;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::AccountId;
use tidewater_protocol::{Encode, Epoch, Era, LedgerId};

use super::{Answer, Connection, RpcState, inbound};

/// A reply ends with the piece of evidence that takes it past this size.
const EVIDENCE_BYTES: usize = 1 << 20;
/// Execution waits while a page of balances is read, so a page is short.
const ACCOUNTS_A_PAGE: usize = 4096;

impl RpcState {
    pub(super) fn status(&self) -> Answer<pb::StatusReply> {
        let tip = self.tip()?;
        Ok(pb::StatusReply {
            finality: tip.finality.proof().to_bytes(),
            scheduled_recovery: tip.scheduled_recovery.map(|it| it.to_bytes()),
            inbound: inbound::lanes(&tip.inbound),
            ready: self.replica.is_ready(),
            clock_us: SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64),
        })
    }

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

    pub(super) async fn trusted_certificates(
        self: &Arc<Self>,
        visitor: &Connection,
        request: pb::TrustedCertificatesRequest,
    ) -> Answer<pb::TrustedCertificatesReply> {
        let source = self.other_ledger(request.source)?;
        let asked = self.settled(visitor, move |books| {
            let pb::Span { start, end } = request.page.unwrap_or_default();
            let page = start as usize
                ..(end as usize).min((start as usize).saturating_add(HANDOVERS_PER_PAGE));
            let client = &books.light_clients()[source.index()];
            client.trusted_certificates(page).map(Encode::to_bytes).collect()
        });
        Ok(pb::TrustedCertificatesReply { certificates: asked.await?.1 })
    }

    pub(super) async fn chain_link(
        self: &Arc<Self>,
        visitor: &Connection,
        request: pb::ChainLinkRequest,
    ) -> Answer<pb::ChainLinkReply> {
        let asked = self.settled(visitor, move |books| {
            let source = LedgerId(request.source.try_into().ok()?);
            books.relay_state().chain_link(source, Era(request.era), Epoch(request.epoch))
        });
        let (height, link) = asked.await?;
        Ok(pb::ChainLinkReply { height: height.0, link: link.map(|it| it.to_bytes()) })
    }

    pub(super) async fn evidence(
        self: &Arc<Self>,
        visitor: &Connection,
        request: pb::EvidenceRequest,
    ) -> Answer<pb::EvidenceReply> {
        let asked = self.settled(visitor, move |books| {
            let pieces = books
                .relay_state()
                .evidence()
                .iter()
                .skip(request.skip as usize)
                .map(Encode::to_bytes);
            let mut size = 0;
            let has_room = |piece: &Bytes| {
                size += piece.len();
                size - piece.len() < EVIDENCE_BYTES
            };
            pieces.take_while(has_room).collect()
        });
        Ok(pb::EvidenceReply { evidence: asked.await?.1 })
    }
}
