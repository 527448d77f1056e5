//! `tidewater keys propose`: the flags that say how a ledger's next terms differ from its current ones.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewater_protocol::{Genesis, LedgerId, LedgerKeys, Terms, VerifyingKey};

#[derive(clap::Args)]
pub struct ProposeArgs {
    /// The file to create
    pub file: PathBuf,

    /// The ledger
    #[arg(long)]
    pub ledger: String,

    /// A new public key for the replica or the sealer with this index
    #[arg(long, value_name = "INDEX=KEY", num_args = 1.., value_parser = indexed_key)]
    replica: Vec<(usize, VerifyingKey)>,

    /// A new public key for the ledger's agent
    #[arg(long, value_name = "KEY", conflicts_with = "replica")]
    agent: Option<VerifyingKey>,

    /// A new public key for the governor with this index. The index after the last adds a governor
    #[arg(long, value_name = "INDEX=KEY", num_args = 1.., value_parser = indexed_key)]
    governor: Vec<(usize, VerifyingKey)>,

    /// Remove the governor with this index. The last one takes its place
    #[arg(long, value_name = "INDEX", conflicts_with = "governor")]
    remove_governor: Option<usize>,

    /// How many governors must sign an order from then on
    #[arg(long, value_name = "COUNT")]
    governor_quorum: Option<u16>,

    /// Say that the ledger leaves the network. That cannot be undone
    #[arg(long)]
    leaving: bool,

    /// Make the recovery that began the ledger's era valid again, after a revision has voided it
    #[arg(long)]
    pub confirm_recovery: bool,
}

fn indexed_key(text: &str) -> Result<(usize, VerifyingKey), &'static str> {
    let parsed =
        text.split_once('=').and_then(|(index, key)| index.parse().ok().zip(key.parse().ok()));
    parsed.ok_or(
        "expected an index and a public key, like 2=5f1c…, as `tidewater keys show` prints it",
    )
}

impl ProposeArgs {
    /// The terms that follow those of `ledger` in `genesis`.
    pub fn next_terms(&self, genesis: &Genesis, ledger: LedgerId) -> Result<Terms> {
        let current = genesis.terms(ledger)?;
        let (keys, is_leaving) =
            (self.apply_to(current.keys.clone())?, current.is_leaving || self.leaving);
        ensure!(
            (&keys, is_leaving) != (&current.keys, current.is_leaving) || self.confirm_recovery,
            "the revision changes nothing: use --replica, --agent, --governor, --remove-governor, --governor-quorum or --leaving"
        );
        let named = self.replica.iter().chain(&self.governor).map(|(_, key)| key);
        for key in named.chain(&self.agent) {
            let is_used = genesis.key_history(ledger).any(|(_, keys)| keys.contains(key));
            ensure!(
                !is_used,
                "this ledger has had the key {key} before: make a new one with `tidewater keys new`"
            );
        }
        let terms = Terms { number: current.number + 1, keys, is_leaving, ..current.clone() };
        terms.check_follows(&current).ok().context(
            "each key may be named only once, and an order must need at least 2 of the governors, and at most all",
        )?;
        Ok(terms)
    }

    fn apply_to(&self, mut keys: LedgerKeys) -> Result<LedgerKeys> {
        let count = keys.replicas.len();
        ensure!(
            self.agent.is_none() || count == 1,
            "this ledger has {count} replicas and no agent: use --replica"
        );
        for (index, key) in self.replica.iter().copied().chain(self.agent.map(|key| (0, key))) {
            let absent = || format!("there is no replica {index}: the last is {}", count - 1);
            *keys.replicas.get_mut(index).with_context(absent)? = key;
        }
        let governors = &mut keys.governors;
        for &(index, key) in &self.governor {
            ensure!(
                index <= governors.len(),
                "there is no governor {index}: a new one gets the index {}",
                governors.len()
            );
            governors.splice(index..governors.len().min(index + 1), [key]);
        }
        if let Some(index) = self.remove_governor {
            ensure!(index < governors.len(), "there is no governor {index}");
            governors.swap_remove(index);
        }
        keys.governor_quorum = self.governor_quorum.unwrap_or(keys.governor_quorum);
        Ok(keys)
    }
}
