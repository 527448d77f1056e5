//! Lets an agent that has lost its key go on with its store (docs/operating/keys.md).
//!
//! Nobody can check the records' tags any longer, so the operator vouches for the store, once. The agent
//! then lists the tag that its new key gives each record, and the connector can alter none afterwards.

use std::collections::BTreeSet;
use std::path::Path;

use tidewater_net::{checksummed_file, durable_file};
use tidewater_protocol::{Digest, LedgerId, MAX_LEDGERS};

use crate::AgentError;
use crate::records::{Log, Records};

const FILE_VERSION: u16 = 1;

/// Returns the tags of the adopted records of the agent whose key is at `key_file`. If the operator has
/// asked for that, it first adopts all that the store has.
pub async fn load(records: &Records, key_file: &Path) -> Result<BTreeSet<Digest>, AgentError> {
    let [word, file] =
        ["adopt-records", "adopted-records"].map(|it| key_file.with_added_extension(it));
    if word.exists() {
        let lanes = (0..MAX_LEDGERS as u16).map(LedgerId);
        let lanes = lanes.flat_map(|it| [Log::Messages(it), Log::Leaves(it)]);
        let own = [Log::Steps, Log::Snapshots, Log::Headers, Log::Deliveries];
        let mut tags = Vec::new();
        for log in Vec::from_iter(own.into_iter().chain(lanes)) {
            tags.append(&mut records.tags_of(log).await?);
        }
        durable_file::create(&file, &checksummed_file::encode(FILE_VERSION, &tags))
            .map_err(AgentError::file(&file))?;
        durable_file::erase(&word).map_err(AgentError::file(&word))?;
        tracing::warn!(records = tags.len(), "took the store's records on the operator's word");
    }
    let tags: Option<Vec<Digest>> =
        checksummed_file::read(&file, FILE_VERSION).map_err(AgentError::file(&file))?;
    Ok(tags.into_iter().flatten().collect())
}
