//! A process's `/metrics`, `/healthz` and `/readyz`, over plain HTTP.
//! Its connections and memory are bounded. It has no authentication and no CPU quota, so it belongs on a private address.

use std::sync::{
    Arc, LazyLock,
    atomic::{AtomicBool, Ordering},
};

use axum::{Router, extract::State, http::StatusCode, response::IntoResponse, routing::get};
use parking_lot::Mutex;
pub use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use prometheus_client::{
    metrics::family::Family,
    registry::{Metric, Registry},
};
use tokio::net::TcpListener;

use crate::traffic::{RECEIVED_BYTES, SENT_BYTES};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const ALLOWANCE: crate::Allowance = crate::Allowance { connections: 64, bytes: 16 << 20 };

/// How often this process has found stored data damaged. [`crate::Metrics`] reports it.
pub static DAMAGE: LazyLock<Counter> = LazyLock::new(Counter::default);

/// How many log lines were over their rate limit or could not be written. [`crate::Metrics`] reports it.
pub static DROPPED_LOG_LINES: LazyLock<Counter> = LazyLock::new(Counter::default);

/// Metrics of one name, told apart by labels such as `vec![("source", "2".into())]`.
pub type Labelled<M> = Family<Vec<(&'static str, String)>, M>;

/// A process's Prometheus registry and readiness. Every metric's name gets the prefix `tidewater_`.
#[derive(Clone)]
pub struct Metrics {
    registry: Arc<Mutex<Registry>>,
    ready: Arc<AtomicBool>,
    hung: Arc<AtomicBool>,
    problem: Arc<Mutex<Option<String>>>,
}

impl Default for Metrics {
    fn default() -> Self {
        let mut registry = Registry::with_prefix("tidewater");
        let help = "Times that stored data was found damaged";
        registry.register("storage_damage", help, DAMAGE.clone());
        let help = "Log lines that were over their rate limit or could not be written";
        registry.register("log_lines_dropped", help, DROPPED_LOG_LINES.clone());
        let help = "Bytes read from gRPC connections, with TLS";
        registry.register("network_received_bytes", help, RECEIVED_BYTES.clone());
        let help = "Bytes written to gRPC connections, with TLS";
        registry.register("network_sent_bytes", help, SENT_BYTES.clone());
        Self {
            registry: Arc::new(Mutex::new(registry)),
            ready: Arc::default(),
            hung: Arc::default(),
            problem: Arc::default(),
        }
    }
}

impl Metrics {
    /// Creates a registry with the metrics that every process has. The process starts as not ready.
    pub fn new() -> Self {
        Self::default()
    }

    /// Registers a counter. Its name gets the suffix `_total`.
    pub fn counter(&self, name: &str, help: &str) -> Counter {
        self.register(name, help, Counter::default())
    }

    /// Registers a gauge.
    pub fn gauge(&self, name: &str, help: &str) -> Gauge {
        self.register(name, help, Gauge::default())
    }

    /// Registers a family of counters or gauges with labels.
    pub fn labelled<M>(&self, name: &str, help: &str) -> Labelled<M>
    where
        Labelled<M>: Metric + Default + Clone,
    {
        self.register(name, help, Labelled::default())
    }

    /// Registers an existing metric.
    pub fn register<M: Metric + Clone>(&self, name: &str, help: &str, metric: M) -> M {
        self.registry.lock().register(name, help, metric.clone());
        metric
    }

    /// Sets whether `/readyz` says that the process has caught up and does its job.
    pub fn set_ready(&self, ready: bool) {
        self.ready.store(ready, Ordering::Relaxed);
    }

    /// Sets whether the process's main thread is blocked. While it is, the process is not ready.
    pub fn set_hung(&self, hung: bool) {
        self.hung.store(hung, Ordering::Relaxed);
    }

    /// See [`Self::set_hung`].
    pub fn is_hung(&self) -> bool {
        self.hung.load(Ordering::Relaxed)
    }

    /// Sets the reason that `/readyz` gives while the process is not ready.
    pub fn set_problem(&self, problem: Option<String>) {
        *self.problem.lock() = problem;
    }

    /// Serves the three paths until it is dropped.
    pub async fn serve(self, listener: TcpListener) -> std::io::Result<()> {
        let routes = Router::new()
            .route("/healthz", get("ok\n"))
            .route("/readyz", get(async |State(metrics): State<Self>| metrics.readiness()))
            .route("/metrics", get(async |State(metrics): State<Self>| metrics.exposition()));
        match crate::serve_http1(listener, routes.with_state(self), ALLOWANCE).await {}
    }

    fn readiness(&self) -> (StatusCode, String) {
        match (self.ready.load(Ordering::Relaxed), &*self.problem.lock()) {
            _ if self.is_hung() => {
                (StatusCode::SERVICE_UNAVAILABLE, "not ready: its main thread hangs\n".into())
            }
            (true, _) => (StatusCode::OK, "ready\n".into()),
            (_, Some(why)) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {why}\n")),
            (_, None) => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n".into()),
        }
    }

    /// The answer to `GET /metrics`.
    pub fn exposition(&self) -> Result<impl IntoResponse + use<>, StatusCode> {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry.lock())
            .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
        Ok(([("content-type", OPEN_METRICS)], text))
    }
}
