//! The `[[fault]]` tables: what goes wrong, for whom, and when.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_byzantine::Behaviour;
use tidewater_deploy::Kind;
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;
use toml::Spanned;

use super::{
    Size, kinds,
    names::ledger_of,
    spanned::{Key, SpannedError, bounded, is_set, moment, or, seconds},
};

/// More repetitions than this are treated as a mistake in the file.
const MAX_REPETITIONS: usize = 100_000;
/// The most ledgers that may join in one scenario.
pub(super) const MAX_JOINS: usize = 64;

/// A fault as written. [`Scenario::episodes`](super::Scenario::episodes) draws its occurrences.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    /// When it begins, from the start of the first phase.
    pub at: Duration,
    /// How long it lasts, if it ends.
    pub lasts: Option<Duration>,
    /// The period with which it repeats until the phases end.
    pub every: Option<Duration>,
    /// What happens.
    pub action: Action,
    /// The nodes that the fault affects.
    pub who: Vec<NodeName>,
    /// How many of the [`targets`](Self::targets) are hit: all, unless the file says `pick`.
    pub pick: usize,
    /// Whether those are the ledgers that send the most, and not a draw.
    pub busiest: bool,
}

/// What a fault does.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// SIGKILL, and a new start when the fault ends.
    Kill(Disk),
    /// A database's primary is killed, and a standby is promoted when the fault ends.
    Failover {
        /// Whether the old primary is then started again, as by an operator's mistake.
        comes_back: bool,
    },
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// Traffic is lost silently.
    Partition {
        /// The other side: everyone else, if `None`.
        from: Option<Vec<NodeName>>,
        /// Only what `who` sends is lost.
        one_way: bool,
    },
    /// Traffic is slower, each way.
    Delay {
        /// The other side: everyone else, if `None`.
        from: Option<Vec<NodeName>>,
        /// What is always added.
        by: Duration,
        /// The most that is added at random.
        jitter: Duration,
    },
    /// The nodes stay up, but are slow.
    Throttle(Throttle),
    /// The nodes keep their keys and misbehave, in these ways, dealt out in turn.
    Byzantine(Vec<Behaviour>),
    /// Hostile users attack these ledgers.
    Abuse(Abuse),
    /// An attacker holds every replica key of these ledgers, and behaves in these ways, one after another.
    Capture(Vec<Behaviour>),
    /// The committee replaces the nodes with new validators, which take the next free numbers.
    Rotate,
    /// A new ledger of this kind joins, and takes the next free number.
    Join(Kind),
    /// The committee switches to the next rules.
    Switch,
}

impl Action {
    /// Whether it is a decision of the committee, which ends when every ledger has carried it out.
    pub fn is_committee_change(&self) -> bool {
        matches!(self, Self::Rotate | Self::Join(_) | Self::Switch)
    }
}

/// How slow a node is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Throttle {
    /// The share of each 100 ms in which it may run.
    pub cpu: f64,
    /// What is added to every sync.
    pub sync: Duration,
    /// The most that it sends to other nodes, and the most that it receives from them.
    pub bytes_per_s: Option<u64>,
}

impl Throttle {
    /// Not slow at all.
    pub const NONE: Self = Self { cpu: 1.0, sync: Duration::ZERO, bytes_per_s: None };
}

/// How hostile users attack.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Abuse {
    /// What they do, all at once.
    pub behaviours: Vec<Behaviour>,
    /// Requests a second, for each behaviour and ledger.
    pub rate: f64,
    /// How many funded accounts they have on each ledger.
    pub accounts: u64,
    /// Where their messages go.
    pub to: Vec<LedgerId>,
}

/// What a killed node finds when it starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// Its data, as it was.
    Kept,
    /// Nothing.
    Empty,
    /// A copy taken this long before the kill.
    Stale(Duration),
    /// Its data, with a few bits flipped.
    Damaged,
}

impl Fault {
    /// What `pick` draws from: whole ledgers if the action is aimed at ledgers, and otherwise single nodes.
    /// An agent and its database are drawn together.
    pub fn targets(&self) -> Vec<&[NodeName]> {
        let is_on_ledgers = matches!(self.action, Action::Capture(_) | Action::Abuse(_));
        targets(&self.who, is_on_ledgers || self.busiest)
    }

    /// When each occurrence begins, in a scenario whose phases last `length`.
    pub fn starts(&self, length: Duration) -> impl Iterator<Item = Duration> {
        let again = move |&at: &Duration| Some(at + self.every?).filter(|&next| next < length);
        std::iter::successors(Some(self.at), again)
    }
}

fn targets(who: &[NodeName], whole_ledgers: bool) -> Vec<&[NodeName]> {
    let together = |a: &_, b: &_| match (a, b) {
        (NodeName::Replica(a, _), NodeName::Replica(b, _)) => whole_ledgers && a == b,
        (NodeName::Replica(a, _), NodeName::Database(b) | NodeName::Chain(b)) => a == b,
        _ => false,
    };
    who.chunk_by(together).collect()
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Verb {
    Kill,
    Failover,
    Pause,
    Partition,
    Delay,
    Throttle,
    Byzantine,
    Abuse,
    Capture,
    Rotate,
    Join,
    Switch,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum DiskKey {
    Kept,
    Empty,
    Stale,
    Damaged,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FaultKeys {
    at: Spanned<f64>,
    seconds: Key<f64>,
    every: Key<f64>,
    #[serde(rename = "do")]
    verb: Spanned<Verb>,
    who: Key<Vec<Spanned<String>>>,
    kind: Key<Kind>,
    pick: Key<usize>,
    busiest: Key<bool>,
    comes_back: Key<bool>,
    disk: Option<Spanned<DiskKey>>,
    stale_s: Key<f64>,
    from: Key<Vec<Spanned<String>>>,
    one_way: Key<bool>,
    ms: Key<f64>,
    jitter_ms: Key<f64>,
    behaviour: Key<Vec<Behaviour>>,
    cpu: Key<f64>,
    sync_ms: Key<f64>,
    mbit: Key<f64>,
    rate: Key<f64>,
    accounts: Key<u64>,
    to: Key<Vec<Spanned<u16>>>,
}

/// Checks the faults. They may name the validators that a rotation brings in, and the ledgers that join.
pub(super) fn faults(
    keys: &[FaultKeys],
    size: Size,
    length: Duration,
) -> Result<Vec<Fault>, SpannedError> {
    let mut grown = size;
    grown.ledgers += joins(keys, size, length)?.len() as u16;
    for rotation in keys.iter().filter(|keys| *keys.verb.get_ref() == Verb::Rotate) {
        let fault = rotation.check(Size { validators: u16::MAX, ..size }, length)?;
        let newcomers = u16::try_from(fault.pick * fault.starts(length).count());
        grown.validators = grown.validators.saturating_add(newcomers.unwrap_or(u16::MAX));
    }
    // Hostile users have funded accounts only on the ledgers of genesis.
    let size_for =
        |keys: &FaultKeys| if *keys.verb.get_ref() == Verb::Abuse { size } else { grown };
    keys.iter().map(|keys| keys.check(size_for(keys), length)).collect()
}

/// When each ledger joins, and its kind, in order.
pub(super) fn joins(
    keys: &[FaultKeys],
    size: Size,
    length: Duration,
) -> Result<Vec<(Duration, Kind)>, SpannedError> {
    let mut times = Vec::new();
    for join in keys.iter().filter(|keys| *keys.verb.get_ref() == Verb::Join) {
        let kind = join.kind.as_ref().map_or(Kind::Reference, |it| *it.get_ref());
        times.extend(join.check(size, length)?.starts(length).map(|at| (at, kind)));
        if times.len() > MAX_JOINS {
            return Err(SpannedError::at(
                join.verb.span(),
                format!("more than {MAX_JOINS} ledgers join"),
            ));
        }
    }
    times.sort_by_key(|&(at, _)| at);
    Ok(times)
}

impl FaultKeys {
    fn check(&self, size: Size, length: Duration) -> Result<Fault, SpannedError> {
        self.refuse_strays()?;
        let who = match (&self.who, self.verb.get_ref()) {
            (Some(names), Verb::Failover) => self.primaries(size, size.resolve(names)?)?,
            (Some(names), _) => size.resolve(names)?,
            (None, Verb::Join | Verb::Switch) => Vec::new(),
            (None, _) => return Err(SpannedError::at(self.verb.span(), "this fault needs `who`")),
        };
        let whole_ledgers = matches!(self.verb.get_ref(), Verb::Capture | Verb::Abuse);
        let busiest = is_set(&self.busiest);
        if busiest && who.iter().any(|&node| ledger_of(node).is_none()) {
            return Err(SpannedError::at(self.who_span(), "`busiest` chooses among ledgers"));
        }
        let targets = targets(&who, whole_ledgers || busiest);
        let pick =
            if who.is_empty() { 0 } else { or(&self.pick, targets.len(), 1..=targets.len())? };
        let action = self.action(size, &who, pick)?;
        size.kinds
            .check_fault(&action, &who)
            .map_err(|why| SpannedError::at(self.who_span(), why))?;
        let is_ledger = |nodes: &&[NodeName]| {
            matches!(nodes[0], NodeName::Replica(..)) && nodes.len() == usize::from(size.replicas)
        };
        if whole_ledgers && !targets.iter().all(is_ledger) {
            return Err(SpannedError::at(self.who_span(), "this fault is aimed at whole ledgers"));
        }
        let fault = Fault {
            at: Duration::from_secs_f64(bounded(&self.at, 0.0..=length.as_secs_f64())?),
            lasts: seconds(&self.seconds)?,
            every: seconds(&self.every)?,
            action,
            who,
            pick,
            busiest,
        };
        match &self.every {
            Some(every) if fault.starts(length).nth(MAX_REPETITIONS).is_some() => Err(
                SpannedError::at(every.span(), format!("more than {MAX_REPETITIONS} repetitions")),
            ),
            _ => Ok(fault),
        }
    }

    /// The databases among `named`, which may have their agents beside them and nothing else.
    fn primaries(&self, size: Size, named: Vec<NodeName>) -> Result<Vec<NodeName>, SpannedError> {
        let has_database =
            |node| ledger_of(node).is_some_and(|it| named.contains(&NodeName::Database(it)));
        if let Some(other) = named.iter().find(|&&node| !has_database(node)) {
            let why = format!("only a PostgreSQL database fails over, and {other} is none");
            return Err(SpannedError::at(self.who_span(), why));
        } else if size.standbys == 0 {
            let why = "a failover needs `standbys` under [network]";
            return Err(SpannedError::at(self.who_span(), why));
        }
        Ok(named.into_iter().filter(|node| matches!(node, NodeName::Database(_))).collect())
    }

    fn who_span(&self) -> std::ops::Range<usize> {
        self.who.as_ref().map_or(self.verb.span(), Spanned::span)
    }

    /// A key that means nothing for this verb is a mistake, not something to ignore.
    fn refuse_strays(&self) -> Result<(), SpannedError> {
        fn stray<T>(key: &Key<T>, belongs: bool, home: &str) -> Result<(), SpannedError> {
            match key {
                Some(key) if !belongs => {
                    Err(SpannedError::at(key.span(), format!("this key goes only with {home}")))
                }
                _ => Ok(()),
            }
        }
        let verb = *self.verb.get_ref();
        let stale = matches!(self.disk.as_ref().map(Spanned::get_ref), Some(DiskKey::Stale));
        let is_aimed = !matches!(verb, Verb::Join | Verb::Switch);
        stray(&self.who, is_aimed, "a fault that is aimed at nodes")?;
        stray(&self.pick, is_aimed, "a fault that is aimed at nodes")?;
        stray(&self.busiest, self.pick.is_some(), "`pick`")?;
        let promotes = verb == Verb::Failover && self.seconds.is_some();
        stray(&self.comes_back, promotes, "a `failover` that has `seconds`")?;
        stray(&self.kind, verb == Verb::Join, "`join`")?;
        stray(&self.disk, verb == Verb::Kill, "`kill`")?;
        stray(&self.stale_s, stale, "`disk = \"stale\"`")?;
        stray(&self.from, matches!(verb, Verb::Partition | Verb::Delay), "`partition` or `delay`")?;
        stray(&self.one_way, verb == Verb::Partition, "`partition`")?;
        for key in [&self.cpu, &self.sync_ms, &self.mbit] {
            stray(key, verb == Verb::Throttle, "`throttle`")?;
        }
        stray(&self.rate, verb == Verb::Abuse, "`abuse`")?;
        stray(&self.accounts, verb == Verb::Abuse, "`abuse`")?;
        stray(&self.to, verb == Verb::Abuse, "`abuse`")?;
        stray(&self.ms, verb == Verb::Delay, "`delay`")?;
        stray(&self.jitter_ms, verb == Verb::Delay, "`delay`")?;
        stray(
            &self.behaviour,
            matches!(verb, Verb::Byzantine | Verb::Capture | Verb::Abuse),
            "`byzantine`, `capture` or `abuse`",
        )?;
        stray(
            &self.seconds,
            !matches!(verb, Verb::Rotate | Verb::Capture | Verb::Join | Verb::Switch),
            "a fault that can end",
        )
    }

    fn action(&self, size: Size, who: &[NodeName], pick: usize) -> Result<Action, SpannedError> {
        let from = self.from.as_ref().map(|names| size.resolve(names)).transpose()?;
        let millis = |key| or(key, 0.0, 0.0..=600e3).map(|ms| Duration::from_secs_f64(ms / 1e3));
        Ok(match self.verb.get_ref() {
            Verb::Kill => Action::Kill(self.disk()?),
            Verb::Failover => Action::Failover { comes_back: is_set(&self.comes_back) },
            Verb::Pause => Action::Pause,
            Verb::Switch => Action::Switch,
            Verb::Join => {
                Action::Join(self.kind.as_ref().map_or(Ok(Kind::Reference), kinds::playable)?)
            }
            Verb::Partition => Action::Partition { from, one_way: is_set(&self.one_way) },
            Verb::Delay if self.ms.is_none() && self.jitter_ms.is_none() => {
                return Err(SpannedError::at(self.verb.span(), "`delay` needs `ms`"));
            }
            Verb::Delay => {
                Action::Delay { from, by: millis(&self.ms)?, jitter: millis(&self.jitter_ms)? }
            }
            Verb::Throttle
                if [&self.cpu, &self.sync_ms, &self.mbit].iter().all(|it| it.is_none()) =>
            {
                return Err(SpannedError::at(
                    self.verb.span(),
                    "`throttle` needs `cpu`, `sync_ms` or `mbit`",
                ));
            }
            Verb::Throttle => {
                let mbit = self.mbit.as_ref().map(|it| bounded(it, 0.001..=1e6)).transpose()?;
                Action::Throttle(Throttle {
                    cpu: or(&self.cpu, 1.0, 0.01..=1.0)?,
                    sync: millis(&self.sync_ms)?,
                    bytes_per_s: mbit.map(|mbit| (mbit * 125_000.0) as u64),
                })
            }
            Verb::Byzantine => Action::Byzantine(self.behaviours(who, pick)?),
            Verb::Abuse => Action::Abuse(self.abuse(size, who)?),
            Verb::Capture => Action::Capture(self.behaviours_among(&Behaviour::OF_CAPTURE)?),
            Verb::Rotate if who.iter().all(|node| matches!(node, NodeName::Validator(_))) => {
                Action::Rotate
            }
            Verb::Rotate => {
                return Err(SpannedError::at(self.who_span(), "only validators rotate"));
            }
        })
    }

    fn abuse(&self, size: Size, who: &[NodeName]) -> Result<Abuse, SpannedError> {
        let rate = self
            .rate
            .as_ref()
            .ok_or_else(|| SpannedError::at(self.verb.span(), "`abuse` needs a `rate`"))?;
        let mut to = Vec::from_iter((0..size.ledgers).map(LedgerId));
        if let Some(key) = &self.to {
            let ledger = |it| bounded(it, 0..=size.ledgers - 1).map(LedgerId);
            to = key.get_ref().iter().map(ledger).collect::<Result<_, _>>()?;
            if who.iter().any(|node| to.iter().all(|&it| *node == NodeName::Replica(it, 0))) {
                return Err(SpannedError::at(
                    key.span(),
                    "each attacked ledger needs another ledger to send to",
                ));
            }
        }
        Ok(Abuse {
            behaviours: self.behaviours_among(&Behaviour::OF_USERS)?,
            rate: bounded(rate, 0.001..=1e7)?,
            accounts: or(&self.accounts, 1, 1..=100_000)?,
            to,
        })
    }

    fn disk(&self) -> Result<Disk, SpannedError> {
        let age = self.stale_s.as_ref().map_or(Ok(Duration::from_secs(5)), moment)?;
        Ok(match self.disk.as_ref().map(Spanned::get_ref) {
            None | Some(DiskKey::Kept) => Disk::Kept,
            Some(DiskKey::Empty) => Disk::Empty,
            Some(DiskKey::Stale) => Disk::Stale(age),
            Some(DiskKey::Damaged) => Disk::Damaged,
        })
    }

    fn behaviour_key(&self) -> Result<&Spanned<Vec<Behaviour>>, SpannedError> {
        let key = self.behaviour.as_ref().filter(|key| !key.get_ref().is_empty());
        key.ok_or_else(|| SpannedError::at(self.verb.span(), "this fault needs a `behaviour` list"))
    }

    fn behaviours_among(&self, known: &[Behaviour]) -> Result<Vec<Behaviour>, SpannedError> {
        let key = self.behaviour_key()?;
        match key.get_ref().iter().find(|it| !known.contains(it)) {
            Some(odd) => {
                Err(SpannedError::at(key.span(), format!("this fault has no behaviour `{odd}`")))
            }
            None => Ok(key.get_ref().clone()),
        }
    }

    fn behaviours(&self, who: &[NodeName], pick: usize) -> Result<Vec<Behaviour>, SpannedError> {
        let key = self.behaviour_key()?;
        let listed = key.get_ref();
        for (turn, &node) in who
            .iter()
            .enumerate()
            .filter(|it| !matches!(it.1, NodeName::Database(_) | NodeName::Chain(_)))
        {
            // After a draw, any behaviour may fall to any node.
            let possible =
                if pick < who.len() { listed } else { &listed[turn % listed.len()..][..1] };
            if let Some(odd) = possible.iter().find(|it| !Behaviour::open_to(node).contains(it)) {
                return Err(SpannedError::at(
                    key.span(),
                    format!("{node} has no behaviour `{odd}`"),
                ));
            }
        }
        Ok(listed.clone())
    }
}
