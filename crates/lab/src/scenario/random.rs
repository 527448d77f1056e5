//! Composes a full-size scenario at random: traffic from a trickle to bursts, several faults at once.
//!
//! Whatever is drawn, the promises must hold, so the file expects nothing else. Liars stay within
//! what the network tolerates, and so do lost disks, which count as a ledger's one fault. Crashes,
//! pauses and cuts may go far beyond it, but they end.

use std::fmt::Write;

use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use tidewater_proof::LedgerId;
use tidewater_wire::NodeName;

use super::Behaviour;
use crate::seed::{Seed, Stream};

/// The text of the scenario that `seed` stands for.
pub fn random(seed: Seed) -> String {
    let mut author = Author { draws: seed.stream("scenario", 0), text: String::new(), length: 0 };
    author.line(format_args!("about = \"Composed at random from seed {seed}.\""));
    author.line("\n[network]\nrelayers = 4");
    for index in 0..author.draws.random_range(2..=4) {
        author.phase(index);
    }
    author.liars();
    for ledger in 0..6 {
        author.weak_replica(ledger);
    }
    for _ in 0..author.draws.random_range(2..=5) {
        author.mishap();
    }
    author.line("\n[expect]\nevidence = 0");
    author.text
}

struct Author {
    draws: Stream,
    text: String,
    /// The phases' seconds so far.
    length: u32,
}

impl Author {
    fn line(&mut self, line: impl std::fmt::Display) {
        writeln!(self.text, "{line}").expect("a string takes any text");
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.draws).expect("there is a choice")
    }

    fn phase(&mut self, index: u32) {
        let seconds = self.draws.random_range(6..=12);
        self.length += seconds;
        let rate = self.one_of(&[3, 200, 5_000, 20_000, 20_000, 40_000]);
        self.line(format_args!("\n[[phase]]\nname = \"phase-{index}\""));
        self.line(format_args!("seconds = {seconds}\nrate = {rate}"));
        let large = "payload = { median = 2_000, p99 = 30_000, max = 65_000 }";
        let twists: [&[&str]; 9] = [
            &["ramp_to = 0", "ramp_to = 30_000"],
            &["account_skew = 0", "account_skew = 3"],
            &["lane_skew = 0", "lane_skew = 4", "to = [5]", "from = [0, 1]"],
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

    /// Opens a fault's table. One that `ends` may outlast the phases.
    fn fault(&mut self, verb: &str, who: &str, ends: bool) {
        let at = self.draws.random_range(0..self.length - 4);
        self.line(format_args!("\n[[fault]]\nat = {at}\ndo = \"{verb}\"\nwho = [\"{who}\"]"));
        if ends {
            let seconds = self.one_of(&[0.3, 1.0, 3.0, 6.0, 12.0]);
            self.line(format_args!("seconds = {seconds:.1}"));
        }
    }

    fn byzantine(&mut self, who: &str, role: NodeName) {
        self.fault("byzantine", who, false);
        let mut behaviours = Behaviour::open_to(role).to_vec();
        if matches!(role, NodeName::Replica { .. }) {
            // It takes cores and gigabytes from whatever else plays on the machine.
            behaviours.retain(|behaviour| *behaviour != Behaviour::Flood);
        }
        behaviours.shuffle(&mut self.draws);
        let names: Vec<_> = behaviours.iter().map(Behaviour::to_string).collect();
        self.line(format_args!("behaviour = {names:?}"));
    }

    fn liars(&mut self) {
        if self.draws.random_bool(0.7) {
            let last = self.one_of(&[4, 12, 12]);
            self.byzantine(&format!("validator/0..{last}"), NodeName::Validator(0));
        }
        if self.draws.random_bool(0.7) {
            self.byzantine("relayer/0..2", NodeName::Relayer(0));
        }
        if self.draws.random_bool(0.25) {
            self.fault("rotate", "validator/30..39", false);
        }
    }

    /// At most one replica of a ledger lies or forgets.
    fn weak_replica(&mut self, ledger: u16) {
        let who = format!("ledger/{ledger}/{}", self.draws.random_range(0..4));
        match self.draws.random_range(0..6) {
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
        let ledger = self.draws.random_range(0..6);
        let replica = self.draws.random_range(0..4);
        let (whole, column) = (format!("ledger/{ledger}"), format!("ledger/0..5/{replica}"));
        let who = self.one_of(&["validator/13..29", "validator/20", "relayer/3", &whole, &column]);
        match self.draws.random_range(0..7) {
            5 => {
                self.fault("throttle", who, true);
                let slowness = self.one_of(&["cpu = 0.2", "sync_ms = 80", "mbit = 20"]);
                self.line(slowness);
            }
            6 => {
                self.fault("abuse", &whole, true);
                let behaviours = Behaviour::OF_USERS.choose_multiple(&mut self.draws, 3);
                let names = Vec::from_iter(behaviours.map(Behaviour::to_string));
                self.line(format_args!("behaviour = {names:?}\nrate = 20\naccounts = 10"));
            }
            0 | 1 if who.starts_with("ledger") => self.kill(who, &["kept"]),
            0 | 1 => self.kill(who, &["kept", "empty", "stale"]),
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
