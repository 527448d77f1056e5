//! Gives each request its budget, its deadline and the connections to the network. Those are closed
//! when no request has come for a while, since even a quiet connection is pinged.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    body::to_bytes,
    extract::{Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use parking_lot::Mutex;
use tidewater_deploy::Faucet;
use tidewater_wire::{Dialer, Network};
use tokio::time::{sleep, timeout};

use super::{
    Gateway, LARGEST_BODY,
    budgets::Budget,
    problem::{Answer, Kind},
};

const DEADLINE: Duration = Duration::from_secs(35);
/// Longer than the usual pause between two scrapes.
const LINGER: Duration = Duration::from_secs(20);

pub struct Connections {
    network: Network,
    dialer: Dialer,
    faucet: Option<Faucet>,
    gateway: Mutex<Weak<Gateway>>,
    was_used: AtomicBool,
}

impl Connections {
    pub fn new(network: Network, dialer: Dialer, faucet: Option<Faucet>) -> Arc<Self> {
        let (gateway, was_used) = Default::default();
        Arc::new(Self { network, dialer, faucet, gateway, was_used })
    }

    fn gateway(self: &Arc<Self>) -> Arc<Gateway> {
        self.was_used.store(true, Relaxed);
        let mut current = self.gateway.lock();
        current.upgrade().unwrap_or_else(|| {
            let gateway = Arc::new(Gateway::new(&self.network, &self.dialer, self.faucet.clone()));
            *current = Arc::downgrade(&gateway);
            tokio::spawn(self.clone().keep(gateway.clone()));
            gateway
        })
    }

    async fn keep(self: Arc<Self>, gateway: Arc<Gateway>) {
        while self.was_used.swap(false, Relaxed) || Arc::strong_count(&gateway) > 1 {
            sleep(LINGER).await;
        }
    }
}

pub async fn admit(
    State(connections): State<Arc<Connections>>,
    mut request: Request,
    next: Next,
) -> Answer<Response> {
    let gateway = connections.gateway();
    request.extensions_mut().insert(gateway.clone());
    let response = async {
        if request.method() == Method::POST {
            // Only the body names the ledger, so the handler takes that ledger's budget.
            let (place, (parts, body)) =
                (gateway.budgets.take(Budget::Uploads, 1)?, request.into_parts());
            let body =
                to_bytes(body, LARGEST_BODY).await.map_err(|why| Kind::Malformed.because(why))?;
            drop(place);
            return Ok(next.run(Request::from_parts(parts, body.into())).await);
        }
        let budget = Budget::of_path(request.uri().path(), connections.network.ledgers().len());
        let _place = budget.map(|budget| gateway.budgets.take(budget, 1)).transpose()?;
        Ok(next.run(request).await)
    };
    let response = timeout(DEADLINE, response).await;
    response.map_err(|_| Kind::Unavailable.because("the network has not answered in time"))?
}
