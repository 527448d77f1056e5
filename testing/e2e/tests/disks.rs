//! A replica whose disk is damaged or full, as a real process. Afterwards the ledger must be able
//! to depend on it.
#![allow(clippy::unwrap_used)]

mod driver;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use driver::{OPENING_BALANCE, SMALL, Up, Workspace, eur, eventually, play};
use tidewater_deploy::Host;
use tidewater_net::{NodeName, checksummed_file};

const VICTIM: &str = "ledger/0/0";

fn victim() -> NodeName {
    VICTIM.parse().unwrap()
}

fn pay(workspace: &Workspace) {
    workspace.send("transfer --from 0/1 --to 1/1 --amount 0.01");
}

/// A network that has carried three payments, with the victim stopped.
fn prepare(workspace: &Workspace) -> (Up, Host) {
    let up = workspace.up(SMALL);
    (0..3).for_each(|_| pay(workspace));
    workspace.run(&format!("nodes stop {VICTIM}"));
    (up, workspace.host())
}

/// Starts the victim and then stops another, so that nothing is final without the victim's vote.
fn rely_on_the_victim(workspace: &Workspace) {
    workspace.run(&format!("nodes start {VICTIM}"));
    rely_on_the_running_victim(workspace);
}

fn rely_on_the_running_victim(workspace: &Workspace) {
    pay(workspace);
    workspace.run("nodes stop ledger/0/1");
    pay(workspace);
    workspace.wait_for("balance 0/1", "/balances/EUR", eur(OPENING_BALANCE - 5));
    workspace.wait_for("balance 1/1", "/balances/EUR", eur(OPENING_BALANCE + 5));
}

fn files(folder: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

/// Flips a bit in every 500 bytes of each file, from the `first` on.
fn damage(folder: &Path, first: usize) {
    for file in files(folder) {
        let mut bytes = fs::read(&file).unwrap();
        bytes.iter_mut().skip(first).step_by(500).for_each(|byte| *byte ^= 1);
        fs::write(file, bytes).unwrap();
    }
}

#[test]
fn a_corrupt_store_is_quarantined_and_taken_from_the_peers() {
    let workspace = Workspace::new();
    let (_up, host) = prepare(&workspace);
    damage(&host.data(victim()).join("store"), 20);
    rely_on_the_victim(&workspace);
    assert!(fs::read_to_string(host.log(victim())).unwrap().contains("is corrupt"));
}

#[test]
fn a_flipped_bit_on_each_of_three_running_replicas_is_found_reported_and_repaired() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    (0..3).for_each(|_| pay(&workspace));
    let (host, victims) = (workspace.host(), ["ledger/0/0", "ledger/0/1", "ledger/0/2"]);
    let store = |victim: &str| host.data(victim.parse().unwrap()).join("store");
    for (victim, name) in victims.into_iter().zip(["history-1-1", "blocks-0-1-0", "identity-0"]) {
        let file = fs::File::options().read(true).write(true).open(store(victim).join(name));
        let (file, mut byte) = (file.unwrap(), [0]);
        file.read_exact_at(&mut byte, 30).unwrap();
        file.write_all_at(&[byte[0] ^ 1], 30).unwrap();
    }
    for victim in victims {
        eventually(|| workspace.metric(victim, "storage_damage_total") == Some(1));
        let is_live = |file: PathBuf| !file.to_string_lossy().contains("damaged-");
        eventually(|| files(&store(victim)).all(is_live));
        let log = fs::read_to_string(host.log(victim.parse().unwrap())).unwrap();
        assert!(log.contains("is corrupt"), "{log}");
    }
    workspace.run("nodes stop ledger/0/3");
    pay(&workspace);
    workspace.wait_for("balance 0/1", "/balances/EUR", eur(OPENING_BALANCE - 4));
    workspace.wait_for("balance 1/1", "/balances/EUR", eur(OPENING_BALANCE + 4));
}

/// By then the first blocks are pruned, and one sound replica cannot vouch for a snapshot alone.
#[test]
fn a_ledger_that_has_pruned_survives_damage_on_three_replicas_as_do_the_other_roles() {
    play(
        "network = { ledgers = 2, validators = 4, relayers = 2, retention_s = 6 }
         traffic.accounts = 2000
         phase = [{ name = 'beyond a snapshot', seconds = 36, rate = 4000 }]
         expect.evidence = 0
         [[fault]]
         at = 32
         seconds = 1
         do = 'kill'
         who = ['ledger/0/0..2', 'validator/0', 'relayer/0']
         disk = 'damaged'",
    );
}

#[test]
fn a_corrupt_journal_of_votes_is_treated_as_a_lost_one() {
    // From the start, so that nothing is left, and from further on, so that it is an older one.
    for first in [20, 20_000] {
        let workspace = Workspace::new();
        let (_up, host) = prepare(&workspace);
        damage(&host.data(victim()).join("engine"), first);
        let joins = || fs::read_to_string(host.log(victim())).unwrap().matches("; voting").count();
        let before = joins();
        workspace.run(&format!("nodes start {VICTIM}"));
        // Without its log, it may rejoin unaided only while the other three run.
        eventually(|| joins() > before);
        rely_on_the_running_victim(&workspace);
    }
}

#[test]
fn a_replica_that_cannot_write_stops_says_why_and_returns_when_there_is_room() {
    let workspace = Workspace::new();
    let (_up, host) = prepare(&workspace);
    // A limit on the size of files is the full disk that needs no privileges.
    for blocks in [1, 1024] {
        let script =
            format!("trap '' XFSZ; ulimit -f {blocks}; exec \"$0\" replica --config \"$1\"");
        let mut replica = Command::new("sh");
        replica
            .args(["-c", &script, env!("CARGO_BIN_EXE_e2e_tidewater")])
            .arg(host.config(victim()));
        let ended = replica.output().unwrap();
        let said = String::from_utf8_lossy(&ended.stderr);
        let last = said.lines().last().unwrap_or_default();
        assert!(ended.status.code() == Some(1) && last.contains("File too large"), "{said}");
        assert!(!said.contains("panicked"), "{said}");
    }
    rely_on_the_victim(&workspace);
}

#[test]
fn every_role_refuses_a_file_of_an_unknown_version_and_leaves_it_as_it_is() {
    let workspace = Workspace::new();
    drop(workspace.up(SMALL));
    let (host, newer) = (workspace.host(), checksummed_file::encode(99, &0u8));
    let network = fs::read_to_string(host.folder().join("network.toml")).unwrap();
    let network = network.replacen("version = 3", "version = 99", 1);
    let config = fs::read_to_string(host.folder().join("validator-1.toml")).unwrap();
    let config = config.replacen("version = 1", "version = 99", 1);
    let cases = [
        ("validator/0", "latest", &newer[..]),
        ("validator/1", "../../validator-1.toml", config.as_bytes()),
        ("relayer/0", "a.evidence", &newer),
        ("ledger/0/0", "../../network.toml", network.as_bytes()),
    ];
    for (node, file, contents) in cases {
        let (name, role) = (node.parse().unwrap(), tidewater_deploy::role(node.parse().unwrap()));
        let file = host.data(name).join(file);
        fs::write(&file, contents).unwrap();
        let folder = || {
            BTreeMap::from_iter(files(&host.data(name)).map(|it| (it.clone(), fs::read(it).ok())))
        };
        let before = folder();
        workspace.assert_fails(
            &format!("{role} --config {}", host.config(name).display()),
            "has version 99",
        );
        assert_eq!(fs::read(file).unwrap(), contents);
        assert!(folder() == before, "{node} has changed its folder");
    }
}
