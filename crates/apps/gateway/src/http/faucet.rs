//! The faucet: routes that spend a local network's genesis accounts, for trying it out.
//!
//! Any program on this machine may use them, but no web page from another origin: browsers block
//! cross-origin JSON posts, and DNS rebinding is detected by the `Host` header. A request that a
//! proxy has forwarded is always refused, because its sender chose the `Host`.

use std::net::IpAddr;

use axum::{
    Extension, Json,
    http::{HeaderMap, header::HOST, uri::Authority},
};
use serde::{Deserialize, Serialize};
use tidewater_deploy::Faucet;
use tidewater_ledger_client::{Error, Wallet};
use tidewater_ledger_state::{AccountId, Action, AssetId, Payload, SendRequest};
use tidewater_protocol::{Lane, LedgerId, MessageId, Sequence, VerifyingKey};
use tokio::sync::Mutex;
use utoipa::ToSchema;

use super::{
    Gateway, Shared,
    bulkheads::Bulkhead,
    extractors::{Body, LanePath},
    problem::{HttpResult, ProblemKind},
};
use crate::TransactionReceipt;

/// What a new account gets, of asset 0.
const INITIAL_BALANCE: u64 = 1_000_000;

/// How many transactions the faucet has in flight on one ledger, each for another account.
const SIGNERS: usize = 16;
/// Headers that show that a proxy forwarded the request, besides those that begin with
/// `x-forwarded-`.
const PROXY_HEADERS: [&str; 5] =
    ["forwarded", "via", "x-real-ip", "cf-connecting-ip", "true-client-ip"];

pub struct FaucetState {
    faucet: Faucet,
    /// Locks, indexed by ledger, that serialize each account's requests so that each gets the next
    /// nonce.
    nonce_locks: Vec<[Mutex<()>; SIGNERS]>,
}

impl FaucetState {
    pub fn new(faucet: Faucet, ledgers: usize) -> Self {
        Self { faucet, nonce_locks: (0..ledgers).map(|_| Default::default()).collect() }
    }
}

impl Gateway {
    async fn spend(
        &self,
        headers: &HeaderMap,
        (ledger, account): (LedgerId, u64),
        action: Action,
    ) -> HttpResult<TransactionReceipt> {
        let faucet_state = self
            .faucet_state
            .as_ref()
            .filter(|_| is_addressed_to_loopback(headers) && !is_forwarded(headers));
        let faucet_state = faucet_state.ok_or_else(|| {
            ProblemKind::Forbidden
                .because("only a local network has a faucet, and not through a proxy")
        })?;
        let network = &self.observer.network;
        let funded = network.ledger(ledger).ok_or(Error::UnknownLedger(ledger))?.accounts;
        if account >= funded {
            return Err(
                ProblemKind::NotFound.because(format!("the faucet's accounts are below {funded}"))
            );
        }
        let _permit = self.bulkheads.take(Bulkhead::Faucet(ledger), 1)?;
        let _nonce_lock =
            faucet_state.nonce_locks[ledger.index()][account as usize % SIGNERS].lock().await;
        let (client, key) = (&self.observer.client, faucet_state.faucet.key(ledger, account));
        let (network, account) = (network.id(), AccountId(account));
        let nonce = client.unseen_nonce(ledger, account).await?;
        let mut wallet = Wallet { network, ledger, account, key, nonce };
        let mut losses = 0;
        loop {
            let transaction = wallet.sign(action.clone())?;
            match self.send(transaction.clone()).await {
                Err(problem) if problem.is(ProblemKind::NonceUsed) => {
                    client.rival(&transaction).await?.ok_or(problem)?;
                    losses += 1;
                    client.skip_taken_nonces(&mut wallet, losses).await?;
                }
                answer => return answer,
            }
        }
    }
}

fn is_forwarded(headers: &HeaderMap) -> bool {
    let mut names = headers.keys().map(|name| name.as_str());
    names.any(|name| name.starts_with("x-forwarded-") || PROXY_HEADERS.contains(&name))
}

fn is_addressed_to_loopback(headers: &HeaderMap) -> bool {
    let authority = headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    authority.is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
    })
}

fn payment(lane: Lane, to: u64, asset: u16, amount: u64, reference: String) -> Action {
    let payload = Payload::Transfer {
        asset: AssetId(asset.into()),
        amount: amount.into(),
        reference: reference.into(),
    };
    let (destination, to) = (lane.destination, AccountId(to));
    Action::Send(vec![SendRequest { destination, to: to.into(), expires_ms: None, payload }])
}

/// A transfer from a genesis account.
#[derive(Deserialize, ToSchema)]
pub struct Transfer {
    #[schema(maximum = 65535)]
    source: u16,
    from: u64,
    #[schema(maximum = 65535)]
    destination: u16,
    to: u64,
    #[serde(default)]
    #[schema(maximum = 65535)]
    asset: u16,
    amount: u64,
    /// The transfer's reference.
    #[serde(default)]
    reference: String,
}

/// Signs a transfer for a genesis account of a local network, and sends it. Each call pays anew.
#[utoipa::path(
    post,
    path = "/v1/faucet/transfers",
    request_body = Transfer,
    responses((status = OK, body = TransactionReceipt))
)]
pub async fn transfer(
    Extension(gateway): Shared,
    headers: HeaderMap,
    Body(Transfer { source, from, destination, to, asset, amount, reference }): Body<Transfer>,
) -> HttpResult<Json<TransactionReceipt>> {
    let lane = LanePath { source, destination }.on(&gateway.observer.network)?;
    let action = payment(lane, to, asset, amount, reference);
    gateway.spend(&headers, (lane.source, from), action).await.map(Json)
}

/// A request to open an account.
#[derive(Deserialize, ToSchema)]
pub struct OpenAccount {
    #[schema(maximum = 65535)]
    ledger: u16,
    /// An Ed25519 public key.
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
    key: VerifyingKey,
}

/// A new account.
#[derive(Serialize, ToSchema)]
pub struct Opened {
    ledger: u16,
    account: u64,
}

/// Opens an account on a local network, and waits until it holds 1,000,000 of asset 0.
#[utoipa::path(
    post,
    path = "/v1/faucet/accounts",
    request_body = OpenAccount,
    responses((status = OK, body = Opened))
)]
pub async fn open_account(
    Extension(gateway): Shared,
    headers: HeaderMap,
    Body(OpenAccount { ledger, key }): Body<OpenAccount>,
) -> HttpResult<Json<Opened>> {
    // Every transfer crosses a lane, so the gift comes from another ledger.
    let path = LanePath { source: u16::from(ledger == 0), destination: ledger };
    let lane = path.on(&gateway.observer.network)?;
    let failed = |it: &TransactionReceipt| {
        ProblemKind::Invalid.because(it.reason.as_deref().unwrap_or_default())
    };
    let opened = gateway.spend(&headers, (lane.destination, 0), Action::Open { key }).await?;
    let account = opened.created.ok_or_else(|| failed(&opened))?;
    let funding = payment(lane, account, 0, INITIAL_BALANCE, String::new());
    let paid = gateway.spend(&headers, (lane.source, 0), funding).await?;
    let sequence = Sequence(paid.spans.first().ok_or_else(|| failed(&paid))?.start);
    let id = MessageId { lane, sequence };
    let _permit = gateway.bulkheads.take(Bulkhead::Waiting(lane.destination), 1)?;
    let receipt =
        gateway.once_applied(id, Bulkhead::Wakeups, None, || gateway.receipt(id, false)).await?;
    if let Some(refusal) = receipt.refusal(sequence) {
        let why =
            format!("account {account} is open, but its funds were refused: {}", refusal.reason);
        return Err(ProblemKind::Unavailable.because(why));
    }
    Ok(Json(Opened { ledger, account }))
}
