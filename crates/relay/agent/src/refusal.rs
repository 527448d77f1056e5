//! Tells the operator why a session's restore check does not pass, and what to do.

use tidewater_connector::api::StoreStatus;

use crate::Config;
use crate::journal::{self, Catalog};
use crate::replay::missing_steps;

/// What to do about a store that ends at step `stored`, and lacks the header signed at height `lost`.
pub fn store_is_behind(config: &Config, status: &StoreStatus, stored: u64, lost: u64) -> String {
    let missing = Catalog::read(&journal::folder(config))
        .map(|catalog| missing_steps(stored, lost, catalog.steps()));
    let replay = match &config.replay_command {
        Some(command) => format!("`{command} --server {}`", quoted(&status.server)),
        None => format!("a replay for the server {}", status.server),
    };
    let otherwise = match missing {
        _ if !status.can_replay => {
            "This connector cannot replay the agent's journal, so without such a store the ledger has \
             ended: see `tidewater ledger succeed --help`"
                .into()
        }
        _ if lost <= stored => "This one has another history, and cannot be brought forward".into(),
        Ok(None) => format!(
            "If this server is to be the ledger from now on, bring it forward from step {stored}: run \
             {replay}"
        ),
        Ok(Some(missing)) => format!(
            "This agent's journal lacks steps {} to {}. If another agent's has them, run {replay}, and \
             add `--journal FOLDER`",
            missing.start,
            missing.end - 1
        ),
        Err(error) => error.to_string(),
    };
    format!(
        "the connector's store lacks the header that this ledger signed at height {lost}, so the agent \
         refuses to sign. Connect it to a store that has the newer data. {otherwise}"
    )
}

/// One argument of a shell's command.
pub fn quoted(text: &str) -> String {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "/.:_-".contains(it);
    match !text.is_empty() && text.chars().all(is_plain) {
        true => text.into(),
        false => format!("'{}'", text.replace('\'', r"'\''")),
    }
}
