//! Sends a transfer from one ledger to another, and waits for its verified receipt.
//!
//! With `tidewater up` running, this pays 250 from account 0/7 to account 1/9:
//!
//!     tidewater keys export 0/7 alice.key
//!     cargo run --example send_payment -- .tidewater/network.toml alice.key 0/7 1/9 250
//!
//! A network that `tidewater init` made is private. There it needs the file `client.key` beside the
//! network file, with a key that is listed as a reader of the payer's ledger (docs/operating/privacy.md).

use std::{env, error::Error, path::Path, time::Duration};

use tidewater_connector::AddressBook;
use tidewater_ledger_client::Client;
use tidewater_ledger_state::{AccountId, Action, AssetId, Outcome, Payload, SendRequest};
use tidewater_net::{Dialer, Network, keyfile};
use tidewater_protocol::LedgerId;
use tokio::time::timeout;

/// The SDK waits through any outage, so the caller sets the limit.
const TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let args = Vec::from_iter(env::args().skip(1));
    let [network_file, key_file, from, to, amount] = &args[..] else {
        return Err("usage: send_payment NETWORK_FILE KEY_FILE FROM TO AMOUNT".into());
    };
    let ((source, from), (destination, to)) = (parse_account(from)?, parse_account(to)?);

    // The network file holds the keys against which every answer is verified.
    let network = Network::load(network_file)?;
    let identity = Path::new(network_file).with_file_name("client.key");
    let dialer = match identity.exists() {
        true => Dialer::new(&keyfile::read_signing_key(&identity)?),
        false => Dialer::anonymous(),
    };
    let moved = format!("{network_file}.addresses").into();
    let addresses = AddressBook::of_client(&network, dialer, moved);
    let client = Client::new(&network, &addresses.dialer());
    let key = keyfile::read_signing_key(key_file.as_ref())?;
    let mut wallet = client.wallet(source, from, key).await?;

    // After a timeout, send this same transaction again. Signing a new one would pay twice.
    let payload =
        Payload::Transfer { asset: AssetId(0), amount: amount.parse()?, reference: "rent".into() };
    let request = SendRequest { destination, to: to.into(), expires_ms: None, payload };
    let transaction = wallet.sign(Action::Send(vec![request]))?;
    let accepted = timeout(TIMEOUT, client.send(transaction)).await??;
    let message = &accepted.messages[0];
    println!("Message {} is final on ledger {source} at height {}.", message.id, accepted.height);

    let bound = timeout(TIMEOUT, client.receipt(message)).await??;
    let height = bound.receipt.signed_header.header.height;
    match bound.outcome()?.1 {
        Outcome::Delivered => {
            println!("It was applied on ledger {destination} at height {height}.")
        }
        Outcome::Failed(failure) => {
            return Err(format!("it failed on the destination: {}", failure.reason).into());
        }
    }
    Ok(())
}

/// Parses `LEDGER/ACCOUNT`.
fn parse_account(text: &str) -> Result<(LedgerId, AccountId), Box<dyn Error>> {
    let (ledger, account) = text.split_once('/').ok_or("an account is written LEDGER/NUMBER")?;
    Ok((LedgerId(ledger.parse()?), AccountId(account.parse()?)))
}
