//! Lets requests in, and hangs up on the network when none has come for a while: even a quiet
//! connection is pinged, and there is one to every validator and replica.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use parking_lot::Mutex;
use tidewater_deploy::Faucet;
use tidewater_wire::Network;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use super::{
    Gateway,
    problem::{Answer, Kind, Problem},
};

const REQUESTS: usize = 256;
const DEADLINE: Duration = Duration::from_secs(35);
/// Longer than the usual pause between two scrapes.
const LINGER: Duration = Duration::from_secs(20);

pub struct Porter {
    network: Network,
    faucet: Option<Faucet>,
    requests: Semaphore,
    gateway: Mutex<Weak<Gateway>>,
    was_used: AtomicBool,
}

impl Porter {
    pub fn new(network: Network, faucet: Option<Faucet>) -> Arc<Self> {
        let (requests, (gateway, was_used)) = (Semaphore::new(REQUESTS), Default::default());
        Arc::new(Self { network, faucet, requests, gateway, was_used })
    }

    fn gateway(self: &Arc<Self>) -> Arc<Gateway> {
        self.was_used.store(true, Relaxed);
        let mut current = self.gateway.lock();
        current.upgrade().unwrap_or_else(|| {
            let gateway = Arc::new(Gateway::new(&self.network, self.faucet.clone()));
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
    State(porter): State<Arc<Porter>>,
    mut request: Request,
    next: Next,
) -> Answer<Response> {
    let _place = porter.requests.try_acquire().map_err(|_| Problem::full())?;
    request.extensions_mut().insert(porter.gateway());
    let response = timeout(DEADLINE, next.run(request)).await;
    response.map_err(|_| Kind::Unavailable.because("the network has not answered in time"))
}
