//! Deploys a ledger's contracts, and gives them the values with which its host begins.
//!
//! Whatever can be checked is checked before the first transaction. The gateway does nothing until
//! the last one, and holds no value, so an interrupted deployment is simply made again.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use alloy::primitives::{Address, Bytes, U256};
use alloy::sol_types::{SolCall, SolConstructor};
use serde_json::json;
use tidewater_host::budget::first_budget;
use tidewater_net::Network;
use tidewater_protocol::{AssetId, LedgerId, LedgerKind};
use tokio::time::{Instant, sleep};

use crate::abi::{Actions, Council, Escrow, Gateway, LightClient, Proxy, Token};
use crate::account::Account;
use crate::calls;
use crate::chain_file::{ChainFile, Contracts};
use crate::error::{Error, Result};
use crate::key::AccountKey;
use crate::node::{Node, Receipt};
use crate::transaction::Transaction;

/// How far one node may be behind another, and how often it is asked meanwhile.
const MAX_NODE_LAG: Duration = Duration::from_secs(30);
const ESTIMATE_INTERVAL: Duration = Duration::from_millis(500);
/// The precompile that adds two points of G1.
const G1_ADD: Address = Address::with_last_byte(0x0b);
const G1_BYTES: usize = 128;
/// More gas than the contracts and a few tokens take to deploy.
const DEPLOYMENT_GAS: u64 = 30_000_000;
/// The most keys that the light client can store for one committee.
const MAX_MEMBERS: usize = 190;
const LANES_PER_TRANSACTION: usize = 24;
const HOLDERS_PER_TRANSACTION: usize = 250;

/// Who controls a ledger's contracts, and what they begin with.
pub struct DeployOptions {
    /// The governors' account, whose vote every action needs.
    pub owner: Address,
    /// Each sealer's account.
    pub sealers: Vec<Address>,
    /// How long the owner's replacement of the sealers' accounts is pending.
    pub sealer_delay_s: u64,
    /// The existing ERC-20s of assets whose home this ledger is. Every other asset gets a new one.
    pub tokens: BTreeMap<AssetId, Address>,
    /// The ledger's genesis accounts, which get their opening balances in each new token.
    pub holders: Vec<Address>,
}

/// Deploys the contracts of `ledger` from the account of `key`, which has no power afterwards. A
/// ledger that is not of genesis begins with no lane, and its sealers and owner open them later.
pub async fn deploy(
    node: &Node,
    key: AccountKey,
    network: &Network,
    ledger: LedgerId,
    options: &DeployOptions,
) -> Result<Contracts> {
    check_ledger(node.file(), network, ledger, options)?;
    node.check_chain().await?;
    check_precompiles(node).await?;
    node.final_block().await?;
    node.check_gas(key.address(), DEPLOYMENT_GAS).await?;
    let deployer =
        Deployer { node, account: Account::start(node.clone(), key), last_block: 0.into() };
    let listings = deployer.listings(network, ledger, options).await?;
    let (gateway, escrow) = deployer.create_contracts(network, ledger, options).await?;

    // Listing an existing token takes its backing from the deployer, so that waits for the last transaction.
    let (mut batches, mut last) = (Vec::new(), Vec::new());
    for listing in listings {
        let (asset, token) = (listing.asset, listing.token);
        if let Some(value) = backing(&listing) {
            deployer
                .execute(Some(token), Token::approveCall::new((escrow, value)).abi_encode())
                .await?;
        }
        let list = Actions::listAssetCall::new((listing,)).abi_encode().into();
        if !token.is_zero() {
            last.push(list);
            continue;
        }
        batches.push(vec![list]);
        let amount = network.file().parameters.opening_balance.into();
        for holders in
            options.holders.chunks(HOLDERS_PER_TRANSACTION).filter(|_| !network.has_joined(ledger))
        {
            let mint = Actions::mintOpeningCall::new((asset, holders.into(), amount));
            batches.push(vec![mint.abi_encode().into()]);
        }
    }
    batches.extend(open_lanes(network, ledger).chunks(LANES_PER_TRANSACTION).map(Vec::from));
    let set_up = |calls, is_last| Gateway::setUpCall::new((calls, is_last)).abi_encode();
    for calls in batches {
        deployer.execute(Some(gateway), set_up(calls, false)).await?;
    }
    tracing::info!(%gateway, "starting the gateway. Its first block is that of its event `Started`");
    let started = deployer.execute(Some(gateway), set_up(last, true)).await?;
    Ok(Contracts { gateway, first_block: started.block_number })
}

fn check_ledger(
    file: &ChainFile,
    network: &Network,
    ledger: LedgerId,
    options: &DeployOptions,
) -> Result<()> {
    let (name, members) =
        (network.register().ledger_name(ledger), network.genesis().committee.len());
    let sealers = std::collections::BTreeSet::from_iter(&options.sealers).len();
    let problem = match network.ledger(ledger) {
        Some(entry) if entry.kind != LedgerKind::Evm => {
            format!("ledger {name} is not an EVM chain")
        }
        _ if sealers != options.sealers.len() => "each sealer needs an account of its own".into(),
        Some(entry) if entry.replicas.len() != sealers => {
            format!(
                "ledger {name} needs {} sealers' accounts, and not {sealers}",
                entry.replicas.len()
            )
        }
        _ if options.sealers.contains(&options.owner) => {
            "the owner must not be a sealer's account".into()
        }
        Some(entry) if entry.max_payload as usize > file.max_payload() => format!(
            "ledger {name} has a `max_payload` of {} bytes, and one transaction of its chain can deliver only {}",
            entry.max_payload,
            file.max_payload()
        ),
        _ if members > MAX_MEMBERS => {
            format!("the contracts take at most {MAX_MEMBERS} validators, and there are {members}")
        }
        _ => return Ok(()),
    };
    Err(Error::Invalid(problem))
}

/// Adds two points at infinity. An address without a precompile returns nothing.
async fn check_precompiles(node: &Node) -> Result<()> {
    let call = json!({ "to": G1_ADD, "data": Bytes::from([0; 2 * G1_BYTES]) });
    let sum: Bytes = node.request("eth_call", json!([call, "latest"])).await?;
    if sum.len() == G1_BYTES { Ok(()) } else { Err(Error::NoBlsPrecompiles) }
}

/// The base units of an existing token that must back the other ledgers' opening balances.
fn backing(listing: &Actions::Listing) -> Option<U256> {
    let value = U256::from(listing.openingLocked) * U256::from(listing.unit);
    (!listing.token.is_zero() && !value.is_zero()).then_some(value)
}

/// The calls that open the lanes among the ledgers of genesis.
fn open_lanes(network: &Network, ledger: LedgerId) -> Vec<Bytes> {
    let (founding, limits) =
        (network.register().genesis_entries(), network.file().parameters.limits);
    let committee = network.genesis().committee.digest().0.into();
    let budget = |destination| {
        let first = first_budget(limits.budget(), destination);
        Actions::Budget { bytesPerS: first.bytes_per_s, fuelPerS: first.fuel_per_s }
    };
    let peers = (0..).zip(&founding.ledgers).filter(|(peer, _)| *peer != ledger.0);
    let calls = peers.filter(|_| ledger.index() < founding.ledgers.len()).map(|(peer, info)| {
        let terms = Actions::LaneTerms {
            epoch: Actions::EpochState { era: 0, epoch: 0, minNumber: 0, committee },
            maxClockSkewMs: info.max_clock_skew_ms,
            maxPayload: info.max_payload,
            maxFuel: info.limits().max_fuel,
            inboundBudget: budget(LedgerKind::Evm),
            outboundBudget: budget(info.kind),
            firstCap: alloy::primitives::Uint::from(limits.cap),
            firstAssets: founding.assets.len() as u32,
            isPaused: false,
        };
        Actions::openLaneCall { peer, terms }.abi_encode().into()
    });
    calls.collect()
}

struct Deployer<'a> {
    node: &'a Node,
    account: Account,
    /// The block of its last transaction.
    last_block: AtomicU64,
}

impl Deployer<'_> {
    async fn listings(
        &self,
        network: &Network,
        ledger: LedgerId,
        options: &DeployOptions,
    ) -> Result<Vec<Actions::Listing>> {
        let (register, opening) = (network.register(), network.file().parameters.opening_balance);
        let elsewhere = u128::from(opening) * u128::from(network.accounts_elsewhere(ledger));
        let mut listings = Vec::new();
        // A host knows a later asset only once it has handed over, so an action lists those.
        for (asset, info) in register.asset_ids().zip(&register.genesis_entries().assets) {
            let is_home = info.home == Some(ledger);
            let is_locked = is_home && !network.has_joined(ledger);
            let mut listing = Actions::Listing {
                asset: asset.0,
                token: Address::ZERO,
                unit: 1,
                isHome: is_home,
                openingLocked: if is_locked { elsewhere } else { 0 },
                name: info.name.clone(),
                symbol: info.name.clone(),
                decimals: info.decimals,
            };
            if let Some(&token) = options.tokens.get(&asset) {
                self.use_token(&mut listing, token).await?;
            }
            listings.push(listing);
        }
        Ok(listings)
    }

    /// Makes an existing token that of `listing`, if it can stand for the asset.
    async fn use_token(&self, listing: &mut Actions::Listing, token: Address) -> Result<()> {
        let (name, deployer) = (listing.symbol.clone(), self.account.address());
        let unfit = |why: String| Error::Invalid(format!("{token} cannot stand for {name}: {why}"));
        if !listing.isHome {
            let why = "only the asset's home can lock an existing token, and the topology's [[assets]] does not name this ledger as its `home`";
            return Err(unfit(why.into()));
        }
        let decimals = self.node.view(token, Token::decimalsCall {}).await?;
        let unit =
            decimals.checked_sub(listing.decimals).and_then(|it| 10u128.checked_pow(it.into()));
        let differs =
            || unfit(format!("it has {decimals} decimals, and the asset {}", listing.decimals));
        (listing.token, listing.unit) = (token, unit.ok_or_else(differs)?);
        let held = self.node.view(token, Token::balanceOfCall { account: deployer }).await?;
        match backing(listing) {
            Some(needed) if held < needed => Err(unfit(format!(
                "the other ledgers' opening balances need {needed} base units in the escrow, and the deployer holds {held}"
            ))),
            _ => Ok(()),
        }
    }

    /// Returns the gateway's proxy and the escrow.
    async fn create_contracts(
        &self,
        network: &Network,
        ledger: LedgerId,
        options: &DeployOptions,
    ) -> Result<(Address, Address)> {
        let (genesis, deployer) = (network.genesis(), self.account.address());
        let first = self.node.next_nonce(deployer).await?;
        let [light_client, code, escrow, council, gateway] =
            [0, 1, 2, 3, 4].map(|index| deployer.create(first + index));
        let parts = (ledger.0, genesis.min_committee, light_client, escrow, council, deployer);
        let initialize = Gateway::initializeCall::new(parts).abi_encode().into();
        let members = (gateway, options.owner, options.sealers.clone(), options.sealer_delay_s);
        let network_id = (genesis.network.0.0.into(),);
        for (bytecode, arguments) in [
            (&LightClient::BYTECODE, LightClient::constructorCall::new(network_id).abi_encode()),
            (&Gateway::BYTECODE, Vec::new()),
            (&Escrow::BYTECODE, Escrow::constructorCall::new((gateway,)).abi_encode()),
            (&Council::BYTECODE, Council::constructorCall::new(members).abi_encode()),
            (&Proxy::BYTECODE, Proxy::constructorCall::new((code, initialize)).abi_encode()),
        ] {
            self.execute(None, [&bytecode[..], &arguments].concat()).await?;
        }
        self.send(calls::install(light_client, &genesis.committee)?).await?;
        Ok((gateway, escrow))
    }

    async fn execute(&self, to: Option<Address>, input: Vec<u8>) -> Result<Receipt> {
        let (from, deadline) = (self.account.address(), Instant::now() + MAX_NODE_LAG);
        // Behind a balancer, an estimate may come from a node that lacks the last transaction. So each
        // is checked on a block that has it.
        loop {
            let newest = self.node.latest_block().await?;
            let at = Some(newest.number.max(self.last_block.load(Relaxed)));
            let estimated = self.node.estimated(from, to, input.clone()).await;
            let gas = estimated.as_ref().map_or(self.node.most_gas(&newest), |it| it.gas);
            let transaction = Transaction { to, input: input.clone().into(), gas };
            let error = match (estimated, self.node.simulate_at(at, from, &transaction).await) {
                (Ok(_), Ok(_)) => return self.send(transaction).await,
                (Err(_), Err(error @ Error::Reverted(_))) => return Err(error),
                (Err(error), _) | (_, Err(error)) => error,
            };
            if Instant::now() >= deadline {
                return Err(error);
            }
            sleep(ESTIMATE_INTERVAL).await;
        }
    }

    async fn send(&self, transaction: Transaction) -> Result<Receipt> {
        let receipt = self.account.execute(transaction).await?;
        self.last_block.store(receipt.block_number, Relaxed);
        Ok(receipt)
    }
}
