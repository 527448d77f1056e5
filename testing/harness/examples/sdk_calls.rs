//! The Rust SDK's column of `testing/features.py`, which does the timing.
//!
//! Its arguments are a network file and the key of account 0/0. It reads lines of a feature and a number,
//! and prints an empty line when each has succeeded.

use std::{collections::BTreeMap, env, io};

use anyhow::{Context, Result, bail, ensure};
use tidewater_ledger_client::{Client, Wallet};
use tidewater_ledger_state::{
    AccountId, Action, AssetId, Outcome, OutcomeProof, Payload, ProvenOutcome, SendRequest, netting,
};
use tidewater_net::{Dialer, Network, keyfile};
use tidewater_protocol::{Bytes, Decode, Encode, Lane, LedgerId, MessageId, Sequence};

const LANE: Lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
const ACCOUNT: AccountId = AccountId(0);

#[tokio::main]
async fn main() -> Result<()> {
    let args = Vec::from_iter(env::args().skip(1));
    let [network, key] = &args[..] else { bail!("usage: sdk_calls NETWORK_FILE KEY_FILE") };
    let (network, key) = (Network::load(network)?, keyfile::read_signing_key(key.as_ref())?);
    let client = Client::new(&network, &Dialer::anonymous());
    let mut wallet = client.wallet(LANE.source, ACCOUNT, key).await?;
    let mut proofs = BTreeMap::<u64, Bytes>::new();
    for line in io::stdin().lines() {
        let line = line?;
        let (feature, number) = line.split_once(' ').context("a line has two words")?;
        let number: u64 = number.parse()?;
        match feature {
            "pay" => {
                let payload =
                    Payload::Transfer { asset: AssetId(0), amount: 1, reference: Bytes::new() };
                deliver(&client, &mut wallet, ACCOUNT, payload, number as usize).await?;
            }
            "notice" => {
                let payload = Payload::Notice { text: vec![b'x'; number as usize].into() };
                deliver(&client, &mut wallet, ACCOUNT, payload, 1).await?;
            }
            "call" => {
                let payload = Payload::Call { fuel: netting::FUEL, input: netting::report() };
                deliver(&client, &mut wallet, AccountId(number), payload, 1).await?;
            }
            "balance" => _ = client.account(LANE.source, AccountId(number)).await?,
            "proof" => {
                let id = MessageId { lane: LANE, sequence: Sequence(number) };
                proofs.insert(number, client.prove(id).await?.to_bytes());
            }
            "verify" => {
                let bytes = proofs.get(&number).context("that proof was not fetched")?;
                let verified =
                    OutcomeProof::from_bytes(bytes.clone())?.verify(network.genesis())?;
                ensure!(verified.outcome == ProvenOutcome::Delivered, "it was not delivered");
            }
            _ => bail!("{feature} is no feature"),
        }
        println!();
    }
    Ok(())
}

/// Sends `count` messages in one transaction, and waits for the receipt of the last.
async fn deliver(
    client: &Client,
    wallet: &mut Wallet,
    to: AccountId,
    payload: Payload,
    count: usize,
) -> Result<()> {
    let request =
        SendRequest { destination: LANE.destination, to: to.into(), expires_ms: None, payload };
    let accepted = client.send(wallet.sign(Action::Send(vec![request; count]))?).await?;
    let receipt = client.receipt(accepted.messages.last().context("nothing was sent")?).await?;
    ensure!(receipt.outcome()?.1 == Outcome::Delivered, "it was not delivered");
    Ok(())
}
