use std::time::{Duration, Instant};
use tidewater_ledger_client::Client;
use tidewater_ledger_state::{AccountId, Action, AssetId, Payload, SendRequest};
use tidewater_net::{Dialer, Network, keyfile::read_signing_key};
use tidewater_protocol::LedgerId;

fn pay(destination: u16) -> Action {
    let payload = Payload::Transfer { asset: AssetId(0), amount: 100, reference: "".into() };
    Action::Send(vec![SendRequest {
        destination: LedgerId(destination),
        to: AccountId(7).into(),
        expires_ms: None,
        payload,
    }])
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (network, waiting) =
        (Network::load(".tidewater/network.toml")?, std::env::args().nth(1).unwrap().parse()?);
    let dialer = || Dialer::new(&read_signing_key("client.key".as_ref()).unwrap());
    let client = Client::new(&network, &dialer());
    let mut alice =
        client.wallet(LedgerId(0), AccountId(1), read_signing_key("1.key".as_ref())?).await?;
    let mut bob =
        client.wallet(LedgerId(0), AccountId(2), read_signing_key("2.key".as_ref())?).await?;
    for _ in 0..waiting {
        let (client, transaction) = (client.clone(), alice.sign(pay(1))?);
        tokio::spawn(
            async move { println!("ended early: {:?}", client.send(transaction).await.err()) },
        );
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    for (name, client) in
        [("the same client", client), ("a new client", Client::new(&network, &dialer()))]
    {
        let began = Instant::now();
        let sent =
            tokio::time::timeout(Duration::from_secs(30), client.send(bob.sign(pay(2))?)).await;
        println!(
            "{name}: {} after {:.1?}",
            if matches!(sent, Ok(Ok(_))) { "paid" } else { "nothing" },
            began.elapsed()
        );
    }
    std::process::exit(0)
}
