//! The faucet: routes that spend a local network's genesis accounts, for trying it out.
//!
//! Any program on this machine may use them, but no web page from another origin: browsers block
//! cross-origin JSON posts, and DNS rebinding is detected by the `Host` header. A request that a
//! proxy has forwarded is always refused, because its sender chose the `Host`.

use std::time::Duration;

use axum::{
    Extension, Json,
    http::{HeaderMap, header::HOST},
};
use serde::{Deserialize, Serialize};
use tidewater_deploy::Faucet;
use tidewater_evm::verify_checksum;
use tidewater_ledger_client::{Error, SourceCheck, TransactionId, Wallet};
use tidewater_ledger_state::{AccountId, Action, AssetId, Payload, SendRequest, Transaction};
use tidewater_protocol::{
    AccountAddress, Era, Lane, LedgerId, LedgerKind, MessageId, Sequence, TextError, VerifyingKey,
};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout_at},
};
use utoipa::ToSchema;

use super::{
    Gateway, Shared,
    bulkheads::{Bulkhead, Caller},
    extractors::{Body, find_account, find_lane},
    host_check,
    middleware::Deadline,
    problem::{HttpResult, Problem, ProblemKind},
};
use crate::TransactionReceipt;

/// What a new account gets, in minor units of the first asset.
const INITIAL_BALANCE: u128 = 1_000_000;

/// How many transactions the faucet has in flight on one ledger, each for another account.
const SIGNERS: usize = 16;
/// How long before the request's deadline the faucet gives up, so that it can say what it has signed.
const DEADLINE_MARGIN: Duration = Duration::from_secs(1);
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
    /// Signs for a genesis account and sends. If time runs out, the problem holds what was signed.
    async fn spend(
        &self,
        headers: &HeaderMap,
        Deadline(deadline): Deadline,
        payer: (LedgerId, u64),
        action: Action,
    ) -> HttpResult<TransactionReceipt> {
        let mut signed = None;
        let spending = self.sign_and_send(headers, Deadline(deadline), payer, action, &mut signed);
        let answer = timeout_at(deadline - DEADLINE_MARGIN, spending).await;
        let late =
            |_| Err(ProblemKind::Unavailable.because("the network has not answered in time"));
        answer.unwrap_or_else(late).map_err(|problem| match &signed {
            _ if !problem.is(ProblemKind::Unavailable) => problem,
            Some(transaction) => undecided(transaction),
            None => problem.after("the faucet has signed nothing that can take effect".into()),
        })
    }

    /// Keeps in `signed` the transaction that can still take effect, if there is one.
    async fn sign_and_send(
        &self,
        headers: &HeaderMap,
        deadline: Deadline,
        (ledger, account): (LedgerId, u64),
        action: Action,
        signed: &mut Option<Transaction>,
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
        let _permit = self.bulkheads.take(Bulkhead::Faucet(ledger), Caller::LOCAL, 1)?;
        let _nonce_lock =
            faucet_state.nonce_locks[ledger.index()][account as usize % SIGNERS].lock().await;
        let (client, key) = (&self.observer.client, faucet_state.faucet.key(ledger, account));
        let (network, account) = (network.id(), AccountId(account));
        let nonce = client.unseen_nonce(ledger, account).await?;
        let mut wallet = Wallet { network, ledger, account, key, nonce };
        let mut losses = 0;
        loop {
            let transaction = wallet.sign(action.clone())?;
            *signed = Some(transaction.clone());
            match self.send(Caller::LOCAL, deadline, transaction.clone()).await {
                Err(problem) if problem.is(ProblemKind::NonceUsed) => {
                    let rival = client.rival(&transaction).await;
                    rival.map_err(|_| undecided(&transaction))?.ok_or(problem)?;
                    *signed = None;
                    losses += 1;
                    client.skip_taken_nonces(&mut wallet, losses).await?;
                }
                answer => return answer,
            }
        }
    }
}

/// Each request to the faucet signs anew, so the way to learn an outcome is to post the signed bytes.
fn undecided(transaction: &Transaction) -> Problem {
    ProblemKind::Unavailable.because(format!(
        "cannot tell whether transaction {} is final. Repeating this request would sign another. \
         To learn how this one ends, post it to /v1/transactions: {}",
        TransactionId::of(transaction),
        hex::encode(transaction.bytes())
    ))
}

fn is_forwarded(headers: &HeaderMap) -> bool {
    let mut names = headers.keys().map(|name| name.as_str());
    names.any(|name| name.starts_with("x-forwarded-") || PROXY_HEADERS.contains(&name))
}

fn is_addressed_to_loopback(headers: &HeaderMap) -> bool {
    headers.get(HOST).is_some_and(|host| host_check::is_allowed(host, &[]))
}

fn payment(lane: Lane, to: AccountAddress, payload: Payload) -> Action {
    Action::Send(vec![SendRequest { destination: lane.destination, to, expires_ms: None, payload }])
}

/// A ledger, an asset or an account, by its name or its number.
#[derive(Deserialize, ToSchema)]
#[serde(untagged)]
enum NameOrNumber {
    Name(String),
    Number(u64),
}

impl NameOrNumber {
    fn text(self) -> String {
        match self {
            Self::Name(name) => name,
            Self::Number(number) => number.to_string(),
        }
    }
}

/// A transfer from a genesis account.
#[derive(Deserialize, ToSchema)]
#[schema(example = json!({
    "source": "london", "from": "0", "destination": "frankfurt", "to": "DE89370400440532013000",
    "asset": "EUR", "amount": "12.50", "reference": "INV-7"
}))]
#[serde(deny_unknown_fields)]
pub struct Transfer {
    source: NameOrNumber,
    from: NameOrNumber,
    destination: NameOrNumber,
    to: NameOrNumber,
    /// The default is the network's first asset.
    asset: Option<NameOrNumber>,
    /// A decimal string, with no more decimals than the asset has.
    #[schema(pattern = "^[0-9]+(\\.[0-9]+)?$")]
    amount: String,
    /// The payment reference.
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
    Extension(deadline): Extension<Deadline>,
    headers: HeaderMap,
    Body(Transfer { source, from, destination, to, asset, amount, reference }): Body<Transfer>,
) -> HttpResult<Json<TransactionReceipt>> {
    let (network, source) = (&gateway.observer.network, source.text());
    let lane = find_lane(network, &source, &destination.text())?;
    let (_, from) = find_account(network, &source, &from.text())?;
    let asset = asset.map_or("0".into(), NameOrNumber::text);
    let (asset, amount) = network.register().parse_payment(&asset, &amount)?;
    let to = to.text();
    if network.ledger(lane.destination).is_some_and(|it| it.kind == LedgerKind::Evm) {
        verify_checksum(&to).map_err(|why| ProblemKind::Invalid.because(why))?;
    }
    let to = to.parse().map_err(TextError::Address)?;
    let action =
        payment(lane, to, Payload::Transfer { asset, amount, reference: reference.into() });
    gateway.spend(&headers, deadline, (lane.source, from.0), action).await.map(Json)
}

/// A request to open an account.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenAccount {
    ledger: NameOrNumber,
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

/// Opens an account on a local network, and waits until it holds a million minor units of the
/// first asset, which is 10,000.00 EUR by default.
#[utoipa::path(
    post,
    path = "/v1/faucet/accounts",
    request_body = OpenAccount,
    responses((status = OK, body = Opened))
)]
pub async fn open_account(
    Extension(gateway): Shared,
    Extension(deadline): Extension<Deadline>,
    headers: HeaderMap,
    Body(OpenAccount { ledger, key }): Body<OpenAccount>,
) -> HttpResult<Json<Opened>> {
    // Every transfer crosses a lane, so the gift comes from another ledger.
    let network = &gateway.observer.network;
    let ledger = network.register().parse_ledger(&ledger.text())?.0;
    let can_pay = |id: &LedgerId| {
        id.0 != ledger && !network.has_joined(*id) && network.register().is_reference(*id)
    };
    let unfunded =
        || ProblemKind::NotFound.because("no other reference ledger can fund the account");
    let source = network.ledgers().find(can_pay).ok_or_else(unfunded)?;
    let lane = Lane { source, destination: LedgerId(ledger) };
    let failed = |it: &TransactionReceipt| {
        ProblemKind::Invalid.because(it.reason.as_deref().unwrap_or_default())
    };
    let opened =
        gateway.spend(&headers, deadline, (lane.destination, 0), Action::Open { key }).await?;
    let account = opened.created.ok_or_else(|| failed(&opened))?;
    let gift = Payload::Transfer {
        asset: AssetId(0),
        amount: INITIAL_BALANCE,
        reference: Default::default(),
    };
    let funding = payment(lane, AccountId(account).address(), gift);
    let paid = gateway.spend(&headers, deadline, (lane.source, 0), funding).await;
    let paid = paid.map_err(|it| it.after(format!("account {account} is open")))?;
    let unpaid = || failed(&paid).after(format!("account {account} is open"));
    let sequence = Sequence(paid.spans.first().ok_or_else(unpaid)?.start);
    let id = MessageId { lane, sequence };
    let applied = async {
        let _permit =
            gateway.bulkheads.take(Bulkhead::Waiting(lane.destination), Caller::LOCAL, 1)?;
        let (name, arrived) = (id.in_era(Era(paid.era)), Instant::now());
        let receipt = || gateway.receipt(name, SourceCheck::IfItAnswers, arrived);
        HttpResult::Ok(
            gateway.once_applied(Caller::LOCAL, id, Bulkhead::Wakeups, None, receipt).await?,
        )
    };
    let receipt = timeout_at(deadline.0 - DEADLINE_MARGIN, applied).await.ok().and_then(Result::ok);
    let receipt = receipt.ok_or_else(|| {
        ProblemKind::Unavailable.because(format!(
            "account {account} is open, but cannot tell whether its funds have arrived: ask about message {id}"
        ))
    })?;
    if let Some(refusal) = receipt.refusal(sequence) {
        let why =
            format!("account {account} is open, but its funds were refused: {}", refusal.reason);
        return Err(ProblemKind::Unavailable.because(why));
    }
    Ok(Json(Opened { ledger, account }))
}
