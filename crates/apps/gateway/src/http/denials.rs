//! Asks the network before the gateway denies a ledger or an asset.
//!
//! The gateway may have been cut off or paused during a join. So an answer that rests on a name's
//! absence from its register stands only if every ledger confirms that register.

use axum::response::Response;
use tidewater_aggregator::confirm_register;
use tidewater_connector::LedgerError;
use tidewater_net::{Dialer, Network};
use tokio::sync::Semaphore;

use super::problem::{DeniesName, HttpResult, Problem, ProblemKind};
use crate::observer::cache::SharedRead;

/// How many requests may wait for a confirmation.
const WAITERS: usize = 256;

pub struct RegisterCheck {
    network: Network,
    dialer: Dialer,
    confirmation: SharedRead<Result<(), LedgerError>>,
    waiters: Semaphore,
}

impl RegisterCheck {
    pub fn new(network: Network, dialer: Dialer) -> Self {
        let (confirmation, waiters) = (SharedRead::default(), Semaphore::new(WAITERS));
        Self { network, dialer, confirmation, waiters }
    }
}

pub async fn confirm(
    check: &RegisterCheck,
    response: impl Future<Output = Response>,
) -> HttpResult<Response> {
    let known = check.network.latest();
    let response = response.await;
    if response.extensions().get::<DeniesName>().is_none() {
        return Ok(response);
    }
    let _permit = check.waiters.try_acquire().map_err(|_| Problem::full())?;
    let read = async { confirm_register(&check.network, &check.dialer).await.map(drop) };
    check.confirmation.or(Box::pin(read)).await?;
    let outdated =
        || ProblemKind::Unavailable.because("a ledger or an asset has just joined: ask again");
    known.is_latest().then_some(response).ok_or_else(outdated)
}
