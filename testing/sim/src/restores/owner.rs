//! The steps of a ledger's owner after a loss, and the check by which the ledger may sign again.

use anyhow::{Result, ensure};
use tidewater_agent::hooks::OwnFiles;
use tidewater_agent::{AgentError, ReplayError};
use tidewater_connector::api::ConnectorError;
use tidewater_connector::pb::Memory;
use tidewater_protocol::{Height, LedgerId};
use tidewater_server::copy_check::{Findings, Ground};
use tidewater_server::restore_check::{Finality, Polls, Report, Testimony};

use super::network::{LEDGERS, Network};

/// Replays at most `steps` blocks, after which the command is killed.
pub fn replay(net: &mut Network, id: LedgerId, steps: u64) -> Result<()> {
    if net[id].is_up {
        return Ok(());
    }
    let cancels_conflicts = steps == u64::MAX;
    for _ in 0..steps {
        let copies = net[id].copies.of_block(net[id].chain.len() as u64 + 1);
        let stop = match net[id].replay(&copies, cancels_conflicts) {
            Ok(true) if net[id].is_database() => "replayed steps",
            Ok(true) => "blocks from a mirror",
            Ok(false) => break,
            Err(error) => match error.downcast_ref() {
                Some(AgentError::Connector(ConnectorError::Conflict(_))) => "conflicts in a replay",
                Some(AgentError::Replay(ReplayError::AnotherHistory { .. })) => {
                    "unsigned steps in a backup"
                }
                _ => return Err(error),
            },
        };
        net.note(stop, (id, net[id].chain.len()));
        if !matches!(stop, "replayed steps" | "blocks from a mirror") {
            break;
        }
    }
    net.count_reports(id);
    let store = net[id].store();
    net[id].open(store)
}

/// Gives the word that the store is current, whether or not it is.
pub fn vouch(net: &mut Network, id: LedgerId) {
    net[id].copies.has_word = !net[id].is_up;
}

pub fn open_gate(net: &mut Network, id: LedgerId) {
    net[id].with_database(|it| it.has_replayed = false);
}

/// What the other ledgers say that they have accepted from ledger `id`.
fn testimony(net: &Network, id: LedgerId, all_answer: bool) -> Testimony {
    let mut testimony =
        Testimony { is_overdue: all_answer || net.rng.percent(80), ..Testimony::default() };
    for other in LEDGERS.into_iter().filter(|it| *it != id) {
        // A ledger answers only if it has all that it has accepted.
        let is_whole = net[other].history.missing_from(&net[other].chain).is_empty();
        if !is_whole || !(all_answer || net.rng.percent(80)) {
            testimony.silent.push(other);
            continue;
        }
        let newest = net[other].host().relay_state().light_client(id).into_iter();
        let newest = newest.flat_map(|it| it.trusted_certificates(0..0));
        let newest = newest.max_by_key(|it| it.checkpoint.height);
        let verified = newest.and_then(|it| it.verify(&net.keys.genesis.committee).ok());
        testimony.proofs.extend(verified.map(Finality::Certificate));
    }
    testimony
}

/// Runs the restore check, with the answers of everybody or of some. A ledger that passes it signs again.
pub fn start(net: &mut Network, id: LedgerId, all_answer: bool) -> Result<()> {
    let (ledger, genesis) = (&net[id], &net.keys.genesis);
    if ledger.is_up || net.has_forked {
        return Ok(());
    }
    let (disk, history) = (&ledger.copies.disk, &ledger.history);
    let (mut own, seen) = net.validators.poll((&net.rng, genesis), id, history, all_answer);
    // The ledger's own file can prove a loss, but does not count towards the quorum.
    let finality = disk.last_signed.as_ref().map(|it| history.sign(&it.header).verify(genesis));
    let (finality, memory) = (finality.transpose()?, Memory::FromDisk);
    own.reports.push(Report { signed: None, finality, retired: true, memory });
    let polls = Polls { own, witnesses: testimony(net, id, all_answer), ..Polls::default() };

    let (has, tip) = (|header| ledger.has(header), disk.journal.last_key_value());
    let files = OwnFiles {
        last_signed: disk.last_signed.as_ref().map(|it| it.header.height),
        is_copy: disk.is_copy,
        mark: disk.mark,
        journal_step: tip.map(|it| *it.0),
        store_step: ledger.chain.len() as u64,
        has_word: ledger.copies.has_word,
    };
    let lacks_tip = tip.is_some_and(|it| !has((&it.1.header.checkpoint()).into()));
    let era = ledger.host().header().era;
    let ground = files.ground(lacks_tip);
    if !Findings::new(&polls, era, has).is_current(ground) {
        net.note("refusals to start", id);
        return Ok(());
    }

    let vanished = history.missing_from(&ledger.chain);
    if let Some(first) = vanished.first().map(|it| it.header.height) {
        ensure!(
            files.has_word || disk.is_rolled_back && !disk.is_copy,
            "ledger {id} goes on without its block {first}, with no word and no rollback"
        );
        ensure!(
            seen < first,
            "ledger {id} goes on without its block {first}, and a validator that answers holds header {seen}"
        );
        // A word needs validators with their own logs, so it never undoes a certificate. A rollback does
        // only if a signer has lost its log too.
        let is_certified = vanished.iter().any(|it| it.certificate.get().is_some());
        ensure!(
            !is_certified || disk.is_rolled_back && net.validators.have_forgotten(id),
            "ledger {id} goes on without a certified block"
        );
        // A false word about a copy with its own mark must still meet every other ledger.
        let has_applied_more = |other: LedgerId| {
            let sent = ledger.host().header().lane_head(other).size;
            let applied = net[other].host().header();
            applied.adopted[id.index()] == era && applied.cursor(id) > sent
        };
        ensure!(
            ground != Ground::ConfirmedMove
                || !LEDGERS.into_iter().any(|it| it != id && has_applied_more(it)),
            "ledger {id} passes for moved, and lacks a message that another ledger has applied"
        );
        net.note("forks beyond the fault model", (id, first));
        net.has_forked = true;
        return Ok(());
    }
    match ground {
        Ground::Word => net.note("starts with an operator's word", id),
        Ground::ConfirmedMove => net.note("starts after a move", id),
        Ground::OwnFiles | Ground::None => {}
    }
    net[id].is_up = true;
    net[id].sign()?;
    net.make_block(id)
}

/// Follows the runbook to its end. Only a ledger that lacks a signed block may still be refused.
pub fn follow_runbook(net: &mut Network, id: LedgerId) -> Result<()> {
    // Validators that have lost their logs learn the ledger's newest checkpoint from the others.
    net.vote(id, true);
    replay(net, id, u64::MAX)?;
    start(net, id, true)?;
    let is_whole = net[id].history.missing_from(&net[id].chain).is_empty();
    if !net[id].is_up && is_whole {
        vouch(net, id);
        start(net, id, true)?;
        ensure!(net[id].is_up || net.has_forked, "ledger {id} has lost nothing, and cannot start");
    }
    open_gate(net, id);
    Ok(())
}

/// Has the newest copy of a ledger that is still refused turn up after all.
pub fn find_newest_copy(net: &mut Network, id: LedgerId) -> Result<()> {
    if let Some((store, disk)) = net[id].copies.newest.take().filter(|_| !net.has_forked) {
        net.note(
            "ledgers that only a newer copy could start",
            (id, Height(store.chain.len() as u64)),
        );
        net[id].copies.disk = disk;
        net[id].open(store)?;
        start(net, id, true)?;
        ensure!(net[id].is_up, "ledger {id} cannot start from its newest copy");
    }
    open_gate(net, id);
    Ok(())
}
