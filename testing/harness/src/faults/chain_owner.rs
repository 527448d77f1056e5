//! An EVM ledger's part in a join: its owner approves the governors' orders, and its accounts may fund
//! the newcomer.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_agent::sealer::{Call, Chain, Review};
use tidewater_aggregator::await_admission;
use tidewater_deploy::NetworkDir;
use tidewater_evm::abi::Gateway;
use tidewater_evm::{Account, Node, SolEvent, calls};
use tidewater_evm_sealer::RpcChain;
use tidewater_ledger_state::SendRequest;
use tidewater_net::{Network, NodeName};
use tidewater_protocol::{LedgerId, Sequence};
use tokio::time::sleep;

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

/// Votes for every action that is due on the chain of `ledger`, until it is dropped.
pub async fn approve_all(dir: &NetworkDir, ledger: LedgerId) -> Result<Infallible> {
    let key = dir.account_key(NodeName::Chain(ledger))?.context("the owner's key is missing")?;
    let chain = RpcChain::new(Node::new(dir.chain_file(ledger)?)?, Some(key))?;
    // The harness's own view of the network has the newcomers before any committee has admitted them.
    let network = Network::load(dir.network_path())?;
    let file = dir.folder().join(format!("owner-{ledger}.admission"));
    let admission = await_admission(&network, dir.dialer(), ledger, &file).await?;
    let config = tidewater_agent::host_config(
        &network.latest(),
        ledger,
        admission,
        chain.deployment().digest(),
    );
    let mut review = Review::new(config);
    loop {
        let due = review.due_actions(&chain).await.unwrap_or_default();
        let votes = due.into_iter().map(async |action| {
            if chain.votes(&action).await.is_ok_and(|it| !it.has_owner) {
                _ = chain.post(Call::Vote(action)).await;
            }
        });
        futures::future::join_all(votes).await;
        sleep(REVIEW_INTERVAL).await;
    }
}

/// Makes `transfers` from a genesis account, and returns the number of the last.
pub async fn fund(
    dir: &NetworkDir,
    (ledger, account): (LedgerId, u64),
    transfers: &[SendRequest],
) -> Result<Option<Sequence>> {
    let node = Node::new(dir.chain_file(ledger)?)?;
    let gateway = node.file().deployed()?.gateway;
    let (account, mut tickets) =
        (Account::start(node, dir.faucet()?.evm_key(ledger, account)), Vec::new());
    while let Some(transfer) = transfers.get(tickets.len()) {
        match account.submit(calls::send(gateway, transfer)).await {
            Ok(ticket) => tickets.push(ticket),
            Err(_) => sleep(REVIEW_INTERVAL).await,
        }
    }
    let mut last = None;
    for ticket in tickets {
        let receipt = ticket.receipt().await?;
        ensure!(receipt.is_success(), "cannot fund the ledger that joined");
        last = receipt.logs.iter().find_map(|log| Gateway::Sent::decode_log_data(log).ok());
    }
    Ok(last.map(|sent| Sequence(sent.sequence)))
}
