//! `tidewater send`: sends one message to an account on another ledger.
//!
//! The command returns once the message is final on its source. With `--wait`, it returns once a
//! receipt proves the outcome of exactly that message, and fails if the message was refused or
//! displaced. Its exit code is 3 if the message may have taken effect, or still may.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;
use tidewater_gateway::{MessageReceipt, Stage};
use tidewater_ledger_client::Client;
use tidewater_ledger_state::{Action, MAX_DATA, Payload, SendRequest};
use tidewater_protocol::{Bytes, Height, LedgerId, LedgerKind, Message};

use crate::connection::{retry, seconds, with_client};
use crate::evm_ledger::EvmAccount;
use crate::message_outcome::MessageOutcome;
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::sender::{Sender, Sent, is_transient};
use crate::undecided::Undecided;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    kind: Kind,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

#[derive(clap::Subcommand)]
enum Kind {
    /// Transfer an asset
    Transfer {
        /// The amount, like 12.50, with no more decimals than the asset has
        #[arg(long, allow_negative_numbers = true, display_order = 2)]
        amount: String,
        /// The asset's name or number [default: the network's first asset]
        #[arg(long, default_value = "0", hide_default_value = true, display_order = 3)]
        asset: String,
        /// A payment reference for the recipient, such as an invoice number
        #[arg(long, default_value = "", hide_default_value = true, display_order = 4)]
        reference: String,
        #[command(flatten)]
        send: SendArgs,
    },
    /// Send a notice, which its recipient reads with `tidewater notices`
    Notice {
        #[command(flatten)]
        data: Data,
        #[command(flatten)]
        send: SendArgs,
    },
    /// Call a contract
    #[command(after_help = CALL_HELP)]
    Call {
        #[command(flatten)]
        data: Data,
        /// The call's fuel limit. All of it counts against the lane's budget
        #[arg(long, default_value_t = 100_000, display_order = 5)]
        fuel: u32,
        #[command(flatten)]
        send: SendArgs,
    },
}

const CALL_HELP: &str = "Every reference ledger starts with the contract in crates/ledgers/reference/contracts/netting.wat, under the \
first number after its funded accounts. `--hex 0100000000000000fa` declares a debt of 250 to it, and \
`--hex 02` asks for the total, which comes back as a notice.";

#[derive(clap::Args)]
struct SendArgs {
    #[command(flatten)]
    sender: Sender,

    /// The recipient, on another ledger, as LEDGER/ADDRESS
    #[arg(long, value_name = "ACCOUNT", display_order = 1)]
    to: String,

    /// Wait for the receipt from the destination
    #[arg(long, display_order = 10)]
    wait: bool,

    /// Have the message refused and refunded unless it is applied within this time
    #[arg(long, value_name = "SECONDS", value_parser = seconds, display_order = 11)]
    expires_in: Option<Duration>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Data {
    /// The content, as text
    #[arg(long, display_order = 2)]
    text: Option<String>,
    /// The content, as hexadecimal bytes
    #[arg(long, display_order = 3)]
    hex: Option<String>,
    /// The content, read from a file
    #[arg(long, display_order = 4)]
    file: Option<PathBuf>,
}

impl Data {
    fn bytes(self) -> Result<Bytes> {
        check_size(match (self.hex, self.file) {
            (Some(hex), _) => {
                hex::decode(hex.trim_start_matches("0x")).context("--hex is not hexadecimal")?
            }
            (_, Some(file)) => {
                std::fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?
            }
            _ => self.text.unwrap_or_default().into(),
        })
    }
}

fn check_size(data: Vec<u8>) -> Result<Bytes> {
    let size = data.len();
    ensure!(
        size <= MAX_DATA,
        "{size} bytes is too large: a message carries at most {MAX_DATA} bytes"
    );
    Ok(data.into())
}

/// Sends from a local network's faucet if the command names no account.
fn default_sender(dir: &NetworkDir, destination: LedgerId) -> Option<String> {
    dir.faucet().ok()?;
    let network = dir.network();
    let is_funded = |id| {
        network.ledger(id).is_some_and(|it| it.kind != LedgerKind::Connector && it.accounts > 0)
    };
    network.ledgers().find(|id| *id != destination && is_funded(*id)).map(|id| format!("{id}/0"))
}

/// A message that is final on its source.
struct FinalMessage {
    from: Value,
    transaction: String,
    nonce: u64,
    height: Height,
    message: Message,
}

async fn send(
    sender: &Sender,
    dir: &NetworkDir,
    client: &Client,
    order: SendRequest,
) -> Result<FinalMessage> {
    let on_chain = sender.from.as_ref().map(|it| EvmAccount::parse(it, dir)).transpose()?.flatten();
    let source =
        on_chain.map_or_else(|| sender.account(dir).map(|it| it.ledger), |it| Ok(it.ledger))?;
    ensure!(
        order.destination != source,
        "messages go between ledgers: choose a recipient outside ledger {}",
        names::ledger(source)
    );
    if let Some(from) = on_chain {
        let sent = sender.send_on_chain(dir, from, &order).await?;
        // `status` and `proof` know of the message only once the sealers have signed its block.
        _ = retry(sender.timeout, is_transient, async || {
            client.tip_including(sent.message.id).await
        })
        .await;
        let (from, transaction) = (json!(from), sent.transaction.to_string());
        return Ok(FinalMessage {
            from,
            transaction,
            nonce: sent.nonce,
            height: sent.height,
            message: sent.message,
        });
    }
    if sender.nonce.is_none() {
        check_not_gone(client, source, order.destination).await?;
    }
    let from = json!(sender.account(dir)?);
    let Sent { id, nonce, accepted } = sender.send(dir, client, Action::Send(vec![order])).await?;
    let message = accepted.messages.into_iter().next().context("the ledger sent no message")?;
    Ok(FinalMessage { from, transaction: id.to_string(), nonce, height: accepted.height, message })
}

/// Fails if the lanes with `destination` are closed and were never used. The replicas may only tell
/// such a transaction to wait for its deadline. Without a prompt answer, that is left to them.
async fn check_not_gone(client: &Client, source: LedgerId, destination: LedgerId) -> Result<()> {
    let lanes = tokio::time::timeout(Duration::from_secs(1), client.inbound(source)).await;
    let mut lanes = lanes.into_iter().flatten().flatten().filter(|it| it.source == destination);
    ensure!(
        !lanes.any(|it| it.is_closed() && (it.cursor.0, it.acknowledged) == (0, 0)),
        "the lane to ledger {} is closing or closed, and takes nothing more. Nothing was sent",
        names::ledger(destination)
    );
    Ok(())
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    with_client(&args.dir_arg, async |dir, client| {
        let register = dir.network().register();
        let (payload, SendArgs { mut sender, to, wait, expires_in }) = match args.kind {
            Kind::Transfer { amount, asset, reference, send } => {
                let (asset, amount) = register.parse_payment(&asset, &amount)?;
                (
                    Payload::Transfer { asset, amount, reference: check_size(reference.into())? },
                    send,
                )
            }
            Kind::Notice { data, send } => (Payload::Notice { text: data.bytes()? }, send),
            Kind::Call { data, fuel, send } => (Payload::Call { fuel, input: data.bytes()? }, send),
        };
        let now = SystemTime::UNIX_EPOCH.elapsed()?;
        let expires_ms = expires_in
            .map(|span| now.saturating_add(span).as_millis().try_into().unwrap_or(u64::MAX));
        let granted = if let Payload::Call { fuel, .. } = payload { fuel } else { 0 };
        let (destination, to) = match EvmAccount::parse(&to, dir)? {
            Some(account) => (account.ledger, account.in_message()),
            None => register.parse_account(&to)?,
        };
        let order = SendRequest { destination, to, expires_ms, payload };
        sender.from = sender.from.or_else(|| default_sender(dir, destination));

        let began = Instant::now();
        let sent = send(&sender, dir, client, order).await?;
        let (height, bytes) = (sent.height, &sent.message);
        let source = names::ledger(bytes.id.lane.source);
        let id = client.name_of(bytes).await;
        let message = names::message(id);
        let next = |command| args.dir_arg.suggest(&format!("{command} {message}"));
        let mut text =
            format!("Message {message} is final on ledger {source}, at height {height}.\n");

        let mut outcome = None;
        if wait {
            let unproved = |cause: String| {
                let status = next("status");
                Undecided(format!(
                    "message {message} is final, but {cause}. Do not send it again: follow it with `{status}`"
                ))
            };
            let late = |_| unproved(format!("no receipt arrived within {:?}", sender.timeout));
            let receipt = tokio::time::timeout(sender.timeout, client.receipt(bytes)).await;
            let receipt = receipt.map_err(late)?.map_err(|it| unproved(it.explain(register)))?;
            let receipt = MessageReceipt::bound(&receipt);
            let outcome = outcome.insert(MessageOutcome::of(
                bytes.id,
                &receipt.context("the receipt is for something else")?,
            ));
            let took = began.elapsed().as_millis();
            let advice = outcome.fuel_hint(granted).map(|it| it + "\n").unwrap_or_default();
            text += &format!(
                "{outcome}\n{advice}The receipt was verified after {took} ms. For a proof: {}",
                next("proof")
            );
        } else {
            text += &format!("Follow it with: {}", next("status"));
        }
        let stage = outcome.as_ref().map_or(Stage::Final, MessageOutcome::stage);
        let result = json!({
            "message": id,
            "from": sent.from,
            "stage": stage,
            "transaction": sent.transaction,
            "nonce": sent.nonce,
            "height": height,
            "receipt": outcome,
        });
        out.result(&result, text)?;
        Ok(match stage {
            Stage::Refused => ExitCode::FAILURE,
            // The governors have yet to decide whether it is paid.
            Stage::Suspended => ExitCode::from(crate::undecided::Undecided::EXIT_CODE),
            _ => ExitCode::SUCCESS,
        })
    })
}
