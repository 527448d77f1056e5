//! Evidence about a ledger whose keys are revised, retired or lost.

use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use serde_json::json;
use tidewater_byzantine::forgery;
use tidewater_net::keyfile;
use tidewater_protocol::*;

use crate::colluding_validators::ColludingValidators;
use crate::driver::{LONG_TIMEOUT, SMALL, Workspace, eventually};
use crate::{await_offence, pay, vote_key};

fn key_file(workspace: &Workspace, index: u16, suffix: &str) -> PathBuf {
    workspace.path(format!(".tidewater/hosts/local/keys/ledger-0-{index}.identity.key{suffix}"))
}

/// `header`, signed by the keys that three of london's replicas have in the files with this `suffix`.
fn signed(workspace: &Workspace, header: Header, suffix: &str) -> SignedHeader {
    let key = |index| keyfile::read_signing_key(&key_file(workspace, index, suffix)).unwrap();
    let signatures = (0..3).map(|index| (index, header.sign(&key(index)))).collect();
    SignedHeader::new(header, signatures)
}

/// Has london's governors sign the `file` that replaces every replica's key by a new one with this `suffix`.
fn sign_revision(workspace: &Workspace, file: &str, suffix: &str) -> Revision {
    let replaced = [0, 1, 2, 3].map(|index| {
        let made =
            workspace.run(&format!("keys new {}", key_file(workspace, index, suffix).display()));
        format!("{index}={}", made["public_key"].as_str().unwrap())
    });
    workspace.run(&format!("keys propose {file} --ledger 0 --replica {}", replaced.join(" ")));
    let keys = [0, 1].map(|index| format!(".tidewater/faucet/governor-0-{index}.key")).join(" ");
    workspace.run(&format!("keys sign {file} --key {keys}"));
    let written: toml::Table =
        std::fs::read_to_string(workspace.path(file)).unwrap().parse().unwrap();
    written["revision"].clone().try_into().unwrap()
}

/// Replaces the keys of london's replicas, and returns once they run with the new ones.
fn revise(workspace: &Workspace) -> Revision {
    let revision = sign_revision(workspace, "revision.toml", ".next");
    workspace.run("committee propose next.toml --revision revision.toml");
    let keys = [0, 1, 2].map(vote_key).join(" ");
    workspace.run(&format!("committee approve next.toml {LONG_TIMEOUT} --key {keys}"));
    workspace.run(&format!("keys submit revision.toml {LONG_TIMEOUT}"));
    eventually(|| (0..4).all(|index| !key_file(workspace, index, ".next").exists()));
    let ring = workspace.network_dir().network().ring_path().unwrap();
    eventually(|| workspace.attempt("balance 0/5").0 && ring.exists());
    revision
}

#[test]
fn a_command_keeps_a_revision_that_only_the_validators_could_show_it() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    // Without a relayer, no ledger carries out the change of committee that endorses the revision.
    workspace.run("nodes stop relayer/0");
    revise(workspace);
    let ring = workspace.network_dir().network().ring_path().unwrap();
    for _ in 0..5 {
        std::fs::remove_file(&ring).unwrap();
        eventually(|| workspace.attempt("balance 0/5").0);
        assert!(ring.exists(), "the command has used the new keys, and has not kept them");
    }
}

#[test]
fn one_ledgers_word_does_not_make_a_fork_of_what_retired_keys_have_signed() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    workspace.run("nodes stop relayer/0");
    let (link, dir) = (ColludingValidators::of(workspace), workspace.network_dir());
    let header = link.header();
    let rival = Header { time_ms: header.time_ms + 1, ..header.clone() };
    let [first, second] = [header, rival].map(|it| signed(workspace, it, ""));
    let (fork, _) = Evidence::find(dir.network().genesis(), first, second, None, &[]).unwrap();
    let id = fork.id();
    link.show_until_accepted(&Submission::Evidence(fork));
    let listed = await_offence(workspace, "fork");
    assert_eq!((&listed["held_by"], &listed["rests_on_retired_key"]), (&json!([1]), &json!(false)));

    // A captured frankfurt with london's retired keys could now show the very same.
    revise(workspace);
    workspace.wait_for("evidence list", "/unchecked", json!([id]));
    assert_eq!(workspace.run("evidence list")["evidence"], json!([]));
    assert_eq!(workspace.run("evidence list")["retired"][0]["effect"], "unchecked");
    eventually(|| workspace.attempt(&format!("evidence export {id} --out fork")).0);
    assert_eq!(workspace.run("evidence verify fork")["evidence"][0]["rests_on_retired_key"], true);
}

#[test]
fn evidence_has_a_file_after_a_revision_and_a_recovery_even_if_its_own_keys_are_unendorsed() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{SMALL} --recovery-delay 0"));
    let genesis = workspace.network_dir().network().genesis().clone();
    let verify = |file| {
        let bytes = std::fs::read(workspace.path(file)).unwrap();
        EvidenceFile::from_bytes(bytes.into()).unwrap().verify(&genesis).unwrap()
    };
    let endorsed = revise(workspace);
    workspace.wait_for("committee show", "/settled", true);
    let quorum = ColludingValidators::of(workspace);
    quorum.recover(workspace, &genesis.committee, Epoch(1));

    let header = quorum.header();
    let [truth, forged] = [header.checkpoint(), forgery::checkpoint(&header.checkpoint())]
        .map(|it| quorum.certify(&it));
    std::fs::write(workspace.path("truth"), truth.to_bytes()).unwrap();
    std::fs::write(workspace.path("forged"), forged.to_bytes()).unwrap();
    eventually(|| workspace.attempt("evidence make truth forged --out guilt").0);
    assert_eq!(verify("guilt").len(), 3);

    let revisions = vec![endorsed, sign_revision(workspace, "hidden.toml", ".hidden")];
    let (revised, header) =
        (genesis.revised(&revisions).unwrap(), signed(workspace, header, ".hidden"));
    let (dispute, _) =
        Evidence::find(&revised, forged, header, Some(&genesis.committee), &[]).unwrap();
    let (id, submission) = (dispute.id(), Submission::Evidence(dispute).into());
    quorum.show_until_accepted(&Submission::WithRevisions(WithRevisions { revisions, submission }));
    assert_eq!(await_offence(workspace, "dispute")["id"], json!(id));
    eventually(|| workspace.attempt(&format!("evidence export {id} --out dispute")).0);
    assert!(verify("dispute").is_empty());
}

#[test]
fn the_governors_of_a_ledger_without_keys_dispute_a_forgery_while_its_revision_is_not_endorsed() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    pay(workspace, 0, 1, 1, "--wait");
    let quorum = ColludingValidators::of(workspace);
    let (mut forged, message) = quorum.continuation(&quorum.truth());

    workspace.run("nodes stop ledger/0/0..3");
    (0..4).for_each(|index| std::fs::remove_file(key_file(workspace, index, "")).unwrap());
    sign_revision(workspace, "revision.toml", ".next");
    workspace.run("nodes start ledger/0/0..3");
    // It could be a later block of london, so it contradicts no header that london has signed.
    forged.height.0 += 1_000_000;
    forged.time_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    quorum.show_until_accepted(&quorum.delivery(&forged, message));

    let halt = |governor: u16| {
        let (last, key) = (forged.height.0 - 1, format!("governor-0-{governor}.key"));
        let statement = format!("--era 0 --height {last} --statement halt");
        format!("evidence halt london {statement} --key .tidewater/faucet/{key} {LONG_TIMEOUT}")
    };
    // The command waits for no clock: it refuses until the forgery is older than the clock skew.
    eventually(|| workspace.attempt(&halt(0)).0);
    assert_eq!(workspace.run(&halt(0))["frozen"], json!([]), "one governor is not enough");
    assert_eq!(workspace.run(&halt(1))["frozen"], json!([1]));
    workspace.wait_for("lanes", "/lanes/0/frozen", true);
    assert_eq!(await_offence(workspace, "dispute")["validators"], json!([]));
}
