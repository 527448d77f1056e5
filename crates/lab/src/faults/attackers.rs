//! Launches attackers in honest nodes' places, tells them of each other, and adds up their tallies.
//!
//! The conspiracy holds only those who are Byzantine at the moment, so it never has more keys than
//! the scenario gives it at one time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use serde::Serialize;
use tidewater_deploy::{Host, Launch};
use tidewater_wire::NodeName;

use crate::scenario::{Behaviour, Episode};

/// What an attacker did, by the names in its tally file: `sent`, `withheld`, `refused`.
pub type Tally = BTreeMap<String, u64>;

pub struct Attackers {
    host: Host,
    binary: PathBuf,
    folder: PathBuf,
    /// The moment of the scenario that the conspiracy's file speaks of.
    convened: Mutex<Option<Duration>>,
    /// Every launch, in order. Each has a tally of its own, since each counts from zero.
    launched: Mutex<Vec<(NodeName, Behaviour)>>,
}

#[derive(Serialize)]
struct Members {
    validators: BTreeSet<PathBuf>,
    relayers: BTreeSet<PathBuf>,
}

impl Attackers {
    pub fn new(host: Host, binary: &Path) -> Result<Self> {
        let folder = host.folder().join("attackers");
        fs::create_dir_all(&folder)?;
        let (convened, launched) = Default::default();
        Ok(Self { host, binary: binary.to_owned(), folder, convened, launched })
    }

    /// Writes down who conspires at `time`, unless a later moment was written already.
    pub fn convene(&self, episodes: &[Episode], time: Duration) -> Result<()> {
        let mut convened = self.convened.lock();
        if *convened >= Some(time) {
            return Ok(());
        }
        let configs = |role| {
            let all = episodes.iter().filter(|it| it.covers(time)).flat_map(Episode::attackers);
            all.filter(|(node, _)| tidewater_deploy::role(*node) == role)
                .map(|(node, _)| self.host.config(node))
                .collect()
        };
        let members = Members { validators: configs("validator"), relayers: configs("relayer") };
        let draft = self.conspiracy().with_extension("draft");
        fs::write(&draft, toml::to_string(&members)?)?;
        fs::rename(draft, self.conspiracy())?;
        *convened = Some(time);
        Ok(())
    }

    /// How to start `name` as an attacker, with its honest self's configuration and keys.
    pub fn launch(&self, name: NodeName, behaviour: Behaviour) -> Launch {
        let mut launched = self.launched.lock();
        let mut launch = self.host.launch(name, &self.binary);
        launch.args.insert(0, "attack".into());
        launch.args.extend([
            "--behaviour".into(),
            behaviour.to_string().into(),
            "--conspiracy".into(),
            self.conspiracy().into(),
            "--tally".into(),
            self.tally_file(launched.len()).into(),
        ]);
        launched.push((name, behaviour));
        launch
    }

    /// What each node has done under each behaviour.
    pub fn tallies(&self) -> BTreeMap<(NodeName, Behaviour), Tally> {
        let mut sums: BTreeMap<_, Tally> = BTreeMap::new();
        for (launch, &attacker) in self.launched.lock().iter().enumerate() {
            let sum = sums.entry(attacker).or_default();
            let file = fs::read(self.tally_file(launch)).unwrap_or_default();
            for (deed, count) in serde_json::from_slice::<Tally>(&file).unwrap_or_default() {
                *sum.entry(deed).or_default() += count;
            }
        }
        sums
    }

    fn conspiracy(&self) -> PathBuf {
        self.folder.join("conspiracy.toml")
    }

    fn tally_file(&self, launch: usize) -> PathBuf {
        self.folder.join(format!("tally-{launch}.json"))
    }
}
