//! PostgreSQL ledgers and mixed networks under load and faults, with the audit as judge, and the
//! tampered tables that show that this audit can fail.
#![allow(clippy::unwrap_used)]

mod driver;

use std::process::Command;

use driver::Workspace;
use tidewater_postgres::ServerPrograms;

#[test]
fn databases_lose_and_repeat_nothing_through_crashes_pauses_and_cuts() {
    let report = driver::play(
        "network = { ledgers = 3, kinds = ['postgres', 'postgres', 'postgres'], validators = 4, relayers = 2 }
         traffic = { accounts = 300, refused = 0.05, resubmitted = 0.1, invalid = 0.05, polls = 0.1 }
         phase = [{ seconds = 6, rate = 200 }, { seconds = 6, rate = 200, batch = 5 }]
         expect.evidence = 0
         fault = [
           { at = 0, do = 'byzantine', who = ['validator/3'], behaviour = ['forge'] },
           { at = 0, do = 'byzantine', who = ['relayer/1'], behaviour = ['replay'] },
           { at = 1, seconds = 1, every = 6, do = 'kill', who = ['ledger/0'] },
           { at = 3, seconds = 1, every = 6, do = 'kill', who = ['database/1'] },
           { at = 2, seconds = 0.5, every = 3, do = 'kill', who = ['ledger/2/0'] },
           { at = 4, seconds = 1.5, do = 'pause', who = ['ledger/2'] },
           { at = 5, seconds = 2, do = 'partition', who = ['ledger/1'] },
           { at = 10, seconds = 1, do = 'pause', who = ['database/0'] }]",
    );
    assert!(report["audit"]["messages"].as_u64() > Some(1500), "{report:#}");
    assert!(report["audit"]["refunds"].as_u64() > Some(0));
    assert!(report["usage"]["databases"]["cores"].as_f64() > Some(0.0));
    assert!(report["latency"]["send_to_applied"]["p99_ms"].is_number());
}

/// The agent's restart finds the old primary first in its list. The second failover leaves no standby.
#[test]
fn pipelined_payments_survive_two_failovers_and_the_return_of_an_old_primary() {
    let report = driver::play(
        "network = { ledgers = 3, kinds = ['postgres'], standbys = 2, replicas = 1, mirrors = true, gateways = 1, validators = 4, relayers = 1 }
         traffic = { accounts = 300, lane_skew = 0, pipelined = true, refused = 0.05, resubmitted = 0.1, invalid = 0.05, polls = 0.1 }
         phase = [{ seconds = 1, rate = 300, pipelined = false }, { seconds = 9, rate = 300 }]
         expect.evidence = 0
         fault = [
           { at = 2, seconds = 0.5, do = 'failover', who = ['ledger/0'], comes_back = true },
           { at = 5, seconds = 0.2, do = 'kill', who = ['ledger/0/0'] },
           { at = 8, seconds = 0.5, do = 'failover', who = ['ledger/0'] }]",
    );
    assert!(report["audit"]["messages"].as_u64() > Some(2500), "{report:#}");
    assert!(report["usage"]["standbys"]["memory_gb"].as_f64() > Some(0.0), "{report:#}");
    assert_eq!(report["latency"]["recoveries_s"].as_array().unwrap().len(), 3, "{report:#}");
    for figure in ["sql_p99_ms", "http_p99_ms", "bystander_p99_ms"] {
        assert!(report[figure].is_number(), "{figure}: {report:#}");
    }
}

#[test]
fn a_mixed_network_keeps_every_promise_through_a_rotation_and_crashes() {
    driver::play(
        "network = { ledgers = 3, kinds = ['reference', 'postgres'], validators = 4, relayers = 2 }
         traffic = { accounts = 300, lane_skew = 0, refused = 0.05, polls = 0.1 }
         phase = [{ seconds = 10, rate = 200 }]
         expect.evidence = 0
         fault = [
           { at = 1, do = 'rotate', who = ['validator/0..1'] },
           { at = 2, seconds = 2, do = 'kill', who = ['ledger/1'] },
           { at = 5, seconds = 1, do = 'kill', who = ['ledger/0'] },
           { at = 7, seconds = 1, do = 'partition', who = ['ledger/1'], one_way = true }]",
    );
}

#[test]
fn a_database_joins_a_network_of_databases_under_load() {
    driver::play(
        "network = { ledgers = 2, kinds = ['postgres', 'postgres'], validators = 4, relayers = 1 }
         traffic.accounts = 100
         phase = [{ seconds = 20, rate = 50 }, { seconds = 4, rate = 100, from = [0, 1, 2], to = [0, 1, 2] }]
         fault = [{ at = 1, do = 'join', kind = 'postgres' }]",
    );
}

/// Each change to the owner's tables, and the promise that it breaks.
const TAMPERINGS: [(&str, &str); 12] = [
    ("update ledger_private.totals set debited = debited - 1", "conserved"),
    ("select ledger.deposit('{3}', 'EUR', 0.01)", "conserved"),
    (
        "update ledger_private.entries set amount = amount + 1 where credit like 'clearing:%'",
        "conserved",
    ),
    ("update tidewater_private.sends set reference = reference || '!'", "intact"),
    ("update tidewater_private.messages set sequence = sequence + 1", "intact"),
    ("update tidewater_private.outcomes set status = 'delivered'", "receipts"),
    ("delete from tidewater_private.outcomes", "receipts"),
    ("update tidewater_private.received set sender = 'mallory' where kind = 'notice'", "intact"),
    (
        "update tidewater_private.received set step = step + 1000000;
         insert into tidewater_private.watermark values (2000000)",
        "order",
    ),
    ("delete from tidewater_private.received where kind = 'notice'", "delivered"),
    ("update tidewater_private.received set sequence = sequence / 2", "exactly_once"),
    ("update tidewater_private.received set sequence = sequence + 1000000", "nothing_else"),
];

const TABLES: [&str; 6] = [
    "ledger_private.totals",
    "ledger_private.entries",
    "tidewater_private.sends",
    "tidewater_private.messages",
    "tidewater_private.outcomes",
    "tidewater_private.received",
];

#[test]
fn the_audit_fails_on_each_tampered_table() {
    let workspace = Workspace::new();
    let up = workspace
        .up("--kinds postgres,postgres --ledgers 2 --validators 4 --relayers 1 --accounts 20");
    let scenario = "network = { ledgers = 2, kinds = ['postgres', 'postgres'] }
                    traffic = { accounts = 20, lane_skew = 0, refused = 0.2 }
                    phase = [{ seconds = 2, rate = 200 }]";
    std::fs::write(workspace.path("load.toml"), scenario).unwrap();
    workspace.run("load load.toml --record load.record");
    let audit = || workspace.attempt("audit --whole load.record");
    let run = |sql: &str| {
        let url = up.ready["ledgers"]["databases"]["london"]["owner"].as_str().unwrap();
        let mut psql = Command::new(ServerPrograms::find().unwrap().path("psql"));
        let output = psql.args([url, "-XAtc", sql]).output().unwrap();
        assert!(output.status.success(), "{sql}: {}", String::from_utf8_lossy(&output.stderr));
    };
    assert!(audit().0);
    // The tamperings change single rows.
    run("insert into tidewater_private.received
         select e.*, b.at from tidewater_private.received_batches b, unnest(b.effects) e where e.index is not null;
         delete from tidewater_private.received_batches");
    let copy = |table: &str| format!("ledger_private.\"copy of {table}\"");
    for table in TABLES {
        run(&format!("create table {} as table {table}", copy(table)));
    }
    for (tampering, promise) in TAMPERINGS {
        let (passed, clean) = audit();
        assert!(passed, "before `{tampering}`: {clean:#}");
        run(tampering);
        let (passed, result) = audit();
        let violations = result["audit"]["violations"].as_array().unwrap();
        assert!(
            !passed && violations.iter().any(|it| it["promise"] == promise),
            "`{tampering}`: {result:#}"
        );
        for table in TABLES {
            run(&format!(
                "delete from {table}; insert into {table} overriding system value table {}",
                copy(table)
            ));
        }
    }
}
