//! Starts attackers in place of honest nodes, tells them of each other, and adds up their counters.
//!
//! Only the validators that are Byzantine at the moment collude, so the attackers never hold more
//! keys than the scenario gives them at one time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use tidewater_byzantine::{Members, captured};
use tidewater_deploy::{Host, Launch, role};
use tidewater_net::NodeName;
use tidewater_validator::Config;

use crate::scenario::{Action, Behaviour, Episode};

/// What an attacker did, by the names in its counter file: `sent`, `withheld`, `refused`.
pub type Counters = BTreeMap<String, u64>;

pub struct Attackers {
    host: Host,
    binary: PathBuf,
    folder: PathBuf,
    /// The scenario time that the file of colluding validators describes.
    convened: Mutex<Option<Duration>>,
    /// When the first validator began to usurp, in Unix milliseconds.
    usurped_ms: OnceLock<u64>,
    /// Every launch, in order. Each has counters of its own, since each counts from zero.
    launched: Mutex<Vec<(NodeName, Behaviour)>>,
}

impl Attackers {
    pub fn new(host: Host, binary: &Path, episodes: &[Episode]) -> Result<Self> {
        let folder = host.folder().join("attackers");
        fs::create_dir_all(&folder)?;
        let (convened, usurped_ms, launched) = Default::default();
        let attackers =
            Self { host, binary: binary.to_owned(), folder, convened, usurped_ms, launched };
        let byzantine: BTreeSet<_> =
            episodes.iter().flat_map(Episode::attackers).map(|it| it.0).collect();
        byzantine.into_iter().try_for_each(|name| attackers.copy_vote_key(name))?;
        Ok(attackers)
    }

    /// An honest validator erases its key when it retires, so one that will become Byzantine keeps
    /// a copy.
    fn copy_vote_key(&self, name: NodeName) -> Result<()> {
        if let NodeName::Validator(_) = name {
            let honest = Config::load(self.host.config(name))?;
            let vote_key = self.config(name).with_extension("key");
            fs::copy(&honest.vote_key, &vote_key)?;
            fs::write(self.config(name), toml::to_string(&Config { vote_key, ..honest })?)?;
        }
        Ok(())
    }

    fn config(&self, name: NodeName) -> PathBuf {
        match name {
            NodeName::Validator(number) => self.folder.join(format!("validator-{number}.toml")),
            _ => self.host.config(name),
        }
    }

    /// Writes the list of validators that collude at `time`, unless a later list was already
    /// written.
    pub fn write_colluders(&self, episodes: &[Episode], time: Duration) -> Result<()> {
        let mut convened = self.convened.lock();
        if *convened >= Some(time) {
            return Ok(());
        }
        let all = episodes.iter().filter(|it| it.covers(time)).flat_map(Episode::attackers);
        let validators = Vec::from_iter(all.filter(|it| matches!(it.0, NodeName::Validator(_))));
        let now_ms = u64::try_from(SystemTime::UNIX_EPOCH.elapsed()?.as_millis())?;
        let usurps = validators.iter().any(|it| it.1 == Behaviour::Usurp);
        let members = Members {
            validators: validators.iter().map(|it| self.config(it.0)).collect(),
            usurping_since_ms: usurps.then(|| *self.usurped_ms.get_or_init(|| now_ms)),
        };
        let draft = self.conspiracy().with_extension("draft");
        fs::write(&draft, toml::to_string(&members)?)?;
        fs::rename(draft, self.conspiracy())?;
        *convened = Some(time);
        Ok(())
    }

    /// How to start `name` as an attacker, with its honest self's configuration and keys.
    pub fn launch(&self, name: NodeName, behaviour: Behaviour) -> Launch {
        let mut launched = self.launched.lock();
        let args = vec![
            "attack".into(),
            role(name).into(),
            "--config".into(),
            self.config(name).into(),
            "--behaviour".into(),
            behaviour.to_string().into(),
            "--conspiracy".into(),
            self.conspiracy().into(),
            "--tally".into(),
            self.counters_file(launched.len()).into(),
        ];
        launched.push((name, behaviour));
        Launch { program: self.binary.clone(), args, log: self.host.log(name), chain_rpc: None }
    }

    /// How to start the attacker of the ledger whose first replica is `name`. Its behaviours share
    /// the time until the phases end, at `length`, equally.
    pub fn capture(&self, name: NodeName, episode: &Episode, length: Duration) -> Result<Launch> {
        let (Action::Capture(behaviours), NodeName::Replica(ledger, _)) = (&episode.action, name)
        else {
            bail!("{name} is not a replica of a captured ledger");
        };
        let is_ours = |node: &&NodeName| matches!(node, NodeName::Replica(of, _) if *of == ledger);
        let mut launched = self.launched.lock();
        let plan = captured::Plan {
            replicas: episode.who.iter().filter(is_ours).map(|&it| self.config(it)).collect(),
            each: length.saturating_sub(episode.start) / u32::try_from(behaviours.len())?,
            steps: (behaviours.iter().zip(launched.len()..))
                .map(|(&behaviour, launch)| (behaviour, self.counters_file(launch)))
                .collect(),
        };
        launched.extend(behaviours.iter().map(|&behaviour| (name, behaviour)));
        let file = self.folder.join(format!("ledger-{ledger}.json"));
        fs::write(&file, serde_json::to_vec(&plan)?)?;
        let args = vec!["capture".into(), file.into()];
        Ok(Launch { program: self.binary.clone(), args, log: self.host.log(name), chain_rpc: None })
    }

    /// A file for the counters of hostile users, who go by the name of the first replica of the ledger that they attack.
    pub fn user_counters(&self, name: NodeName, behaviour: Behaviour) -> PathBuf {
        let mut launched = self.launched.lock();
        launched.push((name, behaviour));
        self.counters_file(launched.len() - 1)
    }

    /// The attackers that were launched, and have yet to write their first counters.
    pub fn unstarted(&self) -> Vec<NodeName> {
        let launched = self.launched.lock();
        let missing =
            launched.iter().enumerate().filter(|(launch, _)| !self.counters_file(*launch).exists());
        missing.map(|(_, &(name, _))| name).collect()
    }

    /// What each node has done under each behaviour.
    pub fn counters(&self) -> BTreeMap<(NodeName, Behaviour), Counters> {
        let mut sums: BTreeMap<_, Counters> = BTreeMap::new();
        for (launch, &attacker) in self.launched.lock().iter().enumerate() {
            let sum = sums.entry(attacker).or_default();
            let file = fs::read(self.counters_file(launch)).unwrap_or_default();
            for (deed, count) in serde_json::from_slice::<Counters>(&file).unwrap_or_default() {
                *sum.entry(deed).or_default() += count;
            }
        }
        sums
    }

    fn conspiracy(&self) -> PathBuf {
        self.folder.join("conspiracy.toml")
    }

    fn counters_file(&self, launch: usize) -> PathBuf {
        self.folder.join(format!("tally-{launch}.json"))
    }
}
