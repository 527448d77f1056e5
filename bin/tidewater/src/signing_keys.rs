//! What `tidewater verify` says about the keys that signed a proof (protocol.md, rule 11.4).

use std::collections::BTreeMap;

use serde::Serialize;
use tidewater_net::Network;
use tidewater_protocol::{Genesis, LedgerId};

use crate::names;

#[derive(Serialize)]
pub struct SigningKeys {
    /// By ledger, the revision of its keys under which the proof is valid.
    pub revisions: BTreeMap<String, u32>,
    /// The ledgers that have since retired a key on which it rests.
    pub retired: Vec<String>,
}

impl SigningKeys {
    /// The keys of a proof about `ledgers` that `is_valid` under `genesis`. Later revisions are those that
    /// commands have kept beside the network file.
    pub fn of(
        network: &Network,
        genesis: &Genesis,
        ledgers: &[LedgerId],
        is_valid: impl Fn(&Genesis) -> bool,
    ) -> std::io::Result<Self> {
        let known = network.load_ring(&network.ring_path().unwrap_or_default())?;
        let has_retired = |ledger: &&LedgerId| {
            genesis.revised(known.revisions(**ledger)).is_ok_and(|later| !is_valid(&later))
        };
        let name = |ledger: &LedgerId| names::ledger(*ledger);
        Ok(Self {
            revisions: ledgers.iter().map(|it| (name(it), genesis.ring.number(*it))).collect(),
            retired: ledgers.iter().filter(has_retired).map(name).collect(),
        })
    }

    /// The lines that follow the rest of the report. There are none while every ledger has its first keys.
    pub fn note(&self) -> String {
        let revised = self.revisions.iter().filter(|(_, number)| **number > 0);
        let revised = revised.map(|(name, number)| {
            format!("\nThe keys of ledger {name} are those of its revision {number}.")
        });
        let retired = self.retired.iter().map(|name| format!(
            "\nThis proof rests on a retired key of ledger {name}. Whoever holds that key could have made it since. Unless you have had it from before, get a new one with `tidewater proof`."
        ));
        revised.chain(retired).collect()
    }
}
