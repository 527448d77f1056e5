//! Reads an EVM ledger's own logs and balances from its chain, with no word from its sealers.
//!
//! They are reduced to the same [`Tables`] as a database's, and so are held to the sealers' headers, to
//! the other ledgers and to the load's record by the same checks.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use tidewater_deploy::NetworkDir;
use tidewater_evm::abi::Gateway::{self, GatewayEvents as Event};
use tidewater_evm::abi::Token;
use tidewater_evm::{Address, B256, Bytes, Node, SolEventInterface, Tokens, U256};
use tidewater_ledger_state::{Body, Content, MessageError, MessageFailure};
use tidewater_protocol::{
    AssetId, Decode, Delivery, Encode, Height, LedgerId, Reader, Rules, Sequence,
};

use super::ledger_contents::address_key;
use super::{Kind, MessageSummary, ReceivedRow, SendRow, Tables};
use crate::chain::parse_key;
use crate::record::Fingerprint;

/// The `cause` of a `Sent` event for a transaction's own send.
const BY_TRANSACTION: u8 = 0;
const REQUESTS_IN_FLIGHT: usize = 4;

#[derive(Deserialize)]
struct WholeBlock {
    transactions: Vec<Calldata>,
}

#[derive(Deserialize)]
struct Calldata {
    hash: B256,
    input: Bytes,
}

/// Reads the chain of `ledger` up to its newest final block.
pub(super) async fn read(dir: &NetworkDir, ledger: LedgerId) -> Result<Tables> {
    let node = Node::connect(dir.chain_file(ledger)?).await?;
    let (contracts, last) = (node.file().deployed()?, node.final_block().await?.number);
    let mut logs = Logs::default();
    for (height, number) in (1..).map(Height).zip(contracts.first_block..=last) {
        let receipts = node.receipts(&node.block(number).await?, contracts.gateway).await?;
        let whole: WholeBlock =
            node.request("eth_getBlockByNumber", json!([format!("{number:#x}"), true])).await?;
        let keys: HashMap<_, _> =
            whole.transactions.iter().map(|it| (it.hash, parse_key(&it.input))).collect();
        for receipt in receipts {
            let key = keys.get(&receipt.transaction_hash).copied().flatten();
            for log in &receipt.logs {
                logs.add(height, key, Event::decode_log(log)?.data)?;
            }
        }
    }
    let mut tables = logs.finish();
    read_balances(
        &node,
        &dir.genesis_accounts(ledger)?,
        dir.network().register().asset_count(),
        &mut tables,
    )
    .await?;
    Ok(tables)
}

#[derive(Default)]
struct Logs {
    tables: Tables,
    /// By peer and number, what applications were told they had received, and no delivery explains yet.
    announced: BTreeMap<(u16, u64), Fingerprint>,
    /// By peer and number, why senders were told that their messages were refused.
    refusals: BTreeMap<(u16, u64), MessageError>,
}

impl Logs {
    fn add(
        &mut self,
        height: Height,
        key: Option<(Fingerprint, usize)>,
        event: Event,
    ) -> Result<()> {
        match event {
            Event::Sent(sent) if sent.cause == BY_TRANSACTION => self.tables.sends.push(SendRow {
                key,
                id: sent.number.cast_signed(),
                destination: LedgerId(sent.destination),
                message: MessageSummary::of(&sent.body),
                sequence: Some(Sequence(sent.sequence)),
                outcome: None,
            }),
            Event::TransferReceived(it) => {
                let (asset, amount) = (AssetId(it.asset), it.amount.saturating_to());
                let content = Content::Transfer { asset, amount, reference: &it.memo };
                self.announce((it.source, it.sequence), &it.from, it.to, content);
            }
            Event::NoticeReceived(it) => {
                self.announce(
                    (it.source, it.sequence),
                    &it.from,
                    it.to,
                    Content::Notice { text: &it.text },
                );
            }
            Event::RefusalReceived(it) => {
                let reason = MessageError::from_bytes(vec![it.reason].into())?;
                self.refusals.insert((it.destination, it.sequence), reason);
            }
            Event::Delivered(delivered) => self.add_delivery(height, delivered)?,
            _ => {}
        }
        Ok(())
    }

    fn announce(&mut self, place: (u16, u64), from: &[u8], to: Address, content: Content) {
        if self.announced.insert(place, as_announced(from, to.as_slice(), content)).is_some() {
            self.tables.discrepancies.push(format!("announced message {place:?} twice"));
        }
    }

    fn add_delivery(&mut self, height: Height, event: Gateway::Delivered) -> Result<()> {
        let delivery: Delivery = Reader::new(event.delivery.0).bare(Rules::TWO)?;
        let failures = Vec::<MessageFailure>::from_bytes(event.failures.0)?;
        let applied =
            delivery.batch.messages.iter().filter(|it| (event.start..event.end).contains(&it.0.0));
        for (sequence, bytes) in applied {
            let refusal = failures.iter().find(|it| it.sequence == sequence).map(|it| it.reason);
            let (place, message) = ((event.source, sequence.0), MessageSummary::of(bytes));
            let (body, announced) = (Body::parse(bytes), self.announced.remove(&place));
            let due = match body.filter(|_| refusal.is_none()) {
                Some(Body {
                    from,
                    to,
                    content: content @ (Content::Transfer { .. } | Content::Notice { .. }),
                    ..
                }) => Some(as_announced(from, to, content)),
                // A reply is a notice only for a recipient without code.
                Some(Body { content: Content::Reply { .. }, .. }) => announced,
                _ => None,
            };
            if announced != due {
                self.tables
                    .discrepancies
                    .push(format!("did not announce message {place:?} as it was delivered"));
            }
            if !message.is_answer || message.kind == Kind::Refund {
                let source = LedgerId(event.source);
                self.tables.received.push(ReceivedRow {
                    height,
                    source,
                    sequence,
                    message,
                    refusal,
                });
            }
        }
        self.tables.checkpoints.push(delivery.certificate.checkpoint);
        Ok(())
    }

    fn finish(self) -> Tables {
        let mut tables = Tables { shows_only_refusals: true, ..self.tables };
        for row in &mut tables.sends {
            let refusal = row.sequence.and_then(|it| self.refusals.get(&(row.destination.0, it.0)));
            row.outcome = refusal.copied().map(Err);
        }
        tables.sends.sort_unstable_by_key(|row| row.key);
        let unexplained = self
            .announced
            .into_keys()
            .map(|it| format!("announced message {it:?} without a delivery"));
        tables.discrepancies.extend(unexplained);
        tables
    }
}

/// The fingerprint of all that an application's event says of a message.
fn as_announced(from: &[u8], to: &[u8], content: Content) -> Fingerprint {
    Fingerprint::of(&Body { from, to, expires_ms: None, content }.to_bytes())
}

/// Reads the balances of the genesis accounts, which must hold each token's whole supply.
async fn read_balances(
    node: &Node,
    holders: &[Address],
    assets: usize,
    tables: &mut Tables,
) -> Result<()> {
    let tokens = Tokens::read(node, assets).await?;
    let balances = stream::iter(holders.to_vec()).map(|holder| tokens.balances(holder, None));
    tables.balances = balances.buffered(REQUESTS_IN_FLIGHT).try_concat().await?;
    tables.numbers = holders.iter().map(|it| address_key(it.as_slice())).zip(0..).collect();
    for (asset, token) in Vec::from_iter(tokens.addresses()).into_iter().enumerate() {
        let supply =
            node.view(token.context("an asset has no token")?, Token::totalSupplyCall {}).await?;
        let held: u128 = tables.balances.iter().skip(asset).step_by(assets).sum();
        if supply != U256::from(held) {
            tables.discrepancies.push(format!(
                "has issued {supply} of asset {asset}, and its accounts hold {held}"
            ));
        }
    }
    Ok(())
}
