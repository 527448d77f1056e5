//! The commands on a private network.

use std::fs;
use std::process::Stdio;

use crate::driver::Up;
use crate::network::{PrivateNetwork, has_a_secret};

#[test]
fn each_end_follows_and_proves_a_payment_with_its_own_key_and_others_are_told_what_to_list() {
    let network = PrivateNetwork::start();
    let (workspace, payments) = (&network.workspace, network.pay_both_ways());
    let [out, back] = payments.sequences;
    let messages = [format!("london/frankfurt/{out}"), format!("frankfurt/london/{back}")];
    for end in ["london", "frankfurt"] {
        for message in &messages {
            let status = workspace.run(&format!("status {message} --dir {end}"));
            assert!(status["stage"] == "applied" && has_a_secret(status.to_string().as_bytes()));
            let file = format!("{end}-{}.proof", message.replace('/', "-"));
            workspace.run(&format!("proof {message} --out {file} --dir {end}"));
            let verified = workspace.run(&format!("verify {file} --dir anonymous"));
            assert_eq!(verified["outcome"], "delivered", "{verified}");
        }
        let positions = workspace.run(&format!("positions --dir {end}"));
        let rows = positions["positions"].as_array().unwrap();
        assert!(
            !rows.is_empty() && rows.iter().all(|it| it["debtor"] == end || it["creditor"] == end)
        );
    }

    let key = workspace.run("keys show stranger/client.key")["public_key"].clone();
    let advice = format!("{}. List the key in the network.toml", key.as_str().unwrap());
    for line in [
        &format!("status {}", messages[0]),
        &format!("proof {}", messages[1]),
        &format!("status london/{}", payments.transaction),
        "status london/frankfurt/999",
        "balance london/1",
        "balance london/999999",
        "notices london/1",
        "positions",
        "limits",
        "limits claims london/frankfurt",
        "recovery examine london",
    ] {
        workspace.assert_fails(&format!("{line} --dir stranger"), &advice);
    }
    // The advice must not lead a ledger to show all that it holds to a peer.
    workspace.assert_fails("positions --dir stranger", "`readers` in that ledger's table");
    let status = format!("status {} --dir stranger", messages[0]);
    workspace.assert_fails(&status, "A key of london goes under `readers` in [access.london]");
    workspace.assert_fails(
        &status,
        "Only frankfurt's own keys go under `readers` in [access.frankfurt]",
    );
    workspace.assert_fails("balance london/1 --dir frankfurt", "[access.london]");
    workspace.assert_fails("balance london/1 --dir anonymous", "tidewater keys new client.key");
    workspace.wait_for("health --dir anonymous", "/margin", 1);
}

#[test]
fn a_relayer_carries_the_lanes_that_it_is_listed_for_and_says_why_it_leaves_the_others() {
    let network = PrivateNetwork::start();
    let workspace = &network.workspace;
    workspace.run("nodes stop relayer/0");
    let waiting = workspace.run("send transfer --from london/2 --to frankfurt/2 --amount 1");
    let status = format!("status {}", waiting["message"].as_str().unwrap());
    let config = "network = 'network.toml'\nidentity_key = 'client.key'";
    fs::write(workspace.path("courier/relayer.toml"), config).unwrap();
    let log = fs::File::create(workspace.path("courier.log")).unwrap();
    let mut command = workspace.command("relayer --config courier/relayer.toml");
    let process = command.stdout(Stdio::null()).stderr(log).spawn().unwrap();
    let _courier = Up { process, ready: Default::default() };

    assert_eq!(network.pay_from_london("new-york/7")["stage"], "applied");
    let log = || fs::read_to_string(workspace.path("courier.log")).unwrap();
    crate::driver::eventually(|| log().contains("`relayers.frankfurt` in [access.london]"));
    workspace.wait_for(&status, "/stage", "certified");
    workspace.run("nodes start relayer/0");
    workspace.wait_for(&status, "/stage", "applied");
}
