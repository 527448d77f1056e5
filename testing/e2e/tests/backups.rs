//! `tidewater backup` and `tidewater restore`, as backups.md has an operator use them.
#![allow(clippy::unwrap_used)]

mod driver;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use driver::{LONG_TIMEOUT, OPENING_BALANCE, SMALL, Workspace, eur, eventually};
use serde_json::{Value, json};

fn data(workspace: &Workspace, replica: u16) -> PathBuf {
    workspace.host().data(format!("ledger/0/{replica}").parse().unwrap())
}

/// Ledger 0 pays ten cents, and is paid one.
fn exchange(workspace: &Workspace) {
    workspace.send("transfer --from 0/1 --to 1/1 --amount 0.10");
    workspace.send("transfer --from 1/2 --to 0/2 --amount 0.01");
}

fn assert_books(workspace: &Workspace, exchanges: i64) {
    for (account, cents) in [("0/1", -10), ("1/1", 10), ("1/2", -1), ("0/2", 1)] {
        let expected = eur(OPENING_BALANCE.strict_add_signed(cents * exchanges));
        workspace.wait_for(&format!("balance {account}"), "/balances/EUR", expected);
    }
    assert_eq!(workspace.run("evidence list")["evidence"], json!([]));
}

/// Makes the backup `first` under traffic, and runs on. Returns the number of exchanges.
fn back_up_and_run_on(workspace: &Workspace) -> i64 {
    exchange(workspace);
    let mut exchanges = 2;
    std::thread::scope(|scope| {
        let backup = scope.spawn(|| workspace.run("backup first"));
        while !backup.is_finished() {
            exchange(workspace);
            exchanges += 1;
        }
    });
    exchange(workspace);
    eventually(|| (0..4).all(|it| data(workspace, it).join("store/seal").exists()));
    exchanges
}

fn destroy(workspace: &Workspace, replicas: &[u16]) {
    workspace.run("nodes stop ledger/0/0..3");
    replicas.iter().for_each(|it| fs::remove_dir_all(data(workspace, *it)).unwrap());
}

fn damage(store: &Path) {
    let file = store.join("blocks-0-1-0");
    let mut bytes = fs::read(&file).unwrap();
    bytes[30] ^= 1;
    fs::write(file, bytes).unwrap();
}

fn changes(restored: &Value) -> Vec<&str> {
    let replicas = restored["ledgers"][0]["replicas"].as_array().unwrap();
    replicas.iter().map(|it| it["change"].as_str().unwrap()).collect()
}

/// Types the first command that `restore` has suggested.
fn start(workspace: &Workspace, restored: &Value) {
    workspace.run(restored["next"][0].as_str().unwrap().split_once(' ').unwrap().1);
}

fn await_refusal(workspace: &Workspace) {
    for replica in (0..4).map(|it| format!("ledger/0/{it}")) {
        eventually(|| workspace.metric(&replica, "ledger_blocks_lost") == Some(1));
    }
}

/// Checks that ledger 0 knows of a block that it lacks, and takes no word.
fn assert_refused(workspace: &Workspace) {
    eventually(|| health(workspace).contains("it made height"));
    workspace.assert_fails("vouch --ledger 0", "no word overrides that");
    assert_eq!(workspace.attempt("health").1["ledgers"][0]["live"], false);
}

fn health(workspace: &Workspace) -> String {
    String::from_utf8(workspace.command("health").output().unwrap().stdout).unwrap()
}

#[test]
fn with_two_current_stores_a_restore_loses_nothing_and_needs_no_order() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    let exchanges = back_up_and_run_on(workspace);
    destroy(workspace, &[0, 1]);
    let restored = workspace.run("restore first");
    assert_eq!(changes(&restored), ["restored", "restored", "kept", "kept"]);
    for restored in [&restored, &workspace.run("restore first")] {
        assert_eq!(restored["ledgers"][0]["current"], json!([2, 3]));
        assert_eq!(restored["ledgers"][0]["nothing_lost"], true);
    }
    start(workspace, &restored);
    exchange(workspace);
    assert_books(workspace, exchanges + 1);
    assert_eq!(workspace.run("backup second")["ledgers"][0]["era"], 0);
}

#[test]
fn with_only_an_old_backup_a_restore_cannot_tell_and_the_ledger_is_refused() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    back_up_and_run_on(workspace);
    destroy(workspace, &[0, 1, 2, 3]);
    let restored = workspace.run("restore first --ledger london");
    assert_eq!(changes(&restored), ["restored"; 4]);
    assert_eq!(restored["ledgers"][0]["nothing_lost"], false);
    start(workspace, &restored);
    await_refusal(workspace);
    // Running on a copy does not make it current.
    assert_eq!(workspace.run("restore first")["ledgers"][0]["current"], json!([]));
    assert_refused(workspace);
    assert_eq!(workspace.attempt("evidence list").1["evidence"], json!([]));
}

#[test]
fn a_restore_takes_the_newest_intact_copy_keeps_what_it_replaces_and_can_be_repeated() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    let exchanges = back_up_and_run_on(workspace);
    workspace.assert_fails("backup first", "is not empty");
    workspace.run("nodes stop ledger/0/0..3");
    let newest = workspace.run("backup second --ledger 0")["ledgers"][0]["height"].clone();
    workspace.run("backup damaged --ledger 0");
    damage(&workspace.path("damaged/ledger-0/store"));
    assert_eq!(changes(&workspace.run("restore first")), ["kept"; 4]);

    destroy(workspace, &[0, 1, 2, 3]);
    workspace.assert_fails("restore", "no intact store");
    workspace.assert_fails("restore .tidewater/faucet", "holds no backup");
    workspace.assert_fails("restore first damaged", "newer blocks than any intact copy");
    workspace.run("restore first");
    // A restore that is killed between its two renames leaves this.
    let store = data(workspace, 0).join("store");
    fs::rename(&store, store.with_extension("tidewater-partial")).unwrap();
    let restored = workspace.run("restore damaged second first");
    for (index, replica) in (0..).zip(restored["ledgers"][0]["replicas"].as_array().unwrap()) {
        assert_eq!(replica["height"], newest);
        assert_eq!(data(workspace, index).join("store.replaced-1/identity-0").exists(), index > 0);
    }
    assert_eq!(restored["ledgers"][0]["nothing_lost"], false);
    start(workspace, &restored);
    await_refusal(workspace);
    workspace.vouch(0);
    exchange(workspace);
    assert_books(workspace, exchanges + 1);
}

#[test]
fn a_host_with_one_replica_learns_from_the_other_hosts_that_nothing_is_lost() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    let exchanges = back_up_and_run_on(workspace);
    destroy(workspace, &[0]);
    let (old, new) = (workspace.host().folder().to_owned(), workspace.path("north"));
    fs::create_dir_all(new.join("keys")).unwrap();
    fs::write(new.join("host"), "north").unwrap();
    for file in ["network.toml", "network.id", "accounts-0.keys"] {
        fs::copy(old.join(file), new.join(file)).unwrap();
    }
    for file in ["ledger-0-0.toml", "keys/ledger-0-0.identity.key"] {
        fs::rename(old.join(file), new.join(file)).unwrap();
    }
    let restored = workspace.run("restore first --dir north");
    assert_eq!(changes(&restored), ["restored"]);
    assert_eq!(restored["ledgers"][0]["nothing_lost"], false);
    workspace.run("nodes start ledger/0/1..3");
    workspace.wait_for("restore first --dir north", "/ledgers/0/nothing_lost", true);
    let _north = workspace.up(restored["next"][0].as_str().unwrap().split_once(" up ").unwrap().1);
    workspace.wait_for("health", "/ledgers/0/margin", 1);
    exchange(workspace);
    assert_books(workspace, exchanges + 1);
}

#[test]
fn a_loss_that_only_the_logs_of_votes_show_takes_no_word_and_ends_with_a_newer_copy() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    exchange(workspace);
    workspace.run("nodes stop validator/0..3 relayer/0");
    workspace.run("backup first");
    for _ in 0..3 {
        workspace.run(&format!("send transfer --from 0/1 --to 1/1 --amount 5 {LONG_TIMEOUT}"));
    }
    workspace.wait_for("health", "/ledgers/0/margin", 1);
    destroy(workspace, &[]);
    workspace.run("backup second --ledger 0");
    (0..4).for_each(|it| fs::remove_dir_all(data(workspace, it).join("store")).unwrap());
    start(workspace, &workspace.run("restore first"));
    workspace.run("nodes start validator/0..3 relayer/0");
    let lacking = "have lost: ledger/0/0, ledger/0/1, ledger/0/2, ledger/0/3";
    eventually(|| health(workspace).contains(lacking));
    workspace.assert_fails("vouch --ledger 0", "cannot vouch");

    destroy(workspace, &[]);
    start(workspace, &workspace.run("restore second"));
    workspace.send("transfer --from 0/1 --to 1/1 --amount 5");
    for (account, cents) in [("0/1", OPENING_BALANCE - 2010), ("1/1", OPENING_BALANCE + 2010)] {
        workspace.wait_for(&format!("balance {account}"), "/balances/EUR", eur(cents));
    }
    assert_eq!(workspace.run("evidence list")["evidence"], json!([]));
}

#[test]
fn a_ledger_of_one_replica_moves_with_no_word_and_never_goes_back() {
    let workspace = &Workspace::new();
    let _up = Workspace::start(workspace.command(&format!("up --json {SMALL} --replicas 1")));
    let while_stopped = |script: &str| {
        workspace.run("nodes stop ledger/0/0");
        let status = Command::new("sh").args(["-ec", script]).arg(data(workspace, 0)).status();
        assert!(status.unwrap().success());
        workspace.run("nodes start ledger/0/0");
    };
    exchange(workspace);
    eventually(|| data(workspace, 0).join("store/seal").exists());
    while_stopped(r#"mv "$0" "$0.old"; cp -a "$0.old" "$0""#);
    exchange(workspace);
    while_stopped(r#"cp -a "$0" "$0.new"; rm -r "$0"; cp -a "$0.old" "$0""#);
    eventually(|| workspace.metric("ledger/0/0", "ledger_blocks_lost") == Some(1));
    assert_eq!(workspace.run("restore --ledger 0")["ledgers"][0]["current"], json!([]));
    assert_refused(workspace);
    workspace.run("nodes stop ledger/0/0");
    let newest = data(workspace, 0).with_extension("new");
    start(workspace, &workspace.run(&format!("restore {} --ledger 0", newest.display())));
    workspace.vouch(0);
    exchange(workspace);
    assert_books(workspace, 3);
}

#[test]
fn a_ledger_of_one_replica_with_a_mirror_loses_nothing_with_either_disk() {
    let workspace = &Workspace::new();
    // Such a network's validators are not ready before its first payment.
    let _up = Workspace::start(workspace.command(&format!("up --json {SMALL} --replicas 1")));
    let (config, mirror) =
        (workspace.host().folder().join("ledger-0-0.toml"), workspace.path("mirror"));
    let while_stopped = |change: &dyn Fn()| {
        exchange(workspace);
        workspace.run("nodes stop ledger/0/0");
        change();
        workspace.run("nodes start ledger/0/0");
    };
    while_stopped(&|| {
        fs::write(
            &config,
            format!("mirror = {mirror:?}\n{}", fs::read_to_string(&config).unwrap()),
        )
        .unwrap();
        workspace.assert_fails(&format!("replica --config {}", config.display()), "No such file");
        fs::create_dir_all(mirror.join("photos")).unwrap();
        workspace.assert_fails(&format!("replica --config {}", config.display()), "of its own");
        fs::remove_dir(mirror.join("photos")).unwrap();
    });
    eventually(|| mirror.join("seal").exists());
    while_stopped(&|| {
        fs::remove_dir_all(data(workspace, 0)).unwrap();
        assert_eq!(workspace.run("restore")["ledgers"][0]["nothing_lost"], true);
    });
    eventually(|| data(workspace, 0).join("store/seal").exists());
    for folder in [mirror.clone(), data(workspace, 0).join("store")] {
        while_stopped(&|| damage(&folder));
    }
    exchange(workspace);
    assert_books(workspace, 5);
}
