//! The vote keys of all validators that are currently Byzantine, which any attacker may use.
//!
//! A file lists their configurations, and is read again every half second. A key that its owner has
//! erased is lost to the attackers too.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tidewater_net::keyfile;
use tidewater_protocol::{Certificate, Checkpoint, Committee, Genesis, PublicKey, VoteKey};
use tidewater_validator::Config;

use super::forgery::{self, Kind};

const REREAD: Duration = Duration::from_millis(500);

/// The contents of the file of colluding validators.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Members {
    /// The colluding validators' configuration files.
    pub validators: BTreeSet<PathBuf>,
    /// When validators first began to usurp, in Unix milliseconds, if any of them do now.
    pub usurping_since_ms: Option<u64>,
}

struct CachedKeys {
    read_at: Instant,
    members: Members,
    keys: Arc<[(PublicKey, VoteKey)]>,
}

/// The Byzantine validators' keys. Cloning is cheap.
#[derive(Clone)]
pub struct ColludingKeys {
    path: Arc<Path>,
    known: Arc<Mutex<CachedKeys>>,
}

impl ColludingKeys {
    /// Loads the colluding keys from the file at `path`, and keeps them up to date.
    pub fn watch(path: &Path) -> Result<Self> {
        let members = read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let known =
            CachedKeys { read_at: Instant::now(), keys: keys_of(&members.validators), members };
        Ok(Self { path: path.into(), known: Arc::new(Mutex::new(known)) })
    }

    /// A certificate with the signatures of every colluding validator in `committee`, however few, and of a
    /// random kind. Short of a quorum, every second one names honest signers too.
    /// `None` if there are no colluding validators in `committee`.
    pub fn certificate(
        &self,
        checkpoint: &Checkpoint,
        committee: &Committee,
    ) -> Option<Certificate> {
        let keys = self.current().keys.clone();
        let seated =
            keys.iter().filter_map(|(public, key)| Some((committee.index_of(public)?, key)));
        let seated = Vec::from_iter(seated);
        let (kind, is_short) = (Kind::random(checkpoint), seated.len() < committee.quorum());
        forgery::certificate(checkpoint, committee, &seated, kind, is_short && rand::random())
    }

    /// If the colluding validators usurp, the time that their handovers claim: the latest that ledgers take.
    pub fn usurpation_ms(&self, genesis: &Genesis) -> Option<u64> {
        let skews = genesis.register.ledgers().iter().map(|it| it.max_clock_skew_ms);
        Some(self.current().members.usurping_since_ms? + skews.min()?)
    }

    fn current(&self) -> MutexGuard<'_, CachedKeys> {
        let mut known = self.known.lock();
        if known.read_at.elapsed() > REREAD {
            known.read_at = Instant::now();
            if let Some(members) = read(&self.path).ok().filter(|now| *now != known.members) {
                (known.keys, known.members) = (keys_of(&members.validators), members);
            }
        }
        known
    }
}

fn read(path: &Path) -> Result<Members> {
    Ok(toml::from_str(&fs::read_to_string(path)?)?)
}

fn keys_of(configs: &BTreeSet<PathBuf>) -> Arc<[(PublicKey, VoteKey)]> {
    let key = |config| keyfile::read_vote_key(&Config::load(config).ok()?.vote_key).ok();
    configs.iter().filter_map(key).map(|key| (key.public_key(), key)).collect()
}
