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
        client.wallet(LedgerId(2), AccountId(2), read_signing_key("2.key".as_ref())?).await?;
    let Action::Send(requests) = pay(1) else { unreachable!() };
    for message in
        client.send(alice.sign(Action::Send(vec![requests[0].clone(); waiting]))?).await?.messages
    {
        let client = client.clone();
        tokio::spawn(
            async move { println!("ended early: {:?}", client.receipt(&message).await.err()) },
        );
    }
    tokio::time::sleep(Duration::from_secs(8)).await;
    let message = client.send(bob.sign(pay(1))?).await?.messages.remove(0);
    for (name, client) in
        [("a new client", Client::new(&network, &dialer())), ("the same client", client)]
    {
        let began = Instant::now();
        let receipt = tokio::time::timeout(Duration::from_secs(30), client.receipt(&message)).await;
        println!(
            "{name}: {} after {:.1?}",
            if matches!(receipt, Ok(Ok(_))) { "a receipt" } else { "nothing" },
            began.elapsed()
        );
        println!(
            "  a balance: {:?}",
            client.account(LedgerId(1), AccountId(7)).await.map(|it| it.balances[0])
        );
    }
    std::process::exit(0)
}
