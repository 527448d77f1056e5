//! The file in which a ledger's governors collect their signatures on a revision of its keys, and the
//! summary shown to all who sign or endorse it.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_net::{durable_file, versioned_toml};
use tidewater_protocol::{Digest, Genesis, NetworkId, Revision, Signature, Terms, VerifyingKey};

use crate::names;
use crate::table::Table;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RevisionFile {
    network: NetworkId,
    revision: Revision,
}

pub fn save(revision: &Revision, network: NetworkId, path: &Path) -> Result<()> {
    let text = versioned_toml::to_string(&RevisionFile { network, revision: revision.clone() })?;
    durable_file::create(path, text.as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Reads a revision that is of this network. It verifies nothing else.
pub fn load(path: &Path, network: NetworkId) -> Result<Revision> {
    let file: RevisionFile = versioned_toml::load(path)
        .with_context(|| format!("cannot read a revision from {}", path.display()))?;
    ensure!(file.network == network, "{} is for another network, {}", path.display(), file.network);
    Ok(file.revision)
}

/// Reads a revision whose terms follow those in `genesis`, and drops its invalid signatures.
pub fn load_next(path: &Path, genesis: &Genesis) -> Result<Revision> {
    let mut revision = load(path, genesis.network)?;
    let Revision { terms, approvals, acceptances } = &mut revision;
    let current = genesis.terms(terms.ledger)?;
    ensure!(
        terms.number > current.number,
        "{} is revision {}, and ledger {} has reached revision {} already. For another change, make a new one",
        path.display(),
        terms.number,
        names::ledger(terms.ledger),
        current.number
    );
    terms
        .check_follows(&current)
        .with_context(|| format!("{} cannot take effect", path.display()))?;
    keep_valid(approvals, &current.keys.governors, terms.digest(genesis.network));
    keep_valid(acceptances, &terms.keys.governors, terms.acceptance(genesis.network));
    Ok(revision)
}

fn keep_valid(signatures: &mut Vec<(u16, Signature)>, keys: &[VerifyingKey], digest: Digest) {
    signatures.retain(|(by, signature)| {
        keys.get(usize::from(*by)).is_some_and(|key| key.verify_raw(&digest.0, signature).is_ok())
    });
    signatures.sort_by_key(|(by, _)| *by);
    signatures.dedup_by_key(|(by, _)| *by);
}

/// Reads a revision that has all its signatures, and returns its ledger's revisions up to that one.
pub fn load_signed(path: &Path, genesis: &Genesis) -> Result<Vec<Revision>> {
    let revision = load_next(path, genesis)?;
    let (ledger, tally) =
        (revision.terms.ledger, tally(&revision, &genesis.terms(revision.terms.ledger)?));
    let unsigned = || format!("{} is not fully signed. {tally}", path.display());
    Ok(genesis.revised(&[revision]).ok().with_context(unsigned)?.ring.revisions(ledger).into())
}

/// A sentence on how many signatures `revision` has, and needs.
pub fn tally(revision: &Revision, current: &Terms) -> String {
    format!(
        "It has {} of the {} signatures that it needs from the current governors, and {} of the {} acceptances that it needs from those whom it names.",
        revision.approvals.len(),
        current.keys.governor_quorum,
        revision.acceptances.len(),
        revision.terms.keys.governor_quorum
    )
}

/// Everything in which `terms` differ from the `current` ones.
pub fn describe(current: &Terms, terms: &Terms) -> String {
    let (old, new, name) = (&current.keys, &terms.keys, names::ledger(terms.ledger));
    let mut text = format!("Revision {} of ledger {name}:\n\n", terms.number);
    let mut table = Table::new(["", "holder", "key"]).left_aligned();
    for (role, old, new) in
        [("replica", &old.replicas, &new.replicas), ("governor", &old.governors, &new.governors)]
    {
        for index in (0..old.len().max(new.len())).filter(|it| old.get(*it) != new.get(*it)) {
            for (verb, key) in [("retired", old.get(index)), ("new", new.get(index))] {
                let Some(key) = key else { continue };
                table.row([verb.into(), format!("{role} {index}"), key.to_string()]);
            }
        }
    }
    if (&old.replicas, &old.governors) != (&new.replicas, &new.governors) {
        text += &format!("{table}\n");
    }
    if old.governor_quorum != new.governor_quorum {
        text += &format!(
            "An order needs {} governors, in place of {}.\n",
            new.governor_quorum, old.governor_quorum
        );
    }
    if terms.recovery != current.recovery {
        text +=
            &format!("The recovery {:.16}, which began its era, stays valid.\n", terms.recovery);
    }
    if terms.min_grant != current.min_grant {
        text += &format!("Its grants below number {} are revoked.\n", terms.min_grant);
    }
    if terms.is_leaving && !current.is_leaving {
        text += &format!("Ledger {name} leaves the network. That cannot be undone.\n");
    }
    text
}
