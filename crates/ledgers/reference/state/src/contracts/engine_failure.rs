//! Distinguishes a failure of this machine from a contract's deterministic failure.
//!
//! Every replica must reach the same result, but an allocation can fail on one and succeed on
//! another. Rust aborts when its own allocations fail. The interpreter returns an error instead, or
//! makes `memory.grow` return -1. This module stops the process in those cases too, before the
//! block's effects are stored or signed. After a restart the block is executed again.

use wasmi::errors::{ErrorKind, InstantiationError, MemoryError, TableError};
use wasmi::{Error, ResourceLimiter, TrapCode};
use wasmi_core::LimiterError;

/// The most bytes of memory that a call may use.
const MAX_MEMORY: usize = 2 << 20;
/// The most elements in a contract's table.
const MAX_TABLE: usize = 1024;

/// Returns `error` if every replica would get it too, and stops the process otherwise.
pub(super) fn deterministic(error: Error) -> Error {
    let is_out_of_memory = match error.kind() {
        ErrorKind::TrapCode(TrapCode::OutOfSystemMemory)
        | ErrorKind::Memory(MemoryError::OutOfSystemMemory)
        | ErrorKind::Table(TableError::OutOfSystemMemory)
        | ErrorKind::Instantiation(
            InstantiationError::FailedToInstantiateMemory(MemoryError::OutOfSystemMemory)
            | InstantiationError::FailedToInstantiateTable(TableError::OutOfSystemMemory),
        ) => true,
        // The interpreter does not export this error's type. Its version is pinned exactly.
        ErrorKind::Translation(cause) => format!("{cause:?}") == "OutOfSystemMemory",
        _ => false,
    };
    if is_out_of_memory {
        stop();
    }
    error
}

/// Aborts, because unwinding would let other threads read a half-executed block.
fn stop() -> ! {
    tracing::error!(
        "memory allocation failed while compiling or running a contract: stopping, because that is \
         not the contract's fault. Give this process more memory"
    );
    std::process::abort()
}

/// Bounds an instance's memory and table, and stops the process if growth within the bounds fails.
#[derive(Default)]
pub(crate) struct InstanceLimits;

impl ResourceLimiter for InstanceLimits {
    fn memory_growing(
        &mut self,
        _: usize,
        desired: usize,
        _: Option<usize>,
    ) -> Result<bool, LimiterError> {
        Ok(desired <= MAX_MEMORY)
    }

    fn table_growing(
        &mut self,
        _: usize,
        desired: usize,
        _: Option<usize>,
    ) -> Result<bool, LimiterError> {
        Ok(desired <= MAX_TABLE)
    }

    fn memory_grow_failed(&mut self, error: &MemoryError) -> Result<(), LimiterError> {
        if matches!(error, MemoryError::OutOfSystemMemory) { stop() } else { Ok(()) }
    }

    fn table_grow_failed(&mut self, error: &TableError) -> Result<(), LimiterError> {
        if matches!(error, TableError::OutOfSystemMemory) { stop() } else { Ok(()) }
    }

    fn instances(&self) -> usize {
        1
    }

    fn tables(&self) -> usize {
        1
    }

    fn memories(&self) -> usize {
        1
    }
}
