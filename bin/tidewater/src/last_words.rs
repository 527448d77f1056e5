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
        // Under `nohup` the command must outlive its terminal.
        let from_terminal = [SignalKind::hangup(), SignalKind::quit()];
        let fatal = from_terminal.into_iter().filter(|it| is_ignored(*it) != Some(true));
        for kind in fatal.chain([SignalKind::interrupt(), SignalKind::terminate()]) {
            let interrupted = shutdown_signal([kind])?;
            tokio::spawn(async move {
                interrupted.await;
                _ = writeln!(stderr(), "error: {}", words().unwrap_or_default().0);
                std::process::exit(Undecided::EXIT_CODE.into());
            });
        }
    }
    Ok(())
}

/// Whether this process ignores a signal. Only Linux tells that to safe code.
fn is_ignored(kind: SignalKind) -> Option<bool> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let mask = status.lines().find_map(|it| it.strip_prefix("SigIgn:"))?;
    Some(u128::from_str_radix(mask.trim(), 16).ok()? >> (kind.as_raw_value() - 1) & 1 == 1)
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
