//! Composes a scenario at random: traffic from a trickle to bursts, several faults at once.
//!
//! Whatever is drawn, the promises must hold, and no second may be much slower than the faults explain.
//! Byzantine nodes stay within what the network tolerates, and so do lost disks, which count as a ledger's one
//! fault. Crashes, pauses, cuts and slowness may go far beyond it, but they end.

use std::fmt::Write;

use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use tidewater_net::NodeName;
use tidewater_protocol::{LedgerId, faults};

use super::Behaviour;
use crate::seed::{Seed, Stream};

/// What any second's p99 may be beyond what the faults explain: a change of leader on two ledgers.
const UNEXPLAINED_P99_MS: u32 = 1000;

/// How large a random scenario's network and load are.
#[derive(Clone, Copy, Debug)]
pub struct Scale {
    ledgers: u16,
    validators: u16,
    accounts: u64,
    /// The usual full load, in messages a second. Bursts are twice that.
    rate: u32,
    /// The checkpoint interval, if not the default.
    checkpoint_ms: Option<u32>,
    /// Whether replicas and relayers may flood, which takes several cores of the attacker's.
    has_floods: bool,
}

impl Scale {
    /// The main job's network and load, for 32 cores.
    pub const FULL: Self = Self {
        ledgers: 6,
        validators: 40,
        accounts: 2_000_000,
        rate: 20_000,
        checkpoint_ms: None,
        has_floods: true,
    };

    /// A network and a load that fit 8 cores.
    pub const SMALL: Self = Self {
        ledgers: 3,
        validators: 10,
        accounts: 60_000,
        rate: 3_000,
        checkpoint_ms: Some(60),
        has_floods: false,
    };

    /// The number of the first validator that never lies.
    fn first_honest(self) -> u16 {
        faults(self.validators.into()) as u16
    }

    /// The number of the first validator that a rotation replaces.
    fn first_rotated(self) -> u16 {
        self.validators - self.validators / 4
    }
}

/// The text of the scenario that `seed` stands for.
pub fn random(seed: Seed, scale: Scale) -> String {
    let draws = seed.stream("scenario", 0);
    let mut author = Generator { scale, draws, text: String::new(), length: 0 };
    let Scale { ledgers, validators, accounts, .. } = scale;
    author.line(format_args!("about = \"Composed at random from seed {seed}.\""));
    author.line(format_args!("\n[network]\nledgers = {ledgers}\nvalidators = {validators}"));
    author.line("relayers = 4");
    if let Some(checkpoint_ms) = scale.checkpoint_ms {
        author.line(format_args!("checkpoint_ms = {checkpoint_ms}"));
    }
    author.line(format_args!("\n[traffic]\naccounts = {accounts}"));
    for index in 0..author.draws.random_range(2..=4) {
        author.phase(index);
    }
    author.byzantine_nodes();
    if author.draws.random_bool(0.2) {
        author.capture();
    }
    for ledger in 0..author.scale.ledgers {
        author.weak_replica(ledger);
    }
    for _ in 0..author.draws.random_range(3..=6) {
        author.mishap();
    }
    author.line("\n[expect]\nevidence = 0");
    author.line(format_args!("unexplained_p99_ms = {UNEXPLAINED_P99_MS}"));
    author.text
}

struct Generator {
    scale: Scale,
    draws: Stream,
    text: String,
    /// The phases' seconds so far.
    length: u32,
}

impl Generator {
    fn line(&mut self, line: impl std::fmt::Display) {
        writeln!(self.text, "{line}").expect("a string takes any text");
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.draws).expect("there is a choice")
    }

    fn phase(&mut self, index: u32) {
        let seconds = self.draws.random_range(6..=12);
        self.length += seconds;
        let full = self.scale.rate;
        let rate = self.one_of(&[3, 200, full / 4, full, full, 2 * full]);
        self.line(format_args!("\n[[phase]]\nname = \"phase-{index}\""));
        self.line(format_args!("seconds = {seconds}\nrate = {rate}"));
        let large = "payload = { median = 2_000, p99 = 30_000, max = 65_000 }";
        let ramp_up = format!("ramp_to = {}", full * 3 / 2);
        let to_last = format!("to = [{}]", self.scale.ledgers - 1);
        let twists: [&[&str]; 9] = [
            &["ramp_to = 0", &ramp_up],
            &["account_skew = 0", "account_skew = 3"],
            &["lane_skew = 0", "lane_skew = 4", &to_last, "from = [0, 1]"],
            &["mix = { call = 1.0 }", "mix = { transfer = 0.3, notice = 0.4, call = 0.3 }"],
            &["payload = { median = 0 }", if rate <= 200 { large } else { "batch = 3" }],
            &["refused = 0.2"],
            &["resubmitted = 0.3"],
            &["invalid = 0.05"],
            &["polls = 0.5"],
        ];
        let mut chosen = Vec::new();
        for choices in twists {
            if self.draws.random_bool(0.25) {
                chosen.push(self.one_of(choices));
            }
        }
        if chosen.contains(&large) {
            chosen.retain(|twist| !twist.starts_with("ramp_to"));
        } else if !chosen.contains(&"batch = 3") && self.draws.random_bool(0.2) {
            chosen.push(self.one_of(&["batch = 50", "batch = 2_000"]));
        }
        chosen.into_iter().for_each(|twist| self.line(twist));
    }

    /// Opens a fault's table. One that `ends` may outlast the phases. An attack that does not
    /// begins in their first half, since an attacker that finds no time to act fails the run.
    fn fault(&mut self, verb: &str, who: &str, ends: bool) {
        let latest = if ends || verb == "rotate" { self.length - 4 } else { self.length / 2 };
        let at = self.draws.random_range(0..latest);
        self.line(format_args!("\n[[fault]]\nat = {at}\ndo = \"{verb}\"\nwho = [\"{who}\"]"));
        if ends {
            let seconds = self.one_of(&[0.3, 1.0, 3.0, 6.0, 12.0]);
            self.line(format_args!("seconds = {seconds:.1}"));
        }
    }

    /// Lists at most `count` of `choices`, in any order.
    fn behaviours(&mut self, choices: &[Behaviour], count: usize) {
        let mut names = Vec::from_iter(choices.iter().map(Behaviour::to_string));
        names.shuffle(&mut self.draws);
        names.truncate(count);
        self.line(format_args!("behaviour = {names:?}"));
    }

    fn byzantine(&mut self, who: &str, role: NodeName) {
        self.fault("byzantine", who, false);
        let mut choices = Behaviour::open_to(role).to_vec();
        let may_flood = self.scale.has_floods || matches!(role, NodeName::Validator(_));
        choices.retain(|behaviour| {
            may_flood || !matches!(behaviour, Behaviour::Flood | Behaviour::Junk)
        });
        self.behaviours(&choices, usize::MAX);
    }

    /// Captures the last ledger. Later draws leave it out, since they would only hinder the attacker.
    fn capture(&mut self) {
        self.scale.ledgers -= 1;
        self.fault("capture", &format!("ledger/{}", self.scale.ledgers), false);
        // An outage can delay the attacker's start, and a later behaviour would then get no time.
        self.behaviours(&Behaviour::OF_CAPTURE, 1);
    }

    fn byzantine_nodes(&mut self) {
        if self.draws.random_bool(0.7) {
            let most = self.scale.first_honest() - 1;
            let last = self.one_of(&[most / 3, most, most]);
            self.byzantine(&format!("validator/0..{last}"), NodeName::Validator(0));
        }
        if self.draws.random_bool(0.7) {
            self.byzantine("relayer/0..2", NodeName::Relayer(0));
        }
        if self.draws.random_bool(0.25) {
            let (first, last) = (self.scale.first_rotated(), self.scale.validators - 1);
            self.fault("rotate", &format!("validator/{first}..{last}"), false);
        }
    }

    /// At most one replica of a ledger lies or forgets.
    fn weak_replica(&mut self, ledger: u16) {
        let who = format!("ledger/{ledger}/{}", self.draws.random_range(0..4));
        match self.draws.random_range(0..5) {
            0 => self.byzantine(&who, NodeName::Replica(LedgerId(ledger), 0)),
            1 => self.kill(&who, &["empty", "stale", "damaged"]),
            _ => {}
        }
    }

    fn kill(&mut self, who: &str, disks: &[&str]) {
        self.fault("kill", who, true);
        let disk = self.one_of(disks);
        self.line(format_args!("disk = \"{disk}\""));
    }

    fn mishap(&mut self) {
        let (scale, replica) = (self.scale, self.draws.random_range(0..4));
        let whole = format!("ledger/{}", self.draws.random_range(0..scale.ledgers));
        let column = format!("ledger/0..{}/{replica}", scale.ledgers - 1);
        let leaders = format!("ledger/0..{}/0", scale.ledgers - 1);
        let one = format!("validator/{}", scale.validators / 2);
        let many = format!("validator/{}..{}", scale.first_honest(), scale.first_rotated() - 1);
        let who = self.one_of(&[&many, &one, "relayer/3", &whole, &column, &leaders]);
        match self.draws.random_range(0..8) {
            5 | 7 => {
                self.fault("throttle", who, true);
                let slowness = self.one_of(&["cpu = 0.2", "sync_ms = 80", "mbit = 20"]);
                self.line(slowness);
            }
            6 => {
                self.fault("abuse", &whole, false);
                self.behaviours(&Behaviour::OF_USERS, 3);
                let to = Vec::from_iter(0..scale.ledgers);
                self.line(format_args!("rate = 20\naccounts = 10\nto = {to:?}"));
            }
            0 | 1 if who.starts_with("ledger") => self.kill(who, &["kept"]),
            0 | 1 => self.kill(who, &["kept", "empty", "stale", "damaged"]),
            2 => self.fault("pause", who, true),
            3 => {
                self.fault("partition", who, true);
                let one_way = self.draws.random_bool(0.3);
                self.line(format_args!("one_way = {one_way}"));
            }
            _ => {
                self.fault("delay", who, true);
                let (ms, jitter_ms) = (self.one_of(&[5, 40, 150]), self.one_of(&[0, 20]));
                self.line(format_args!("ms = {ms}\njitter_ms = {jitter_ms}"));
            }
        }
    }
}
