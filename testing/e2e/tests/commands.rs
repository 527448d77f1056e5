//! The user's commands, against a small network of real processes.

mod driver;

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use driver::{LONG_TIMEOUT, OPENING_BALANCE, SMALL, Workspace, eur, eventually};
use serde_json::{Value, json};
use tidewater_ledger_state::OutcomeProof;
use tidewater_protocol::{Decode, Encode};

#[test]
fn a_transfer_arrives_once_is_refunded_if_refused_and_can_be_proven_offline() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let pay = "transfer --from 0/1 --to 1/2 --amount 2.50 --reference rent --nonce 7";
    let paid = workspace.send(pay);
    assert_eq!((&paid["message"], &paid["stage"]), (&json!("0/1/0"), &json!("applied")));
    assert_eq!(workspace.send(pay), paid);
    workspace.wait_for("balance 1/2", "/balances/EUR", eur(OPENING_BALANCE + 250));
    workspace.wait_for("status 0/1/0", "/acknowledged", true);

    let astray = format!("send transfer --from 0/1 --to 1/999 --amount 0.05 --wait {LONG_TIMEOUT}");
    let (succeeded, refused) = workspace.attempt(&astray);
    assert!(!succeeded && refused["receipt"]["refund"] == "1/0/0", "{refused}");
    workspace.wait_for("status 0/1/1", "/stage", "refunded");
    workspace.wait_for("balance 0/1", "/balances/EUR", eur(OPENING_BALANCE - 250));
    workspace.wait_for("lanes", "/lanes/0/applied", 2);

    workspace.run("proof 0/1/0 --out rent.proof");
    workspace.run("proof 0/1/0 --aggregate --out aggregate.proof");
    drop(up);
    let aggregate =
        OutcomeProof::from_bytes(fs::read(workspace.path("aggregate.proof")).unwrap().into());
    assert!(
        matches!(aggregate, Ok(OutcomeProof::Certified(it)) if it.delivery.certificate.is_aggregate())
    );
    assert_eq!(
        workspace.run("verify aggregate.proof --accept sent")["contents"]["body"]["amount"],
        "2.50"
    );
    let contents = &workspace.run("verify rent.proof")["contents"]["body"];
    assert_eq!(
        (&contents["amount"], &contents["data"]),
        (&json!("2.50"), &json!(hex::encode("rent")))
    );

    let mut proof = fs::read(workspace.path("rent.proof")).unwrap();
    let memo = proof.windows(4).position(|bytes| bytes == b"rent").unwrap();
    proof[memo] = b'b';
    fs::write(workspace.path("bent.proof"), proof).unwrap();
    workspace.assert_fails("verify bent.proof", "proves nothing");
    workspace.assert_fails("balance 0/1", "tidewater up");
}

#[test]
fn euros_are_paid_to_a_named_account_and_the_proof_shows_names_and_units_offline() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let payee = "frankfurt/DE89370400440532013000";
    let sent = workspace
        .send(&format!("transfer --amount 12.50 --asset EUR --to {payee} --reference INV-7"));
    assert_eq!((&sent["from"], &sent["stage"]), (&json!("0/0"), &json!("applied")));
    workspace.wait_for(&format!("balance {payee}"), "/balances/EUR", eur(OPENING_BALANCE + 1250));
    workspace.send(&format!("notice --to {payee} --text hello"));
    workspace.wait_for("notices frankfurt/0", "/notices/0/text", "hello");
    workspace.run("audit");
    workspace.run("proof london/frankfurt/0");
    drop(up);
    let verified = workspace.command("verify london-frankfurt-0.proof").output().unwrap();
    let said = String::from_utf8(verified.stdout).unwrap();
    let due = format!("a transfer of 12.50 EUR from london/0 to {payee}: \"INV-7\"");
    assert!(verified.status.success() && said.contains(&due), "{said}");
}

#[test]
fn a_new_account_deploys_a_contract_whose_answer_arrives_as_a_notice() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let key = workspace.run("keys new mine.key")["public_key"].as_str().unwrap().to_owned();
    assert_eq!(
        workspace.run(&format!("keys open {key} --from 1/0 {LONG_TIMEOUT}"))["account"],
        "1/101"
    );
    workspace.wait_for("balance 1/101", "/key", key);
    fs::write(workspace.path("netting.wat"), tidewater_ledger_state::netting::SOURCE).unwrap();
    let deploy = format!("deploy netting.wat --from 1/101 --key mine.key {LONG_TIMEOUT}");
    assert_eq!(workspace.run(&deploy)["contract"], "1/102");

    workspace.send("notice --from 1/101 --key mine.key --to 0/3 --text hello");
    let mut follower =
        workspace.command("notices 0/3 --follow --json").stdout(Stdio::piped()).spawn().unwrap();
    workspace.send("call --from 0/3 --to 1/102 --hex 0100000000000000fa");
    assert_eq!(workspace.send("call --from 0/3 --to 1/102 --hex 02")["receipt"]["reply"], "1/0/1");

    let lines = BufReader::new(follower.stdout.take().unwrap()).lines().take(2);
    let followed: Vec<Value> =
        lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect();
    follower.kill().unwrap();
    follower.wait().unwrap();
    assert_eq!(followed[0]["text"], "hello");
    assert!(followed[1]["data"].as_str().unwrap().ends_with("fa"));
    workspace.wait_for("notices 0/3", "/notices", followed);
}

#[test]
fn bad_input_gets_a_clear_error_and_costs_nothing() {
    let workspace = Workspace::new();
    workspace.assert_fails("lanes", "tidewater up");
    let _up = workspace.up(SMALL);
    workspace.run("keys new stranger.key");
    fs::write(workspace.path("large"), vec![0; (1 << 20) + 1]).unwrap();
    for (line, words) in [
        ("transfer --to 1/0 --amount 10000000000.01", "holds only 10,000,000,000.00 EUR"),
        ("transfer --to 1/0 --amount 12.505", "12.505 is finer than EUR allows"),
        ("transfer --to 1/0 --amount 0.5 --asset JPY", "it has 0 decimals"),
        ("transfer --to 1/0 --amount 0.00", "more than zero"),
        ("transfer --to 1/0 --amount -1", "an amount is written"),
        ("transfer --to 1/0 --amount 1000000000000000000000000000", "too large"),
        ("transfer --to 1/0 --amount 1 --asset CHF", "no asset CHF: this network has EUR, USD"),
        ("transfer --to paris/0 --amount 1", "no ledger paris: this network has london, frankfurt"),
        (&format!("transfer --to 1/{} --amount 1", "x".repeat(65)), "may have at most 64"),
        ("transfer --to 1/0 --amount 0.01 --asset 99", "no asset 99"),
        ("transfer --to 1/0 --amount 0.01 --key stranger.key", "does not sign for"),
        ("transfer --to 2/0 --amount 0.01", "no ledger 2"),
        ("transfer --to 0/1 --amount 0.01", "between ledgers"),
        ("notice --to 1/0 --file large", "at most"),
        ("call --to 1/100 --hex xyz", "not hexadecimal"),
    ] {
        workspace.assert_fails(&format!("send {line} --from 0/0 {LONG_TIMEOUT}"), words);
    }
    workspace.assert_fails("deploy large --from 0/0", "cannot be deployed");
    workspace.assert_fails("status 0/1/0", "no message london/frankfurt/0");
    workspace.assert_fails("balance 0/999", "no account 999");
    workspace.assert_fails("verify large", "not a proof");
    workspace.assert_fails("keys new stranger.key", "exists");
    workspace.assert_fails("nodes stop validator/4", "does not run here");
    workspace.wait_for("balance 0/0", "/balances/EUR", eur(OPENING_BALANCE));
}

#[test]
fn a_proof_says_what_became_of_the_message_and_only_delivery_exits_with_zero() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let proves = |message: &str, outcome: &str, accept: &str| {
        workspace.wait_for(&format!("proof {message} --out it.proof"), "/outcome", outcome);
        let (succeeded, verified) = workspace.attempt("verify it.proof");
        assert_eq!((succeeded, &verified["outcome"]), (outcome == "delivered", &json!(outcome)));
        workspace.run(&format!("verify it.proof --accept {accept}"));
        OutcomeProof::from_bytes(fs::read(workspace.path("it.proof")).unwrap().into()).unwrap()
    };
    workspace.run("nodes stop relayer/0");
    for what in ["transfer --amount 0.05", "transfer --amount 0.06", "notice --text lost"] {
        workspace.run(&format!("send {what} --from 0/1 --to 1/999 {LONG_TIMEOUT}"));
    }
    workspace.run(&format!("send transfer --amount 0.07 --from 0/1 --to 1/2 {LONG_TIMEOUT}"));
    proves("0/1/0", "sent, outcome not shown", "sent");
    workspace.run("nodes start relayer/0");
    let first = proves("0/1/0", "failed and refunded", "refunded");
    let second = proves("0/1/1", "failed and refunded", "delivered,refused");
    proves("0/1/2", "failed, nothing to refund", "refused");
    proves("0/1/3", "delivered", "delivered");

    let OutcomeProof::Settled { certified, receipt, .. } = first else { panic!() };
    let OutcomeProof::Settled { refund: anothers, .. } = second else { panic!() };
    let verify = |refund| {
        let (certified, receipt) = (certified.clone(), receipt.clone());
        let proof = OutcomeProof::Settled { certified, receipt, refund };
        fs::write(workspace.path("it.proof"), proof.to_bytes()).unwrap();
        workspace.attempt("verify it.proof --accept refunded")
    };
    let (succeeded, verified) = verify(None);
    assert!(!succeeded && verified["outcome"] == "failed, refund not shown", "{verified}");
    assert!(verify(anothers).1["error"].as_str().unwrap().contains("not this message's refund"));
}

#[test]
fn a_sender_can_prove_offline_that_a_late_transaction_had_no_effect() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let pay = format!("send transfer --from 0/1 --to 1/2 --amount 2.50 {LONG_TIMEOUT}");
    let timely = workspace.run(&pay)["transaction"].as_str().unwrap().to_owned();
    let (succeeded, late) = workspace.attempt(&format!("{pay} --deadline @1"));
    let error = late["error"].as_str().unwrap();
    assert!(!succeeded && error.contains("its deadline had passed"), "{late}");
    let late = error.rsplit(' ').next().unwrap();
    workspace.run(&format!("proof {late} --out late"));
    workspace.run(&format!("proof {timely} --out timely"));
    workspace.wait_for("balance 0/1", "/balances/EUR", eur(OPENING_BALANCE - 250));
    drop(up);
    let verify = |file, outcome, id| format!("verify {file} --accept {outcome} --transaction {id}");
    assert_eq!(workspace.run(&verify("late", "failed", late))["reason"], "its deadline had passed");
    assert_eq!(workspace.run(&verify("timely", "accepted", &timely))["transaction"], timely);
    assert!(
        !workspace.attempt("verify late").0
            && !workspace.attempt(&verify("timely", "failed", &timely)).0
    );
    workspace.assert_fails(&verify("late", "failed", &timely), "proves nothing about");
}

#[test]
fn a_repeated_command_with_an_expiry_reports_the_payment_that_was_made() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let pay = "transfer --from 0/1 --to 1/2 --amount 2.50 --expires-in 600 --nonce 0";
    assert_eq!(workspace.send(pay), workspace.send(pay));
    workspace
        .assert_fails(&format!("send {}", pay.replace("2.50", "2.51")), "used for something else");
    assert_eq!(workspace.run("balance 0/1")["balances"]["EUR"], eur(OPENING_BALANCE - 250));
}

#[test]
fn a_repeated_command_reports_its_own_payment_and_never_an_equal_one() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let pay =
        "transfer --from 0/1 --to 1/2 --amount 2.50 --expires-in 600 --deadline @4102444800000";
    // Each command gives up before its transaction has left, as if it ran on a machine that is cut off.
    let [first, second] = [(); 2].map(|()| {
        let output = workspace.command(&format!("send {pay} --timeout 0")).output().unwrap();
        assert_eq!(output.status.code(), Some(3), "{output:?}");
        let said = String::from_utf8(output.stderr).unwrap();
        let flags = said.split_once("repeat the command with ").unwrap().1;
        format!("{pay} {}", flags.split_once(':').unwrap().0)
    });
    let repeat = |line: &str| workspace.attempt(&format!("send {line} {LONG_TIMEOUT}"));
    let reported =
        Vec::from_iter([&first, &second].map(|it| repeat(it)).into_iter().filter(|it| it.0));
    let paid = OPENING_BALANCE - driver::cents(&workspace.run("balance 0/1"));
    assert!(paid > 0 && paid == 250 * reported.len() as u64, "{paid} was paid for {reported:?}");
    let again =
        Vec::from_iter([&first, &second].map(|it| repeat(it)).into_iter().filter(|it| it.0));
    assert_eq!(again, reported);
}

#[test]
fn equal_commands_at_once_each_pay_and_their_nonces_leave_no_gap() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let pay =
        || workspace.send("transfer --from 0/1 --to 1/2 --amount 0.01")["nonce"].as_u64().unwrap();
    let mut nonces = std::thread::scope(|scope| {
        [(); 6].map(|()| scope.spawn(pay)).map(|command| command.join().unwrap())
    });
    nonces.sort_unstable();
    assert_eq!(nonces, [0, 1, 2, 3, 4, 5]);
    workspace.wait_for("balance 1/2", "/balances/EUR", eur(OPENING_BALANCE + 6));
}

#[test]
fn a_command_gets_through_beside_a_load_that_keeps_the_same_account_busy() {
    let workspace = Workspace::new();
    let _up = workspace.up("--ledgers 2 --validators 4 --relayers 1 --accounts 4 --load 200");
    eventually(|| workspace.run("lanes")["lanes"][0]["sent"].as_u64() > Some(100));
    let sent = workspace.send("notice --from 0/0 --to 1/0 --text hello");
    assert!(sent["nonce"].as_u64() < Some(1_000_000), "the load left a gap: {sent}");
}

#[test]
fn a_fifo_under_the_name_of_its_lock_does_not_hang_a_payment() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let network = workspace.network_dir().network().id();
    let lock = workspace.path(format!("tidewater-{network:.16}-0-1.lock"));
    assert!(Command::new("mkfifo").arg(lock).status().unwrap().success());
    let mut send = workspace.command("send transfer --from 0/1 --to 1/2 --amount 0.01");
    let mut send = send.env("TMPDIR", workspace.path("")).stderr(Stdio::piped()).spawn().unwrap();
    eventually(|| send.try_wait().unwrap().is_some());
    let output = send.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn another_users_file_in_the_temporary_folder_fails_no_payment() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let network = workspace.network_dir().network().id();
    std::fs::create_dir(workspace.path(format!("tidewater-{network:.16}-0-1.lock"))).unwrap();
    let held = std::fs::File::create(workspace.path(format!("tidewater-{network:.16}-0-2.lock")));
    held.as_ref().unwrap().lock().unwrap();
    for account in [1, 2] {
        let pay = format!("send transfer --from 0/{account} --to 1/2 --amount 0.01 {LONG_TIMEOUT}");
        let output = workspace.command(&pay).env("TMPDIR", workspace.path("")).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
}

#[test]
fn text_that_an_error_quotes_cannot_control_the_terminal() {
    let output = Workspace::new().command("lanes --dir \x1b[2Jmissing\x07").output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(said.contains("[2Jmissing") && !said.contains(['\x1b', '\x07']), "{said:?}");
}

/// What a command prints for people.
fn text_of(workspace: &Workspace, line: &str) -> String {
    let output = workspace.command(line).output().expect("it starts");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).expect("text")
}

#[test]
fn init_shows_the_cap_in_the_units_of_each_asset() {
    let workspace = Workspace::new();
    let topology = "single_copy = true\naccounts = 2\nparameters.limits.cap = 50000\n\
                    [[host]]\nname = 'a'\n\
                    address = '127.0.0.1'\nnodes = ['ledger/0/0', 'ledger/1/0', 'validator/0']";
    std::fs::write(workspace.path("topology.toml"), topology).unwrap();
    let said = text_of(&workspace, "init topology.toml");
    assert!(said.contains("500.00 EUR, 500.00 USD, 500.00 GBP, 50,000 JPY"), "{said}");
    let hostless = workspace.command("committee candidate --address :7100").output().unwrap();
    let said = String::from_utf8(hostless.stderr).unwrap();
    assert!(said.contains("expected a host and a port"), "{said}");
}

#[test]
fn status_takes_back_the_transaction_id_that_it_prints() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let sent = workspace.send("transfer --from 0/1 --to 1/2 --amount 1,000.00");
    let said = text_of(&workspace, &format!("status {}", sent["transaction"].as_str().unwrap()));
    let printed = said.split_whitespace().find(|it| it.starts_with("london/")).unwrap();
    let status = workspace.run(&format!("status {}", printed.trim_end_matches([':', ','])));
    assert_eq!(status["receipt"]["id"], sent["transaction"]);
}
