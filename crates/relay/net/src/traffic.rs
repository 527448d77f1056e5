//! The counters of a process's traffic.

use std::sync::LazyLock;

use prometheus_client::metrics::counter::Counter;

/// The bytes that this process has read from its gRPC connections. [`crate::Metrics`] reports it.
pub(crate) static RECEIVED_BYTES: LazyLock<Counter> = LazyLock::new(Counter::default);

/// The bytes that this process has written to its gRPC connections. [`crate::Metrics`] reports it.
pub(crate) static SENT_BYTES: LazyLock<Counter> = LazyLock::new(Counter::default);
