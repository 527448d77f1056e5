//! The pages of blocks that an archive reads.

use std::time::Duration;

use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Client, Error};
use tidewater_net::Dialer;
use tidewater_protocol::{Height, LedgerId};
use tokio::time::timeout;

use crate::{network::TestNetwork, replica::Behaviour};

/// A ledger of six blocks, and its client.
fn start(behaviour: Behaviour) -> (TestNetwork, Client) {
    let network = TestNetwork::start(behaviour);
    (1..6).for_each(|_| network.chains[0].finalize(Vec::new()));
    let client = Client::new(&network.file, &Dialer::anonymous());
    (network, client)
}

/// The heights in the page from `first` on, or `None` if that is called pruned.
async fn page(client: &Client, first: u64, is_complete: bool) -> Option<Vec<u64>> {
    loop {
        match client.whole_blocks(LedgerId(0), Height(first)..=Height(6), |_| is_complete).await {
            Ok(blocks) => return Some(blocks.iter().map(|it| it.header().height.0).collect()),
            Err(Error::Ledger(LedgerError::Pruned)) => return None,
            Err(error) => assert!(matches!(error, Error::Ledger(LedgerError::Unavailable(_)))),
        }
    }
}

#[tokio::test]
async fn a_page_ends_before_a_block_that_no_replica_can_prove() {
    let (_network, client) = start(Behaviour::Skipped(4));
    assert_eq!(page(&client, 1, true).await, Some(vec![1, 2, 3]));
    assert_eq!(page(&client, 1, false).await, None);
    assert_eq!(page(&client, 4, true).await, None);
}

#[tokio::test]
async fn blocks_that_only_a_starved_replica_has_are_read_as_far_as_it_shows_them() {
    let (_network, client) = start(Behaviour::Starved);
    // On a busy machine even the first block can be late. An archive asks again, too.
    let read = async {
        loop {
            if let Some(heights) = page(&client, 2, true).await {
                return heights;
            }
        }
    };
    assert_eq!(timeout(Duration::from_secs(60), read).await, Ok(vec![2]));
}
