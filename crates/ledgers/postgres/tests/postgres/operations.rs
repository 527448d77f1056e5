//! Installing, errors of configuration, TLS, notifications, records and pruning.

use std::{fs, future::poll_fn, os::unix::fs::PermissionsExt, time::Duration};

use tidewater_connector::api::{
    CommitRequest, Connector, ConnectorError, LoadRequest, LogPrefix, Numbered, OpenRequest,
    Record, Settled,
};
use tidewater_postgres::{
    Database, InstallOptions, Login, SCHEMA_VERSION, ServerPrograms, install, prune,
    tokio_postgres::{self, AsyncMessage, NoTls},
};

use crate::fixture::{
    Agent, Ledger, applying, assert_fails, pay, run, taking, transfer, wait_until,
};

async fn assert_misconfigured(url: &str, expected: &str) {
    let result = Agent::new(Database::new(url).unwrap()).open().await;
    assert!(
        matches!(&result, Err(ConnectorError::Misconfigured(it)) if it.contains(expected)),
        "{result:?}"
    );
}

#[tokio::test]
async fn install_works_in_an_existing_database_and_is_safe_to_repeat() {
    let ledger = Ledger::start().await;
    let superuser = ledger.connect(Login::Superuser).await;
    run(&superuser, "create database bank owner ledger_owner").await;
    let url = |login| ledger.server.url(login).replace("/ledger?", "/bank?");
    let bank = Database::new(&url(Login::Owner)).unwrap();
    let owner = bank.connect().await.unwrap();
    let existing = "create table accounts as select 7 as id;
                    alter default privileges grant all on tables to tidewater_app;
                    alter default privileges grant all on schemas to tidewater_app";
    run(&owner, existing).await;
    assert_misconfigured(&url(Login::Agent), "not installed in this database: run `tidewater")
        .await;

    let options = InstallOptions { role_prefix: Some("bank"), ..Default::default() };
    let (first, second) = tokio::join!(install(&bank, options), install(&bank, options));
    assert_eq!(first.unwrap().previous_version + second.unwrap().previous_version, SCHEMA_VERSION);
    assert_eq!(run(&owner, "select * from accounts").await, "7");
    let app = Database::new(&url(Login::App)).unwrap().connect().await.unwrap();
    assert_fails(&app, "delete from tidewater_private.queue", "permission denied").await;
    assert_misconfigured(&url(Login::Agent), "permission denied").await;
    run(&owner, "grant bank_agent to tidewater_agent; grant bank_sender to tidewater_app").await;
    assert_misconfigured(&url(Login::Agent), "no function tidewater_private.apply").await;
    let send = "select tidewater.pay('k', 'a', 'paris', 'b', 'EUR', 1)";
    assert_fails(&app, send, "the agent has not yet run on this database").await;

    let with_example = InstallOptions { example_ledger: true, ..options };
    assert_eq!(install(&bank, with_example).await.unwrap().previous_version, SCHEMA_VERSION);
    Agent::new(Database::new(&url(Login::Agent)).unwrap()).open().await.unwrap();

    run(&owner, "insert into tidewater_private.migrations values (99)").await;
    assert_misconfigured(&url(Login::Agent), "use a newer release").await;
    assert!(install(&bank, options).await.unwrap_err().to_string().contains("version 99"));
}

#[tokio::test]
async fn each_mistake_of_configuration_gets_an_error_that_names_it() {
    let mut ledger = Ledger::start().await;
    let url = ledger.server.url(Login::Agent);
    assert_misconfigured(&url.replace("agent:", "agent:x"), "password authentication failed").await;
    assert_misconfigured(&url.replace("/ledger?", "/bank?"), "\"bank\" does not exist").await;
    let other = OpenRequest { version: 1, lease: 1, ledger: "paris".into() };
    let error = ledger.agent.connector.open(other).await.unwrap_err();
    assert!(error.to_string().contains("is the ledger london, not paris"), "{error}");

    let superuser = ledger.connect(Login::Superuser).await;
    for setting in ["synchronous_commit", "fsync"] {
        ledger.agent.open().await.unwrap();
        run(&superuser, &format!("alter system set {setting} = off")).await;
        run(&superuser, "select pg_reload_conf()").await;
        wait_until(&superuser, &format!("select current_setting('{setting}') = 'off'")).await;
        assert_misconfigured(&url, &format!("{setting} is off")).await;
        // An agent that was already connected stops too.
        let result = ledger.agent.try_step(taking(1)).await;
        assert!(matches!(result, Err(ConnectorError::Misconfigured(_))), "{result:?}");
        run(&superuser, "alter system reset all").await;
        run(&superuser, "select pg_reload_conf()").await;
        wait_until(&superuser, &format!("select current_setting('{setting}') = 'on'")).await;
    }
    run(&superuser, "alter system set synchronous_standby_names = '*'").await;
    run(&superuser, "alter system set synchronous_commit = local").await;
    run(&superuser, "select pg_reload_conf()").await;
    wait_until(&superuser, "select current_setting('synchronous_commit') = 'local'").await;
    assert_misconfigured(&url, "synchronous_commit is local").await;

    ledger.process = None;
    let error = ledger.agent.open().await.unwrap_err().to_string();
    assert!(error.contains("cannot connect to the database ledger at 127."), "{error}");
    assert!(error.contains("Connection refused") && !error.contains("agent:"), "{error}");
}

#[tokio::test]
async fn tls_verifies_the_servers_certificate() {
    let ledger = Ledger::start().await;
    let url = ledger.server.url(Login::Agent);
    let host = url.split_once('@').unwrap().1.split_once(':').unwrap().0;
    let identity = || rcgen::generate_simple_self_signed([host.into()]).unwrap();
    let (real, other) = (identity(), identity());
    let owner = &ledger.owner;
    let write_pem = async |name: &str, label: &str, der: &[u8]| {
        let base64 =
            run(owner, &format!("select encode('\\x{}', 'base64')", const_hex::encode(der))).await;
        let path = ledger.server.data_directory().join(name);
        fs::write(&path, format!("-----BEGIN {label}-----\n{base64}\n-----END {label}-----\n"))
            .unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
        ServerPrograms::find().unwrap().give(&path).unwrap();
        path
    };
    write_pem("server.key", "PRIVATE KEY", &real.signing_key.serialize_der()).await;
    let real = write_pem("server.crt", "CERTIFICATE", real.cert.der()).await;
    let other = write_pem("other.crt", "CERTIFICATE", other.cert.der()).await;
    let open = async |database| Agent::new(database).open().await.map_err(|it| it.to_string());
    let trusting = |file| Database::new(&url).unwrap().with_ca_file(file).unwrap();
    assert!(open(trusting(&real)).await.unwrap_err().contains("server does not support TLS"));

    let superuser = ledger.connect(Login::Superuser).await;
    run(&superuser, "alter system set ssl = on").await;
    run(&superuser, "select pg_reload_conf()").await;
    wait_until(&superuser, "select current_setting('ssl') = 'on'").await;
    open(trusting(&real)).await.unwrap();
    assert!(open(trusting(&other)).await.unwrap_err().contains("invalid peer certificate"));
    let system_roots = Database::new(&url.replace("=disable", "=verify-full")).unwrap();
    assert!(open(system_roots).await.unwrap_err().contains("invalid peer certificate"));
}

#[tokio::test]
async fn a_listener_hears_of_a_step_whose_rows_it_can_then_read() {
    let mut ledger = Ledger::start().await;
    let url = ledger.server.url(Login::App);
    let (listener, mut connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
    let heard = tokio::spawn(async move {
        while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await {
            if matches!(message, AsyncMessage::Notification(it) if it.payload() == "2") {
                return;
            }
        }
        panic!("the listener's connection closed");
    });
    run(&listener, "listen tidewater").await;
    ledger.agent.step(applying([transfer(0, "bob", 1)])).await;
    tokio::time::timeout(Duration::from_secs(120), heard).await.unwrap().unwrap();
    assert_eq!(
        run(&ledger.app, "select amount from tidewater.received where step = 2").await,
        "0.01"
    );
}

#[tokio::test]
async fn pruning_deletes_only_ended_sends_and_released_records() {
    let mut ledger = Ledger::start().await;
    for key in ["ended", "in flight", "waiting"] {
        run(&ledger.app, &pay(key, "alice", "1")).await;
    }
    let sends = ledger.agent.take(2).await;
    let number = |(send, sequence)| Numbered { send, destination: "paris".into(), sequence };
    let record = |position| Record { log: 7, position, data: vec![0; 10].into() };
    let step = CommitRequest {
        records: (0..6).map(record).collect(),
        deletions: vec![LogPrefix { log: 7, before: 1 }],
        releases: vec![LogPrefix { log: 7, before: 3 }],
        numbered: sends.iter().map(|send| send.id).zip(0..).map(number).collect(),
        settled: vec![Settled { destination: "paris".into(), start: 0, before: 1 }],
        ..applying([transfer(0, "bob", 100)])
    };
    ledger.agent.step(step).await;
    ledger.agent.take(1).await;
    let positions = async |max_records, max_bytes| {
        let request = LoadRequest { log: 7, start: 0, max_records, max_bytes };
        let records = ledger.agent.connector.load(request).await.unwrap().records;
        Vec::from_iter(records.iter().map(|record| record.position))
    };
    assert_eq!((positions(2, 99).await, positions(9, 21).await), (vec![1, 2], vec![1, 2, 3]));

    let owner = ledger.server.database(Login::Owner).unwrap();
    assert_eq!(prune(&owner, Duration::from_secs(3600)).await.unwrap(), 0);
    assert_eq!(prune(&owner, Duration::ZERO).await.unwrap(), 2);
    let keys = "select key from tidewater.sends order by id";
    assert_eq!(run(&ledger.app, keys).await, "in flight\nwaiting");
    // Released records stay while they are as recent as a send that is kept, whose proof they may be.
    assert_eq!(positions(9, 99).await, [1, 2, 3, 4, 5]);
    run(&ledger.owner, "update tidewater_private.records set stored_at = now() - interval '1 day'")
        .await;
    assert_eq!(prune(&owner, Duration::ZERO).await.unwrap(), 2);
    assert_eq!(positions(9, 99).await, [3, 4, 5]);
    assert_eq!(ledger.balance("bob").await, "1001.00");
}
