//! Upgrading a database that has schema version 6, 19, 20, 21 or 22, and installing again.

use tidewater_connector::api::{CommitRequest, ConnectorError};
use tidewater_postgres::{
    Database, InstallOptions, Login, SCHEMA_VERSION, install, tokio_postgres::Client,
    try_migrations,
};

use crate::fixture::{
    Agent, Ledger, applying, assert_fails, pay, pay_many, references, request, run, transfer,
    try_run, wait_until,
};

/// What version 6 installed under the prefix `bank`, with a credit and an agent's lease.
const VERSION_6: &str = concat!(
    "set tidewater.role_prefix = 'bank'; set search_path = pg_catalog;",
    include_str!("../../sql/bootstrap.sql"),
    include_str!("../released/001_tables.sql"),
    include_str!("../released/002_send.sql"),
    include_str!("../released/003_sequencer.sql"),
    include_str!("../released/004_effects.sql"),
    include_str!("../released/005_connector.sql"),
    include_str!("../released/006_prune.sql"),
    include_str!("../released/example_ledger_6.sql"),
    r#"
    insert into tidewater_private.migrations select generate_series(1, 6);
    create role bank_app; create role bank_sender; create role bank_agent;
    revoke all on all functions in schema tidewater, tidewater_private from public;
    grant usage on schema tidewater, ledger to bank_app;
    grant select on all tables in schema tidewater, ledger to bank_app;
    grant execute on function tidewater.send to bank_sender;
    grant usage on schema tidewater_private to bank_agent;
    grant execute on function tidewater_private.schema_version, tidewater_private.open,
        tidewater_private.commit, tidewater_private.poll, tidewater_private.load to bank_agent;

    grant bank_agent to ledger_agent; grant bank_app to ledger_app;
    select ledger.deposit('{alice}', 'EUR', 100), ledger.assign('{alice}', 'ledger_app', null);
    select tidewater_private.open(7, 'london');
    select tidewater_private.commit(7, 1, '{"releases": {}, "ledgers": [{"name": "paris", "max_data": 99}],
        "assets": [{"name": "EUR", "decimals": 2, "home": "paris"}],
        "effects": [{"index": 0, "kind": "transfer", "source": "paris", "recipient": "alice", "asset": "EUR", "amount": "500"}]}',
        '{}', '{}', '{}')"#,
);

/// What version 19 installed under the prefix `bank`.
const VERSION_19: &str = concat!(
    "set tidewater.role_prefix = 'bank'; set tidewater.existing_objects = '{}';",
    "set search_path = pg_catalog;",
    include_str!("../../sql/bootstrap.sql"),
    include_str!("../released/001_tables.sql"),
    include_str!("../released/002_send.sql"),
    include_str!("../released/003_sequencer.sql"),
    include_str!("../released/004_effects.sql"),
    include_str!("../released/005_connector.sql"),
    include_str!("../released/006_prune.sql"),
    include_str!("../released/007_watermark.sql"),
    include_str!("../released/008_keys.sql"),
    include_str!("../released/009_copies.sql"),
    include_str!("../released/010_effects.sql"),
    include_str!("../released/011_roles.sql"),
    include_str!("../released/012_views.sql"),
    include_str!("../released/013_calls.sql"),
    include_str!("../released/014_restores.sql"),
    include_str!("../released/015_callers.sql"),
    include_str!("../released/016_types.sql"),
    include_str!("../released/017_returns.sql"),
    include_str!("../released/018_quotas.sql"),
    include_str!("../released/019_bounds.sql"),
    include_str!("../released/example_ledger.sql"),
    include_str!("../released/example_views.sql"),
    include_str!("../released/roles.sql"),
    r#"
    insert into tidewater_private.migrations select generate_series(1, 19);
    grant bank_agent to ledger_agent; grant bank_app to ledger_app;
    select ledger.deposit('{alice}', 'EUR', 100), ledger.assign('{alice}', 'ledger_app', null);
    select tidewater_private.open(7, 'london');
    select tidewater_private.commit(7, 1, '{"releases": {}, "ledgers": [{"name": "paris", "max_data": 99}],
        "assets": [{"name": "EUR", "decimals": 2, "home": "paris"}], "effects": []}', '{}', '{}', '{}')"#,
);

/// What version 20 installed under the prefix `bank`.
const VERSION_20: &str = concat!(
    "set tidewater.role_prefix = 'bank'; set tidewater.existing_objects = '{}';",
    "set search_path = pg_catalog;",
    include_str!("../../sql/bootstrap.sql"),
    include_str!("../released/version_20/text.sql"),
    include_str!("../released/version_20/statistics.sql"),
    include_str!("../../sql/migrations/006_tables.sql"),
    include_str!("../../sql/migrations/019_tables.sql"),
    include_str!("../../sql/migrations/020_tables.sql"),
    include_str!("../released/version_20/keys.sql"),
    include_str!("../released/version_20/views.sql"),
    include_str!("../released/version_20/send_gate.sql"),
    include_str!("../released/version_20/pay.sql"),
    include_str!("../released/version_20/sequencer.sql"),
    include_str!("../released/version_20/apply.sql"),
    include_str!("../released/version_20/effects.sql"),
    include_str!("../released/version_20/quotas.sql"),
    include_str!("../released/version_20/restores.sql"),
    include_str!("../released/version_20/durability.sql"),
    include_str!("../released/version_20/connector.sql"),
    include_str!("../released/version_20/prune.sql"),
    include_str!("../../sql/example/006_tables.sql"),
    include_str!("../../sql/example/019_tables.sql"),
    include_str!("../../sql/example/020_tables.sql"),
    include_str!("../released/version_20/example_accounts.sql"),
    include_str!("../released/version_20/example_views.sql"),
    include_str!("../released/version_20/example_pay.sql"),
    include_str!("../released/version_20/roles.sql"),
    r#"
    insert into tidewater_private.migrations select generate_series(1, 20);
    grant bank_agent to ledger_agent; grant bank_app to ledger_app;
    select ledger.deposit('{alice}', 'EUR', 100), ledger.assign('{alice}', 'ledger_app', null);
    select tidewater_private.open(7, 'london');
    select tidewater_private.commit(7, 1, '{"releases": {}, "ledgers": [{"name": "paris", "max_data": 99}],
        "assets": [{"name": "EUR", "decimals": 2, "home": "paris"}], "effects": []}', '{}', '{}', '{}')"#,
);

/// What version 21 installed under the prefix `bank`, before its first revision.
const VERSION_21: &str = concat!(
    "set tidewater.role_prefix = 'bank'; set tidewater.existing_objects = '{}';",
    "set tidewater.earlier_functions = '[]'; set search_path = pg_catalog;",
    include_str!("../../sql/bootstrap.sql"),
    include_str!("../../sql/functions/text.sql"),
    include_str!("../../sql/functions/statistics.sql"),
    include_str!("../../sql/migrations/006_tables.sql"),
    include_str!("../../sql/migrations/019_tables.sql"),
    include_str!("../../sql/migrations/020_tables.sql"),
    include_str!("../../sql/migrations/021_tables.sql"),
    include_str!("../released/version_21/keys.sql"),
    include_str!("../released/version_21/views.sql"),
    include_str!("../released/version_21/send_gate.sql"),
    include_str!("../../sql/functions/requests.sql"),
    include_str!("../released/version_21/debit.sql"),
    include_str!("../released/version_21/pay.sql"),
    include_str!("../released/version_21/pay_many.sql"),
    include_str!("../released/version_21/sequencer.sql"),
    include_str!("../released/version_21/outcomes.sql"),
    include_str!("../released/version_21/apply.sql"),
    include_str!("../released/version_21/effects.sql"),
    include_str!("../released/version_21/quotas.sql"),
    include_str!("../released/version_21/restores.sql"),
    include_str!("../released/version_21/durability.sql"),
    include_str!("../released/version_21/connector.sql"),
    include_str!("../released/version_21/prune.sql"),
    include_str!("../../sql/example/006_tables.sql"),
    include_str!("../../sql/example/019_tables.sql"),
    include_str!("../../sql/example/020_tables.sql"),
    include_str!("../../sql/example/021_tables.sql"),
    include_str!("../released/version_21/example_accounts.sql"),
    include_str!("../released/version_21/example_credits.sql"),
    include_str!("../released/version_21/example_views.sql"),
    include_str!("../released/version_21/example_pay.sql"),
    include_str!("../released/version_21/roles.sql"),
    r#"
    insert into tidewater_private.migrations values (21);
    grant bank_agent to ledger_agent; grant bank_app to ledger_app;
    select ledger.deposit('{alice}', 'EUR', 100), ledger.assign('{alice}', 'ledger_app', null);
    select tidewater_private.open(7, 'london');
    select tidewater_private.commit(7, 1, '{"releases": {}, "ledgers": [{"name": "paris", "max_data": 99}],
        "assets": [{"name": "EUR", "decimals": 2, "home": "paris"}], "effects": []}', '{}', '{}', '{}')"#,
);

/// What the first revision of version 21 added.
const REVISION_1: &str = concat!(
    include_str!("../../sql/migrations/021_revision_1.sql"),
    include_str!("../released/version_21/revision_1/send_gate.sql"),
    include_str!("../released/version_21/revision_1/pay.sql"),
    include_str!("../released/version_21/revision_1/effects.sql"),
    include_str!("../released/version_21/revision_1/quotas.sql"),
    include_str!("../released/version_21/revision_1/durability.sql"),
    include_str!("../released/version_21/revision_1/connector.sql"),
    include_str!("../released/version_21/revision_1/example_senders.sql"),
    include_str!("../../sql/example/021_revision_1.sql"),
    "update tidewater_private.migrations set revision = 1",
);

/// What version 22 installed under the prefix `bank`.
const VERSION_22: &str = concat!(
    "set tidewater.role_prefix = 'bank'; set tidewater.existing_objects = '{}';",
    "set tidewater.earlier_functions = '[]'; set search_path = pg_catalog;",
    include_str!("../../sql/bootstrap.sql"),
    include_str!("../../sql/functions/text.sql"),
    include_str!("../../sql/functions/statistics.sql"),
    include_str!("../../sql/migrations/006_tables.sql"),
    include_str!("../../sql/migrations/019_tables.sql"),
    include_str!("../../sql/migrations/020_tables.sql"),
    include_str!("../../sql/migrations/021_tables.sql"),
    include_str!("../../sql/migrations/021_revision_1.sql"),
    include_str!("../../sql/migrations/022_tables.sql"),
    include_str!("../../sql/functions/times.sql"),
    include_str!("../released/version_22/keys.sql"),
    include_str!("../released/version_22/views.sql"),
    include_str!("../released/version_22/send_gate.sql"),
    include_str!("../../sql/functions/requests.sql"),
    include_str!("../released/version_22/debit.sql"),
    include_str!("../released/version_22/pay.sql"),
    include_str!("../released/version_22/pay_many.sql"),
    include_str!("../../sql/functions/flush.sql"),
    include_str!("../../sql/functions/listeners.sql"),
    include_str!("../../sql/functions/sequencer.sql"),
    include_str!("../../sql/functions/outcomes.sql"),
    include_str!("../../sql/functions/apply.sql"),
    include_str!("../../sql/functions/unposted.sql"),
    include_str!("../released/version_22/effects.sql"),
    include_str!("../../sql/functions/quotas.sql"),
    include_str!("../released/version_22/durability.sql"),
    include_str!("../released/version_22/connector.sql"),
    include_str!("../released/version_22/replay.sql"),
    include_str!("../released/version_22/prune.sql"),
    include_str!("../../sql/migrations/022_restores.sql"),
    include_str!("../../sql/example/006_tables.sql"),
    include_str!("../../sql/example/019_tables.sql"),
    include_str!("../../sql/example/020_tables.sql"),
    include_str!("../../sql/example/021_tables.sql"),
    include_str!("../released/version_22/example_accounts.sql"),
    include_str!("../released/version_22/example_credits.sql"),
    include_str!("../../sql/example/views.sql"),
    include_str!("../released/version_22/example_pay.sql"),
    include_str!("../released/version_22/example_debit.sql"),
    include_str!("../released/version_21/revision_1/example_senders.sql"),
    include_str!("../released/version_22/roles.sql"),
    r#"
    insert into tidewater_private.migrations values (22);
    grant bank_agent to ledger_agent; grant bank_app to ledger_app;
    select ledger.deposit('{alice}', 'EUR', 100), ledger.assign('{alice}', 'ledger_app', null);
    select tidewater_private.open(7, 'london');
    select tidewater_private.commit(7, 1, '{"releases": {}, "ledgers": [{"name": "paris", "max_data": 99}],
        "assets": [{"name": "EUR", "decimals": 2, "home": "paris"}], "effects": []}', '{0}', '{0}', '{x}')"#,
);

/// Upgrades the database `bank`, and makes the step after which it takes sends.
async fn upgrade(ledger: &Ledger) -> Agent {
    install(&bank(ledger, Login::Owner), InstallOptions::default()).await.unwrap();
    let mut agent = Agent::new(bank(ledger, Login::Agent));
    agent.open().await.unwrap();
    agent.step(CommitRequest::default()).await;
    agent
}

fn bank(ledger: &Ledger, login: Login) -> Database {
    let url = ledger.server.url(login);
    Database::new(&url.replace("/ledger?", "/bank?").replace("/postgres?", "/bank?")).unwrap()
}

/// Creates the database `bank` with version 6, and returns its owner's connection.
async fn install_version_6(ledger: &Ledger) -> Client {
    install_released(ledger, VERSION_6).await
}

async fn install_released(ledger: &Ledger, schema: &str) -> Client {
    run(&ledger.connect(Login::Superuser).await, "create database bank owner ledger_owner").await;
    let owner = bank(ledger, Login::Owner).connect().await.unwrap();
    run(&owner, schema).await;
    owner
}

#[tokio::test]
async fn an_upgrade_by_a_superuser_keeps_the_rows_the_prefix_the_owner_and_the_privileges() {
    let ledger = Ledger::start().await;
    let owner = install_version_6(&ledger).await;
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    let id = run(&app, &pay("rent", "alice", "10")).await;
    let invalid_key = "do $$ begin perform to_date('aé', 'MM'); exception when others then
                       perform ledger.notify(sqlerrm, 'alice', 'paris', 'carol', 'bad'); end $$";
    run(&app, invalid_key).await;
    let changes = "revoke execute on function tidewater.send from bank_sender;
                   grant execute on function tidewater.send to tidewater_sender;
                   create publication changes for table tidewater_private.lease";
    run(&owner, changes).await;
    let mut agent = Agent::new(bank(&ledger, Login::Agent));
    let expected = format!("schema version 6, and this program needs {SCHEMA_VERSION}");
    let result = agent.open().await;
    assert!(matches!(result, Err(ConnectorError::Misconfigured(it)) if it.contains(&expected)));

    let found = install(&bank(&ledger, Login::Superuser), InstallOptions::default()).await.unwrap();
    assert_eq!((found.previous_version, &*found.role_prefix), (6, "bank"));
    assert_eq!(run(&app, "select amount from tidewater.received").await, "5.00");
    assert_eq!(run(&app, &pay("rent", "alice", "10")).await, id);
    for row in app.query("select key from tidewater.sends", &[]).await.unwrap() {
        row.get::<_, &str>(0);
    }
    assert_eq!(agent.open().await.unwrap().step, 1);
    assert_eq!(references(&agent.take(9).await), ["rent", "bad"]);
    agent.step(applying([transfer(1, "alice", 100)])).await;
    assert_eq!(run(&app, "select balance from ledger.balances").await, "96.00");
    let owners = "select distinct proowner::regrole from pg_proc
                  where pronamespace::regnamespace::text ~ '^(tidewater|ledger)'";
    assert_eq!(run(&owner, owners).await, "ledger_owner");
    let senders = "select grantee::regrole from pg_proc, aclexplode(proacl)
                   where oid = 'tidewater.pay'::regproc order by grantee::regrole::text";
    assert_eq!(run(&owner, senders).await, "ledger_owner\ntidewater_sender");
}

#[tokio::test]
async fn an_upgrade_deletes_the_statistics_of_payments_and_keeps_the_views() {
    let ledger = Ledger::start().await;
    let owner = install_version_6(&ledger).await;
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    for key in ["a", "b", "c"] {
        run(&app, &pay(key, "alice", "10")).await;
    }
    let own_view =
        "create view public.payers as select distinct sender from tidewater_private.sends";
    run(&owner, &format!("{own_view}; analyze")).await;
    let samples = "select count(*) > 0 from pg_stats where schemaname ~ '_private$'
                   and concat(most_common_vals, histogram_bounds) ~ 'alice|carol'";
    assert_eq!(run(&owner, samples).await, "t");

    install(&bank(&ledger, Login::Owner), InstallOptions::default()).await.unwrap();
    run(&owner, "analyze").await;
    assert_eq!(run(&owner, samples).await, "f");
    assert_eq!(run(&owner, "table public.payers").await, "alice");
    assert_eq!(run(&app, "select count(*) from tidewater.sends").await, "3");
    let options = "select reloptions from pg_class where oid = 'tidewater.sends'::regclass";
    assert_eq!(run(&owner, options).await, "{security_barrier=true}");
}

#[tokio::test]
async fn an_upgrade_from_19_keeps_keys_and_balances_and_stops_each_old_wrapper() {
    let ledger = Ledger::start().await;
    let owner = install_released(&ledger, VERSION_19).await;
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    let id = run(&app, &pay("rent", "alice", "10")).await;
    let wrapper = "create function public.old() returns void language plpgsql as $$ begin
        perform ledger_private.debit('alice', 'EUR', 1), tidewater.send('old', 'alice', 'paris', 'c', 'EUR', 1);
        end $$";
    run(&owner, wrapper).await;

    let found = install(&bank(&ledger, Login::Owner), InstallOptions::default()).await.unwrap();
    assert_eq!(found.previous_version, 19);
    assert_fails(&owner, "select tidewater_private.poll(7)", "another agent").await;
    assert_fails(&owner, "select public.old()", "does not exist").await;
    assert_eq!(run(&app, &pay("rent", "alice", "10")).await, id);
    assert_fails(&app, &pay("no agent", "alice", "1"), "restore check").await;
    let mut agent = Agent::new(bank(&ledger, Login::Agent));
    agent.open().await.unwrap();
    agent.step(applying([transfer(0, "alice", 500)])).await;
    assert_fails(&app, &pay("too much", "alice", "95.01"), "has 95.00 EUR").await;
    run(&app, &pay("rest", "alice", "95")).await;
    assert_eq!(references(&agent.take(9).await), ["rent", "rest"]);
    let senders = "select grantee::regrole from pg_proc, aclexplode(proacl)
                   where oid = 'tidewater.pay'::regproc order by grantee::regrole::text";
    assert_eq!(run(&owner, senders).await, "bank_sender\nledger_owner");
}

#[tokio::test]
async fn an_upgraded_schema_has_the_functions_views_and_columns_of_a_new_one() {
    let definitions = "set search_path = pg_catalog;
        select pg_get_functiondef(oid) from pg_proc where pronamespace::regnamespace::text ~ '^tidewater(_private)?$'
            or proname ~ '^(limit_rate|own_account|own_sender|hold_account|debit_one|debit_set|this_table|pay|pay_many)$'
        union all select indexdef from pg_indexes where schemaname = 'tidewater_private'
        union all select definition from pg_views where schemaname ~ '^(tidewater|ledger)'
        union all select concat_ws(' ', table_schema, table_name, column_name, udt_name)
                  from information_schema.columns where table_schema ~ '^(tidewater|ledger)' order by 1";
    let revised = [VERSION_21, REVISION_1].join(";");
    for schema in [VERSION_6, VERSION_19, VERSION_20, VERSION_21, &revised, VERSION_22] {
        let ledger = Ledger::start().await;
        let owner = install_released(&ledger, schema).await;
        let found = install(&bank(&ledger, Login::Owner), InstallOptions::default()).await.unwrap();
        assert_eq!(found.kept_functions, [""; 0]);
        assert_eq!(run(&owner, definitions).await, run(&ledger.owner, definitions).await);
        let is_exact = "select has_exact_addresses from tidewater_private.describe()";
        assert_eq!(run(&owner, is_exact).await, "t");
    }
}

#[tokio::test]
async fn an_upgrade_does_not_overwrite_a_function_that_the_owner_has_changed() {
    let ledger = Ledger::start().await;
    let owner = install_released(&ledger, VERSION_19).await;
    let database = bank(&ledger, Login::Owner);
    for (name, old, new) in [
        ("ledger.pay", "begin", "begin assert amount < 50;"),
        ("ledger_private.debit", "begin", "begin assert due < 50;"),
        ("ledger.notify", "message)", "upper(message))"),
    ] {
        let source = run(&owner, &format!("select pg_get_functiondef('{name}'::regproc)")).await;
        run(&owner, &source.replace(old, new)).await;
        let error = try_migrations(&database).await.unwrap_err().to_string();
        assert!(error.contains(&format!("you have changed {name}, which")), "{error}");
        run(&owner, &format!("alter function {name} rename to own")).await;
    }
    upgrade(&ledger).await;
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    let notify = "select ledger.notify('n', 'alice', 'paris', 'carol', 'hello')";
    assert_fails(&app, notify, "permission denied").await;
    assert_fails(&app, &pay("unchecked", "alice", "60"), "permission denied").await;
    run(&owner, "grant execute on function ledger.notify, ledger.pay to bank_app").await;
    run(&app, notify).await;
}

// database-47
#[tokio::test]
async fn a_trial_of_the_migrations_names_an_object_in_their_way_and_changes_nothing() {
    let ledger = Ledger::start().await;
    let owner = install_version_6(&ledger).await;
    let database = bank(&ledger, Login::Owner);
    let changes = "create materialized view public.totals as select sum(amount) from tidewater_private.received;
                   select tidewater_private.commit(7, 2, '{\"releases\": {}, \"effects\": []}', '{3}', '{2}', '{x}');
                   analyze";
    run(&owner, changes).await;
    let unchecked = async || install(&database, InstallOptions::default()).await.unwrap_err();
    for error in [try_migrations(&database).await.unwrap_err(), unchecked().await] {
        assert!(error.to_string().contains("materialized view public.totals"), "{error}");
    }
    run(&owner, "drop materialized view public.totals").await;
    try_migrations(&database).await.unwrap();
    assert!(unchecked().await.to_string().contains("migrations pass"));
    assert_eq!(run(&owner, "select tidewater_private.schema_version()").await, "6");
}

#[tokio::test]
async fn an_upgrade_takes_back_what_a_second_prefix_was_given() {
    let ledger = Ledger::start().await;
    let owner = install_version_6(&ledger).await;
    run(&owner, "grant execute on function tidewater_private.commit to tidewater_agent").await;
    let database = bank(&ledger, Login::Owner);
    let error = install(&database, InstallOptions::default()).await.unwrap_err().to_string();
    assert!(error.contains("give that prefix"), "{error}");
    let with_prefix = |it| InstallOptions { role_prefix: Some(it), ..Default::default() };
    install(&database, with_prefix("bank")).await.unwrap();
    let may_commit = "select has_function_privilege('tidewater_agent',
                      'tidewater_private.commit'::regproc::oid, 'execute')";
    assert_eq!(run(&owner, may_commit).await, "f");
    install(&database, with_prefix("tidewater")).await.unwrap_err();
}

#[tokio::test]
async fn install_refuses_a_role_that_can_log_in_or_that_another_ledger_has() {
    let ledger = Ledger::start().await;
    let superuser = ledger.connect(Login::Superuser).await;
    run(&superuser, "create database bank owner ledger_owner").await;
    let error = install(&bank(&ledger, Login::Owner), InstallOptions::default()).await.unwrap_err();
    assert!(error.to_string().contains("its own --role-prefix"), "{error}");
    run(&superuser, "alter role tidewater_app login").await;
    let database = ledger.server.database(Login::Owner).unwrap();
    let error = install(&database, InstallOptions::default()).await.unwrap_err();
    assert!(error.to_string().contains("ALTER ROLE tidewater_app NOLOGIN"), "{error}");
}

#[tokio::test]
async fn installing_again_keeps_a_function_of_another_role_and_a_view_that_was_revoked() {
    let mut ledger = Ledger::start().await;
    let url = ledger.server.url(Login::Superuser).replace("/postgres?", "/ledger?");
    let database = Database::new(&url).unwrap();
    let changes = "alter function tidewater_private.apply owner to postgres;
                   grant execute on function tidewater_private.apply to public;
                   revoke select on ledger.balances from tidewater_app";
    run(&database.connect().await.unwrap(), changes).await;
    install(&database, InstallOptions { confine_apps: true, ..Default::default() }).await.unwrap();
    assert_eq!(ledger.agent.step(applying([transfer(0, "bob", 1)])).await.refusals, []);
    assert_fails(&ledger.app, "table ledger.balances", "permission denied").await;
}

#[tokio::test]
async fn an_upgrade_from_20_keeps_keys_balances_waiting_sends_and_privileges() {
    let ledger = Ledger::start().await;
    let owner = install_released(&ledger, VERSION_20).await;
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    let pruned = run(&app, &pay("pruned", "alice", "5")).await;
    let end = "insert into tidewater_private.outcomes (send, step, status)
               select send, 0, 'delivered' from tidewater_private.queue;
               delete from tidewater_private.queue; select tidewater_private.prune('infinity')";
    assert_eq!(run(&owner, end).await, "1");
    let waiting = run(&app, &pay("rent", "alice", "5")).await;

    let found = install(&bank(&ledger, Login::Owner), InstallOptions::default()).await.unwrap();
    assert_eq!(found.previous_version, 20);
    assert_fails(&owner, "select tidewater_private.poll(7)", "another agent").await;
    assert_eq!(run(&app, &pay("pruned", "alice", "5")).await, pruned);
    assert_eq!(run(&app, &pay("rent", "alice", "5")).await, waiting);
    let mut agent = upgrade(&ledger).await;
    run(&app, &pay("rest", "alice", "90")).await;
    agent.step(applying([transfer(0, "alice", 500)])).await;
    assert_fails(&app, &pay("too much", "alice", "5.01"), "has 5.00 EUR").await;
    assert_eq!(references(&agent.take(9).await), ["rent", "rest"]);
    let senders = "select grantee::regrole from pg_proc, aclexplode(proacl)
                   where oid = 'tidewater.pay'::regproc order by grantee::regrole::text";
    assert_eq!(run(&owner, senders).await, "bank_sender\nledger_owner");
}

#[tokio::test]
async fn an_upgrade_from_20_neither_breaks_nor_bypasses_the_owners_own_pay() {
    let ledger = Ledger::start().await;
    let owner = install_released(&ledger, VERSION_20).await;
    let database = bank(&ledger, Login::Owner);
    run(&owner, "alter function ledger.pay rename to checked_pay").await;
    let error = install(&database, InstallOptions::default()).await.unwrap_err();
    assert!(error.to_string().contains("would break ledger.checked_pay:"), "{error}");

    let own = run(&owner, "select pg_get_functiondef('ledger.checked_pay'::regproc)").await;
    run(&owner, &own.replace("batch => true", "coalesce(null, ')' in (';', ','))")).await;
    let error = install(&database, InstallOptions::default()).await.unwrap_err();
    assert!(error.to_string().contains("would break ledger.checked_pay:"), "{error}");
    run(&owner, &own.replace(", batch => true", "")).await;
    upgrade(&ledger).await;
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    run(&app, &pay("rent", "alice", "5").replace(".pay", ".checked_pay")).await;
    assert_fails(&app, "select ledger.pay_many('{}')", "permission denied").await;
}

#[tokio::test]
async fn an_upgrade_from_20_names_an_owners_ledger_pay_and_an_unqualified_call_that_it_would_break()
{
    let ledger = Ledger::start().await;
    let owner = install_released(&ledger, VERSION_20).await;
    let database = bank(&ledger, Login::Owner);
    let unqualified = "create function public.rent() returns bigint language plpgsql set search_path = tidewater
                       as $$ begin return pay('k', 'alice', 'paris', 'carol', 'EUR', 1, '', null, true); end $$";
    // Without this function the books are the owner's, and no migration replaces their `ledger.pay`.
    let own_books =
        "drop function public.rent; alter function ledger_private.own_account rename to payer";
    for (change, broken) in [(unqualified, "public.rent"), (own_books, "ledger.pay")] {
        run(&owner, change).await;
        let error = try_migrations(&database).await.unwrap_err().to_string();
        assert!(error.contains(&format!("would break {broken}:")), "{error}");
    }
}

// uclient-4
#[tokio::test]
async fn an_upgrade_bypasses_no_pay_that_the_owner_has_given_other_arguments() {
    let ledger = Ledger::start().await;
    let owner = install_released(&ledger, VERSION_20).await;
    let own = "drop function ledger.notify, ledger.pay;
               create function ledger.pay(key text, approval text) returns bigint
               language plpgsql security definer as $$ begin
                   assert approval = 'approved';
                   return tidewater.pay(key, 'alice', 'paris', 'carol', 'EUR', least(5, 6), 'a, b', null);
               end $$;
               revoke all on function ledger.pay from public;
               grant execute on function ledger.pay to bank_app";
    run(&owner, own).await;
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    for _ in 0..2 {
        upgrade(&ledger).await;
        assert_fails(&app, &pay("unchecked", "alice", "5"), "permission denied").await;
        assert_fails(&app, "select ledger.pay_many('{}')", "permission denied").await;
        run(&app, "select ledger.pay('rent', 'approved')").await;
    }
}

/// Ends every waiting send of version 20, and prunes it.
const PRUNE_20: &str = "insert into tidewater_private.outcomes (send, step, status)
                        select send, 0, 'delivered' from tidewater_private.queue;
                        delete from tidewater_private.queue; select tidewater_private.prune('infinity')";

// wclient-4
#[tokio::test]
async fn a_key_that_is_pruned_during_an_upgrade_stays_used() {
    let ledger = Ledger::start().await;
    let owner = install_released(&ledger, VERSION_20).await;
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    let id = run(&app, &pay("rent", "alice", "5")).await;
    assert_eq!(run(&owner, &format!("begin; {PRUNE_20}")).await, "1");
    let commit = async {
        while run(&owner, "select count(*) from pg_locks where not granted").await == "0" {}
        run(&owner, "commit").await;
    };
    let database = bank(&ledger, Login::Owner);
    let upgrade = async { install(&database, InstallOptions::default()).await.unwrap() };
    tokio::join!(upgrade, commit);
    assert_eq!(run(&app, &pay("rent", "alice", "5")).await, id);
}

// wclient-5
#[tokio::test]
async fn a_snapshot_from_before_an_upgrade_does_not_pay_a_pruned_key_again() {
    let ledger = Ledger::start().await;
    let owner = install_released(&ledger, VERSION_20).await;
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    let one = pay("rent", "alice", "5");
    let id = run(&app, &one).await;
    assert_eq!(run(&owner, PRUNE_20).await, "1");
    // A session that has the earlier `ledger.pay` in its caches would fail before it looks for the key.
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    run(&app, "begin isolation level repeatable read; select 1").await;
    install(&bank(&ledger, Login::Owner), InstallOptions::default()).await.unwrap();
    let many = &pay_many([request("rent", "alice", "5")]);
    // This snapshot has the gate of the earlier version, which is shut, so it makes no new send at all.
    assert_eq!(run(&app, &one).await, id);
    assert_eq!(run(&app, many).await, format!("1|{id}||"));
    assert_fails(&app, &pay("new", "alice", "5"), "takes no send").await;
    run(&app, "rollback").await;
    assert_eq!(run(&app, &one).await, id);
}

// wclient-7
#[tokio::test]
async fn an_upgrade_keeps_the_balances_of_views_that_the_owner_has_changed() {
    for (schema, view, condition) in [
        (VERSION_19, "balances", "account <> 'alice'"),
        (VERSION_20, "balances", "account <> 'alice'"),
        (VERSION_20, "durable_entries", "credit <> 'alice'"),
    ] {
        let ledger = Ledger::start().await;
        let owner = install_released(&ledger, schema).await;
        restrict_view(&owner, &format!("ledger_private.{view}"), condition).await;
        let open =
            "select ledger.deposit('{bob}', 'EUR', 1), ledger.assign('{bob}', 'ledger_app', null)";
        run(&owner, open).await;
        install(&bank(&ledger, Login::Owner), InstallOptions::default()).await.unwrap();
        let mut agent = Agent::new(bank(&ledger, Login::Agent));
        agent.open().await.unwrap();
        agent.step(applying([transfer(0, "bob", 500)])).await;
        let app = bank(&ledger, Login::App).connect().await.unwrap();
        run(&app, &pay("rent", "bob", "0.5")).await;
        assert_eq!(run(&app, "select account, balance from ledger.balances").await, "bob|5.50");
    }
}

// wclient-7
#[tokio::test]
async fn an_upgrade_from_6_does_not_overwrite_a_view_that_the_owner_has_changed() {
    let ledger = Ledger::start().await;
    let owner = install_version_6(&ledger).await;
    let database = bank(&ledger, Login::Owner);
    for view in ["accounts", "entries", "balances"] {
        restrict_view(&owner, &format!("ledger.{view}"), "session_user <> 'shop'").await;
        let error = try_migrations(&database).await.unwrap_err().to_string();
        assert!(error.contains(&format!("you have changed ledger.{view}, which")), "{error}");
        run(&owner, &format!("alter view ledger.{view} rename to own_{view}")).await;
    }
    install(&database, InstallOptions::default()).await.unwrap();
}

async fn restrict_view(owner: &Client, view: &str, condition: &str) {
    let query = run(owner, &format!("select rtrim(pg_get_viewdef('{view}'), ';')")).await;
    let edit =
        format!("create or replace view {view} as select * from ({query}) v where {condition}");
    run(owner, &edit).await;
}

// wclient-6
#[tokio::test]
async fn a_repeat_returns_its_id_although_the_owner_now_rejects_its_address() {
    for schema in [VERSION_20, VERSION_21] {
        let ledger = Ledger::start().await;
        let owner = install_released(&ledger, schema).await;
        let app = bank(&ledger, Login::App).connect().await.unwrap();
        let rent = pay("rent", "alice", "5");
        let id = run(&app, &rent).await;
        let close = "update ledger_private.accounts set closed = true;
                     create or replace function tidewater_private.account(address text) returns text
                     language plpgsql stable as $$ begin raise 'the account is closed'; end $$";
        run(&owner, close).await;
        upgrade(&ledger).await;
        assert_eq!(run(&owner, &rent.replace("ledger.", "tidewater.")).await, id);
        assert_eq!(run(&app, &rent).await, id);
        assert_fails(&app, &pay("new", "alice", "5"), "the account is closed").await;
    }
}

// aclient-1
#[tokio::test]
async fn an_error_of_the_owners_account_stops_a_new_send_before_and_after_an_upgrade() {
    let ledger = Ledger::start().await;
    let owner = install_released(&ledger, VERSION_21).await;
    let account = "create or replace function tidewater_private.account(address text) returns text
                   language plpgsql immutable as $$ begin
                       if address <> 'ALICE' then raise 'the address is blocked'; end if;
                       return 'alice';
                   end $$";
    run(&owner, account).await;
    let send = |key, sender| pay(key, sender, "5").replace("ledger.", "tidewater.");
    for key in ["before", "after"] {
        assert_fails(&owner, &send(key, "alice"), "the address is blocked").await;
        let id = run(&owner, &send(key, "ALICE")).await;
        upgrade(&ledger).await;
        assert_eq!(run(&owner, &send(key, "alice")).await, id);
    }
}

#[tokio::test]
async fn an_upgrade_from_21_keeps_keys_sends_receipts_and_the_owners_checks() {
    for schema in [VERSION_21.into(), [VERSION_21, REVISION_1].join(";")] {
        let ledger = Ledger::start().await;
        let owner = install_released(&ledger, &schema).await;
        let source = run(&owner, "select pg_get_functiondef('ledger.pay'::regproc)").await;
        run(&owner, &source.replace("begin", "begin assert amount < 50, 'too much';")).await;
        let app = bank(&ledger, Login::App).connect().await.unwrap();
        let id = run(&app, &pay("before", "alice", "5")).await;
        run(&owner, &step_of_21(2, 0)).await;

        let mut agent = upgrade(&ledger).await;
        assert_fails(&owner, "select tidewater_private.poll(7)", "another agent").await;
        assert_eq!(run(&app, &pay("before", "alice", "5")).await, id);
        agent.step(applying([transfer(3, "alice", 1)])).await;
        // Version 21 did not record an era.
        let received = "select sequence, era, amount from tidewater.received order by step";
        assert_eq!(run(&app, received).await, "2||0.01\n3|0|0.01");
        for key in ["upgraded", "installed again"] {
            run(&app, &pay(key, "alice", "5")).await;
            assert_fails(&app, &pay("large", "alice", "50"), "too much").await;
            install(&bank(&ledger, Login::Owner), InstallOptions::default()).await.unwrap();
        }
        assert_eq!(references(&agent.take(9).await), ["before", "upgraded", "installed again"]);
        assert_eq!(run(&app, "select balance from ledger.balances").await, "85.02");
    }
}

#[tokio::test]
async fn an_upgrade_from_21_keeps_a_debit_that_the_owner_has_changed() {
    let ledger = Ledger::start().await;
    let owner = install_released(&ledger, VERSION_21).await;
    let source = run(&owner, "select pg_get_functiondef('tidewater_private.debit'::regproc)").await;
    let check = "begin assert (select max(amount) from unnest(payments)) < 50, 'too much';";
    run(&owner, &source.replacen("begin", check, 1)).await;
    upgrade(&ledger).await;
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    assert_fails(&app, &pay("a", "alice", "50"), "too much").await;
    let results =
        run(&app, &pay_many([request("a", "alice", "50"), request("b", "alice", "1")])).await;
    assert!(results.starts_with("1||P0004|too much\n") && results.ends_with("||"), "{results}");
}

#[tokio::test]
async fn a_check_that_the_owner_gave_the_debit_of_totals_holds_after_an_upgrade_from_21() {
    let ledger = Ledger::start().await;
    let is_short = "select ledger_private.has_installed_debit(), ledger_private.may_skip_debit()";
    assert_eq!(run(&ledger.owner, is_short).await, "t|t");

    let owner = install_released(&ledger, VERSION_21).await;
    let source = run(&owner, "select pg_get_functiondef('ledger_private.debit'::regproc)").await;
    run(&owner, &source.replacen("begin", "begin assert due < 50, 'too much';", 1)).await;
    upgrade(&ledger).await;
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    run(&app, &pay("a", "alice", "1")).await;
    assert_fails(&app, &pay("b", "alice", "50"), "too much").await;
}

/// A step of version 21 in `era`, which credits `alice` with a cent.
fn step_of_21(step: u64, era: u64) -> String {
    format!(
        r#"select tidewater_private.commit(7, {step}, '{{"releases": {{}}, "numbered_era": {era}}}', '{{}}', '{{}}', '{{}}',
               '{{"({step},0,transfer,paris,{step},carol,alice,EUR,0.01,rent,)"}}');
           select tidewater_private.confirm({step}, true)"#
    )
}

#[tokio::test]
async fn an_upgrade_keeps_the_steps_of_an_earlier_restore() {
    let ledger = Ledger::start().await;
    let owner = install_released(&ledger, VERSION_21).await;
    run(&owner, &step_of_21(2, 1)).await;
    install(&bank(&ledger, Login::Owner), InstallOptions::default()).await.unwrap();
    let mut agent = Agent::new(bank(&ledger, Login::Agent));
    agent.open().await.unwrap();
    for (sequence, numbered_era) in [(3, 1), (4, 1)] {
        agent
            .step(CommitRequest { numbered_era, ..applying([transfer(sequence, "alice", 1)]) })
            .await;
    }
    let steps = run(&owner, "select step from tidewater.received order by sequence").await;
    assert_eq!(steps, "1000000000002\n1000000000003\n1000000000004");
}

#[tokio::test]
async fn an_upgrade_waits_until_an_earlier_restores_doubts_and_lost_payments_are_resolved() {
    let ledger = Ledger::start().await;
    let owner = install_released(&ledger, VERSION_21).await;
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    let id = run(&app, &pay("rent", "alice", "5")).await;
    let restore = format!(
        "delete from tidewater_private.queue; insert into tidewater_private.doubts values ({id}, 1);
         insert into tidewater_private.lost_payments (destination, sequence, sender, asset, amount)
         values ('paris', 0, 'alice', 'EUR', 7)"
    );
    run(&owner, &restore).await;
    for (left, remedy) in [
        ("1 sends in doubt, and 1 payments", format!("tidewater_private.return_doubt({id})")),
        ("0 sends in doubt, and 1 payments", "ledger.debit_lost_payments()".into()),
    ] {
        let error = try_migrations(&bank(&ledger, Login::Owner)).await.unwrap_err().to_string();
        assert!(error.contains(left), "{error}");
        run(&owner, &format!("select {remedy}")).await;
    }
    upgrade(&ledger).await;
    let result = "select status from tidewater.sends; select balance from ledger.balances";
    assert_eq!(run(&app, result).await, "returned\n93.00");
}

// aclient-3
#[tokio::test]
async fn a_templates_copy_from_before_the_upgrade_takes_no_send() {
    let ledger = Ledger::start().await;
    drop(install_released(&ledger, VERSION_21).await);
    let superuser = ledger.connect(Login::Superuser).await;
    wait_until(&superuser, "select count(*) = 0 from pg_stat_activity where datname = 'bank'")
        .await;
    run(&superuser, "create database backup template bank owner ledger_owner").await;
    run(&superuser, "drop database bank with (force)").await;
    run(&superuser, "alter database backup rename to bank").await;
    install(&bank(&ledger, Login::Owner), InstallOptions::default()).await.unwrap();
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    assert!(try_run(&app, &pay("rent", "alice", "5")).await.is_err(), "a copy took a send");
}

#[tokio::test]
async fn an_upgrade_from_22_keeps_keys_and_waiting_sends_and_names_the_functions_that_it_cannot_mend()
 {
    let ledger = Ledger::start().await;
    let owner = install_released(&ledger, VERSION_22).await;
    let source = run(&owner, "select pg_get_functiondef('ledger.pay'::regproc)").await;
    run(&owner, &source.replacen("begin", "begin assert amount < 50, 'too much';", 1)).await;
    run(&owner, "drop function ledger.pay_many").await;
    let app = bank(&ledger, Login::App).connect().await.unwrap();
    let id = run(&app, &pay("before", "alice", "5")).await;

    let found = install(&bank(&ledger, Login::Owner), InstallOptions::default()).await.unwrap();
    assert_eq!((found.previous_version, found.kept_functions), (22, vec!["ledger.pay".into()]));
    assert_fails(&owner, "select tidewater_private.poll(7)", "another agent").await;
    let mut agent = upgrade(&ledger).await;
    assert_eq!(run(&app, &pay("before", "alice", "5")).await, id);
    assert_fails(&app, &pay("large", "alice", "50"), "too much").await;
    assert_fails(&app, "select ledger.pay_many('{}')", "does not exist").await;
    run(&app, &pay("after", "alice", "5")).await;
    let sends = agent.take(9).await;
    assert_eq!(references(&sends), ["before", "after"]);
    assert_eq!(sends[0].amount, "500");
    assert_eq!(run(&app, "select balance from ledger.balances").await, "90");
}

#[tokio::test]
async fn a_key_that_version_22_has_pruned_is_repeated_in_its_own_spelling_or_its_replays() {
    let ledger = Ledger::start().await;
    let owner = install_released(&ledger, VERSION_22).await;
    let send = |key, to| {
        format!(r"select tidewater.pay('{key}', 'alice', 'paris', '\x{to}', 'EUR', 1, 'rent')")
    };
    // A replay of version 22 stored the second in lower case.
    let ids =
        [run(&owner, &send("kept", "5aAe")).await, run(&owner, &send("replayed", "5aae")).await];
    assert_eq!(run(&owner, PRUNE_20).await, "2");
    upgrade(&ledger).await;
    for (key, id) in ["kept", "replayed"].into_iter().zip(ids) {
        assert_eq!(run(&owner, &send(key, "5aAe")).await, id);
        assert_fails(&owner, &send(key, "5aAf"), "a different send").await;
    }
}
