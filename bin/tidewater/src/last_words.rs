//! What a command says if it ends unexpectedly after it has signed a transaction.
//!
//! From then on, a plain failure would invite a second payment. So a signal, or an error after the
//! transaction is final, ends the command as [`Undecided`], with what is known.

use std::io::{Write, stderr};
use std::sync::{Mutex, PoisonError};

use tidewater_cli::shutdown_signal;
use tokio::signal::unix::SignalKind;

use crate::undecided::Undecided;

/// The advice, and whether the transaction is final.
static WORDS: Mutex<Option<(String, bool)>> = Mutex::new(None);

fn words() -> Option<(String, bool)> {
    WORDS.lock().unwrap_or_else(PoisonError::into_inner).clone()
}

/// Whether the command has signed a transaction.
pub fn has_signed() -> bool {
    words().is_some()
}

/// Sets the advice. It must be called before a transaction leaves.
pub fn set(advice: String, is_final: bool) -> std::io::Result<()> {
    let mut current = WORDS.lock().unwrap_or_else(PoisonError::into_inner);
    if current.replace((advice, is_final)).is_none() {
        let interrupted = shutdown_signal([SignalKind::interrupt(), SignalKind::terminate()])?;
        tokio::spawn(async move {
            interrupted.await;
            _ = writeln!(stderr(), "error: {}", words().unwrap_or_default().0);
            std::process::exit(Undecided::EXIT_CODE.into());
        });
    }
    Ok(())
}

/// Adds the advice to an error that came after the transaction was final.
pub fn add_to(error: anyhow::Error) -> anyhow::Error {
    match words() {
        Some((advice, true)) if !error.is::<Undecided>() => {
            Undecided(format!("{error:#}, but {advice}")).into()
        }
        _ => error,
    }
}
