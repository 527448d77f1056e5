//! A client of one node's JSON-RPC. The node is trusted to tell the truth, but not to tell all of it.
//!
//! Logs are read from the receipts of a block's transactions, each of which must be there. So no limit
//! that a node puts on `eth_getLogs`, or on the length of a reply, can hide one.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use alloy::primitives::{Address, B256, Bloom, BloomInput, Bytes, Log, U64, U128, U256};
use alloy::sol_types::SolCall;
use futures::{StreamExt, TryStreamExt, stream};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::chain_file::{ChainFile, Finality};
use crate::error::{Error, Result};
use crate::transaction::{Fees, Signed, Transaction};
use crate::transport::Transport;

/// How many single receipts are requested at once.
const RECEIPTS_IN_FLIGHT: usize = 16;

/// A block's header, and the hashes of its transactions.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Block {
    /// Its number.
    #[serde(deserialize_with = "quantity")]
    pub number: u64,
    /// Its hash.
    pub hash: B256,
    /// Its parent's hash.
    pub parent_hash: B256,
    /// Its Unix time, in seconds.
    #[serde(deserialize_with = "quantity")]
    pub timestamp: u64,
    /// The most gas that it could have held.
    #[serde(deserialize_with = "quantity")]
    pub gas_limit: u64,
    base_fee_per_gas: Option<U128>,
    logs_bloom: Bloom,
    transactions: Vec<B256>,
}

impl Block {
    /// The fees for the next block, if the node suggests `price`.
    fn fees(&self, price: u128) -> Fees {
        let base: u128 = self.base_fee_per_gas.unwrap_or_default().to();
        let tip = price.saturating_sub(base);
        Fees { max: base.saturating_mul(2).saturating_add(tip), tip }
    }
}

/// What a mined transaction did.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Receipt {
    /// The transaction's hash.
    pub transaction_hash: B256,
    /// Its block's number.
    #[serde(deserialize_with = "quantity")]
    pub block_number: u64,
    /// Its logs, in order.
    pub logs: Vec<Log>,
    block_hash: B256,
    #[serde(deserialize_with = "quantity")]
    status: u64,
}

impl Receipt {
    /// Whether the transaction took effect.
    pub fn is_success(&self) -> bool {
        self.status == 1
    }
}

fn quantity<'a, D: Deserializer<'a>>(from: D) -> std::result::Result<u64, D::Error> {
    U64::deserialize(from).map(|number| number.to())
}

/// One node of a chain. Cloning is cheap, and connections are opened on first use.
#[derive(Clone)]
pub struct Node {
    transport: Arc<Transport>,
    file: Arc<ChainFile>,
    /// The newest block's number, which one task polls for all who wait.
    head: Arc<OnceLock<watch::Receiver<u64>>>,
}

impl Node {
    /// A client of the node that `file` names. Nothing is checked yet.
    pub fn new(file: ChainFile) -> Result<Self> {
        let transport = Transport::new(&file.rpc)?.into();
        Ok(Self { transport, file: file.into(), head: Arc::default() })
    }

    /// Like [`Self::new`], and checks that the node is on the file's chain.
    pub async fn connect(file: ChainFile) -> Result<Self> {
        let node = Self::new(file)?;
        node.check_chain().await.map(|()| node)
    }

    /// The chain's settings.
    pub fn file(&self) -> &ChainFile {
        &self.file
    }

    /// Fails unless the node is on the file's chain.
    pub async fn check_chain(&self) -> Result<()> {
        let found = self.request::<U64>("eth_chainId", json!([])).await?.to();
        let (node, expected) = (self.transport.origin(), self.file.chain_id);
        if found == expected { Ok(()) } else { Err(Error::WrongChain { node, found, expected }) }
    }

    /// Makes any request.
    pub async fn request<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: Value,
    ) -> Result<T> {
        let reply = self.transport.request(method, params).await?;
        serde_json::from_str(reply.get()).map_err(|error| {
            Error::Invalid(format!("cannot read the node's reply to {method}: {error}"))
        })
    }

    /// Waits for a block above `number`, however long the node is away, and returns the newest
    /// block's number.
    pub async fn block_after(&self, number: u64) -> u64 {
        let poll = || {
            let (newest, head) = watch::channel(0);
            let node = Self { head: Arc::default(), ..self.clone() };
            tokio::spawn(async move {
                while !newest.is_closed() {
                    if let Ok(found) = node.request::<U64>("eth_blockNumber", json!([])).await {
                        let found: u64 = found.to();
                        newest.send_if_modified(|it| std::mem::replace(it, found) != found);
                    }
                    tokio::time::sleep(node.file.poll_interval()).await;
                }
            });
            head
        };
        let mut head = self.head.get_or_init(poll).clone();
        let newest = head.wait_for(|newest| *newest > number).await.map(|it| *it);
        match newest {
            Ok(newest) => newest,
            // The runtime is shutting down.
            Err(_) => std::future::pending().await,
        }
    }

    /// The newest block.
    pub async fn latest_block(&self) -> Result<Block> {
        self.block_named(json!("latest"), || "a latest block".into()).await
    }

    /// The newest final block.
    pub async fn final_block(&self) -> Result<Block> {
        let missing =
            "a finalized block. If its consensus has no forks, set `finality = \"latest\"`";
        match self.file.finality {
            Finality::Latest => self.latest_block().await,
            Finality::Finalized => {
                match self.block_named(json!("finalized"), || missing.into()).await {
                    Err(Error::Refused { message, .. }) => {
                        Err(Error::Missing(format!("{missing} ({message})")))
                    }
                    block => block,
                }
            }
        }
    }

    /// Waits until block `number` is final, and returns the newest final block.
    pub async fn await_final(&self, number: u64) -> Result<Block> {
        let mut head = number.saturating_sub(1);
        loop {
            head = self.block_after(head).await;
            let block = self.final_block().await?;
            if block.number >= number {
                return Ok(block);
            }
        }
    }

    /// The block with this number.
    pub async fn block(&self, number: u64) -> Result<Block> {
        self.block_named(json!(U64::from(number)), || format!("block {number}")).await
    }

    async fn block_named(&self, name: Value, missing: impl FnOnce() -> String) -> Result<Block> {
        let block: Option<_> = self.request("eth_getBlockByNumber", json!([name, false])).await?;
        block.ok_or_else(|| Error::Missing(missing()))
    }

    /// The receipts of those transactions of `block` in which `contract` logged something, in order,
    /// with only its logs. It trusts the block's bloom filter.
    pub async fn receipts(&self, block: &Block, contract: Address) -> Result<Vec<Receipt>> {
        if !block.logs_bloom.contains_input(BloomInput::Raw(contract.as_slice())) {
            return Ok(Vec::new());
        }
        self.receipts_ignoring_bloom(block, contract).await
    }

    /// Like [`Self::receipts`], for a node whose bloom filters may be wrong.
    pub async fn receipts_ignoring_bloom(
        &self,
        block: &Block,
        contract: Address,
    ) -> Result<Vec<Receipt>> {
        if block.transactions.is_empty() {
            return Ok(Vec::new());
        }
        // A node may lack this method, or cut its reply short. The rest is then read one by one.
        let listed = self.request("eth_getBlockReceipts", json!([U64::from(block.number)])).await;
        let listed: Vec<Receipt> = listed.unwrap_or_default();
        let mut listed: HashMap<_, _> =
            listed.into_iter().map(|it| (it.transaction_hash, it)).collect();
        let known = Vec::from_iter(block.transactions.iter().map(|it| (*it, listed.remove(it))));
        let receipts = stream::iter(known).map(|(hash, known)| async move {
            let receipt = if known.is_some() { known } else { self.receipt(hash).await? };
            let receipt = receipt.filter(|it| it.block_hash == block.hash);
            receipt.ok_or_else(|| {
                Error::Missing(format!("the receipt of {hash} in block {}", block.number))
            })
        });
        let mut receipts: Vec<Receipt> =
            receipts.buffered(RECEIPTS_IN_FLIGHT).try_collect().await?;
        receipts.retain_mut(|receipt| {
            receipt.logs.retain(|log| log.address == contract);
            !receipt.logs.is_empty()
        });
        Ok(receipts)
    }

    /// A transaction's receipt, if it is mined.
    pub async fn receipt(&self, hash: B256) -> Result<Option<Receipt>> {
        self.request("eth_getTransactionReceipt", json!([hash])).await
    }

    /// Calls a contract's view on the newest block.
    pub async fn view<C: SolCall>(&self, contract: Address, call: C) -> Result<C::Return> {
        self.view_at(None, contract, call).await
    }

    /// Calls a contract's view on block `number`, or else on the newest.
    pub async fn view_at<C: SolCall>(
        &self,
        number: Option<u64>,
        contract: Address,
        call: C,
    ) -> Result<C::Return> {
        let block = number.map_or(json!("latest"), |it| json!(U64::from(it)));
        let params = json!([{ "to": contract, "data": Bytes::from(call.abi_encode()) }, block]);
        C::abi_decode_returns(&self.request::<Bytes>("eth_call", params).await?).map_err(|_| {
            Error::Missing(format!("a contract at {contract} that answers {}", C::SIGNATURE))
        })
    }

    /// Runs a transaction on the newest block without sending it, and returns its output.
    pub async fn simulate(&self, from: Address, transaction: &Transaction) -> Result<Bytes> {
        self.simulate_at(None, from, transaction).await
    }

    /// Runs a transaction on block `number`, or else on the newest.
    pub async fn simulate_at(
        &self,
        number: Option<u64>,
        from: Address,
        Transaction { to, input, gas }: &Transaction,
    ) -> Result<Bytes> {
        let call = json!({ "from": from, "to": to, "data": input, "gas": U64::from(*gas) });
        let block = number.map_or(json!("latest"), |it| json!(U64::from(it)));
        self.request("eth_call", json!([call, block])).await
    }

    /// A transaction with a quarter more gas than the node estimates for it, if the chain allows that.
    pub async fn estimated(
        &self,
        from: Address,
        to: Option<Address>,
        input: Vec<u8>,
    ) -> Result<Transaction> {
        let (input, block) = (Bytes::from(input), self.latest_block().await?);
        let call = json!([{ "from": from, "to": to, "data": input }]);
        let gas: u64 = self.request::<U64>("eth_estimateGas", call).await?.to();
        let ample = gas.saturating_add(gas / 4).min(self.most_gas(&block));
        Ok(Transaction { to, input, gas: ample.max(gas) })
    }

    /// The most gas for a transaction soon after `block`. Each block may lower the limit by a 1,024th.
    pub fn most_gas(&self, block: &Block) -> u64 {
        (block.gas_limit - block.gas_limit / 64).min(self.file.max_transaction_gas)
    }

    /// How many of an account's transactions are mined.
    pub async fn mined_nonces(&self, account: Address) -> Result<u64> {
        self.transaction_count(account, json!("latest")).await
    }

    /// The nonce after those of an account's mined and waiting transactions.
    pub async fn next_nonce(&self, account: Address) -> Result<u64> {
        self.transaction_count(account, json!("pending")).await
    }

    /// The hash and the input of the mined transaction that used an account's `nonce`. It fails if
    /// the node has pruned the state of the blocks since.
    pub async fn user_of_nonce(
        &self,
        account: Address,
        nonce: u64,
    ) -> Result<Option<(B256, Bytes)>> {
        #[derive(Deserialize)]
        struct Mined {
            hash: B256,
            from: Address,
            nonce: U64,
            input: Bytes,
        }
        #[derive(Deserialize)]
        struct FullBlock {
            transactions: Vec<Mined>,
        }
        let is_used_at = async |block: u64| {
            self.transaction_count(account, json!(U64::from(block))).await.map(|it| it > nonce)
        };
        let (mut unused, mut used, mut step) = (0, self.latest_block().await?.number, 1);
        if !is_used_at(used).await? {
            return Ok(None);
        }
        // An exponential search back from the newest block, since a node keeps only recent state.
        while unused + 1 < used {
            let probe = used.saturating_sub(step).max(used.midpoint(unused));
            *(if is_used_at(probe).await? { &mut used } else { &mut unused }) = probe;
            step = step.saturating_mul(2);
        }
        let block: FullBlock =
            self.request("eth_getBlockByNumber", json!([U64::from(used), true])).await?;
        let mut mined = block.transactions.into_iter();
        Ok(mined
            .find(|it| (it.from, it.nonce) == (account, U64::from(nonce)))
            .map(|it| (it.hash, it.input)))
    }

    async fn transaction_count(&self, account: Address, block: Value) -> Result<u64> {
        Ok(self.request::<U64>("eth_getTransactionCount", json!([account, block])).await?.to())
    }

    /// Fees that suffice even if the base fee doubles. They are 0 on a chain whose gas is free.
    pub async fn fees(&self) -> Result<Fees> {
        let (price, block) = futures::try_join!(self.gas_price(), self.latest_block())?;
        Ok(block.fees(price))
    }

    /// The same for a caller that has just read the newest block.
    pub(crate) async fn fees_after(&self, block: &Block) -> Result<Fees> {
        Ok(block.fees(self.gas_price().await?))
    }

    async fn gas_price(&self) -> Result<u128> {
        Ok(self.request::<U128>("eth_gasPrice", json!([])).await?.to())
    }

    async fn balance(&self, account: Address) -> Result<U256> {
        self.request("eth_getBalance", json!([account, "latest"])).await
    }

    /// Fails unless `account` can pay for so much `gas` now.
    pub async fn check_gas(&self, account: Address, gas: u64) -> Result<()> {
        let balance = self.balance(account).await?;
        let cost = U256::from(self.fees().await?.max) * U256::from(gas);
        if balance >= cost { Ok(()) } else { Err(Error::NoGas(account)) }
    }

    /// Hands a transaction of `from` to the node. Even after an error, the node may have it.
    pub async fn broadcast(&self, from: Address, signed: &Signed) -> Result<()> {
        let sent = self.request::<B256>("eth_sendRawTransaction", json!([signed.bytes])).await;
        let Err(Error::Refused { method, message }) = sent else { return sent.map(drop) };
        // JSON-RPC has no codes for the causes, and each node has its own words, so the node is asked.
        let known =
            self.request::<Option<IgnoredAny>>("eth_getTransactionByHash", json!([signed.hash]));
        match futures::join!(known, self.balance(from)) {
            (Ok(Some(_)), _) => Ok(()),
            (Err(silence @ Error::Unreachable { .. }), _) => Err(silence),
            (_, Ok(balance)) if balance < signed.cost => Err(Error::NoGas(from)),
            _ => {
                Err(Error::Refused { method, message: format!("{message} (from account {from})") })
            }
        }
    }
}
