//! A change of the committee's members: the flags that request it, and the summary shown to those
//! who sign it.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tidewater_deploy::Names;
use tidewater_net::{ValidatorEntry, versioned_toml};
use tidewater_protocol::{Digest, Encode, faults, quorum};

use crate::table::Table;

#[derive(clap::Args)]
pub struct ChangeArgs {
    /// The validators to remove, like validator/7 or validator/0..12. A range a..b includes both
    /// ends
    #[arg(long, value_name = "NAMES", num_args = 1..)]
    remove: Vec<Names>,

    /// The validators to add, as files that `tidewater committee candidate` wrote
    #[arg(long, value_name = "FILE", num_args = 1..)]
    add: Vec<PathBuf>,
}

impl ChangeArgs {
    /// Returns the members after the change. New members take the removed members' indices first,
    /// so that the others keep theirs.
    pub fn apply_to(&self, sitting: &[ValidatorEntry]) -> Result<Vec<ValidatorEntry>> {
        let removed = Vec::from_iter(self.remove.iter().flat_map(|it| &it.0));
        for name in &removed {
            let sits = sitting.iter().any(|it| it.name == **name);
            ensure!(
                sits,
                "{name} is not in the committee: `tidewater committee show` lists its members"
            );
        }
        let read = |file: &PathBuf| -> Result<ValidatorEntry> {
            versioned_toml::load(file)
                .with_context(|| format!("cannot read a candidate from {}", file.display()))
        };
        let mut added = self.add.iter().map(read).collect::<Result<Vec<_>>>()?.into_iter();
        let index = |it: &ValidatorEntry| match removed.contains(&&it.name) {
            true => added.next(),
            false => Some(it.clone()),
        };
        let mut members = Vec::from_iter(sitting.iter().filter_map(index));
        members.extend(added);
        ValidatorEntry::split(&members)
            .context("the resulting members are not a valid committee")?;
        Ok(members)
    }
}

/// A digest of a member's name, address and all of its keys, for a signer to compare with what the
/// member's own operator was shown.
pub fn fingerprint(ValidatorEntry { name, member, address }: &ValidatorEntry) -> String {
    let entry = (name.to_string(), member, address).to_bytes();
    format!("{:.32}", Digest::tagged("tidewater/member-fingerprint/1", &entry))
}

/// The heading of a table of [`member_row`]s.
pub const MEMBER_COLUMNS: [&str; 5] = ["", "name", "address", "fingerprint", "key"];

/// A member's row, which begins with what becomes of it.
pub fn member_row(verb: &str, it: &ValidatorEntry) -> [String; 5] {
    let key = format!("{:.16}", it.member.key);
    [verb.into(), it.name.to_string(), it.address.clone(), fingerprint(it), key]
}

/// The difference between two committees. A member whose key or address changes both leaves and
/// joins.
#[derive(Serialize)]
pub struct CommitteeDiff {
    leave: Vec<ValidatorEntry>,
    join: Vec<ValidatorEntry>,
    members: usize,
    quorum: usize,
    #[serde(skip)]
    faults: [usize; 2],
}

impl CommitteeDiff {
    pub fn between(old: &[ValidatorEntry], new: &[ValidatorEntry]) -> Self {
        let only_in = |one: &[ValidatorEntry], other: &[ValidatorEntry]| {
            one.iter().filter(|it| !other.contains(it)).cloned().collect()
        };
        Self {
            leave: only_in(old, new),
            join: only_in(new, old),
            members: new.len(),
            quorum: quorum(new.len()),
            faults: [faults(old.len()), faults(new.len())],
        }
    }
}

impl fmt::Display for CommitteeDiff {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { leave, join, members, quorum, faults: [before, after] } = self;
        let mut table = Table::new(MEMBER_COLUMNS).left_aligned();
        leave.iter().for_each(|it| table.row(member_row("leaves", it)));
        join.iter().for_each(|it| table.row(member_row("joins", it)));
        if !leave.is_empty() || !join.is_empty() {
            writeln!(f, "{table}")?;
        }
        write!(f, "The new committee has {members} members, of whom {quorum} must sign")?;
        match before == after {
            true => write!(f, " and {after} may be faulty."),
            false => write!(f, " and {after} may be faulty (currently {before})."),
        }
    }
}
