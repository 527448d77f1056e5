//! Replays of recorded steps. A second server that has only the first step stands for the backup.

use tidewater_connector::api::{
    CommitRequest, Connector, ConnectorError, DescribeRequest, Effect, EffectKind, Numbered,
    OpenGateRequest, PollRequest, Refused, ReplayReply, Returned, Settled, StepResult, StoreStatus,
};
use tidewater_postgres::Login;

use crate::fixture::{
    Ledger, applying, assert_fails, pay, pay_many, references, request, run, taking, transfer,
    wait_until,
};

const BOOKS: &str = "select account, asset, round(balance, 2) from ledger.balances order by 1, 2;
    select send, debit, credit, asset, round(amount, 2) from ledger.entries order by 1, 2, 3, 4, 5;
    select id, key, sender, recipient, amount, reference, expires_at, sequence, status, reason from tidewater.sends order by id;
    select step, kind, source, era, sequence, recipient, amount, send, refusal from tidewater.received order by step, index";

/// Every time that the rows of sends and effects show.
const TIMES: &str = "select id, sent_at, ended_at from tidewater.sends order by id;
    select send, status, at from tidewater.outcomes order by step, send;
    select kind, sequence, send, refusal, at from tidewater.received order by 1, 2, 3;
    select send, debit, credit, at from ledger.entries where debit not like 'equity:%' order by 1, 2, 3, 4";
const DAY_MS: u64 = 24 * 3600 * 1000;

/// A ledger whose steps are recorded, and its backup.
struct Twins {
    original: Ledger,
    backup: Ledger,
    journal: Vec<CommitRequest>,
}

impl Twins {
    async fn start() -> Self {
        Self { original: Ledger::start().await, backup: Ledger::start().await, journal: Vec::new() }
    }

    async fn step(&mut self, request: CommitRequest) -> StepResult {
        let result = self.original.agent.step(request.clone()).await;
        self.journal.push(CommitRequest {
            step: result.step,
            takes: Vec::new(),
            recorded_refusals: result.refusals.clone(),
            recorded_sends: result.sends.clone(),
            ..request
        });
        result
    }

    async fn status(&self) -> StoreStatus {
        self.backup.agent.connector.describe(DescribeRequest {}).await.unwrap()
    }

    /// Replays the steps that the backup lacks, and returns their replies as one.
    async fn replay(&mut self, cancels_conflicts: bool) -> Result<ReplayReply, ConnectorError> {
        let (run, agent) = (self.status().await.run, &mut self.backup.agent);
        let (mut all, last) = (ReplayReply::default(), agent.step);
        for recorded in self.journal.iter().filter(|it| it.step > last) {
            let (lease, run) = (agent.lease, run.clone());
            let request = CommitRequest { lease, run, cancels_conflicts, ..recorded.clone() };
            let reply = agent.connector.replay(request).await?;
            all.inserted.extend(reply.inserted);
            all.cancelled.extend(reply.cancelled);
            agent.show(recorded.step).await?;
        }
        Ok(all)
    }

    async fn open_gate(&self) {
        let run = self.status().await.run;
        self.backup.agent.connector.open_gate(OpenGateRequest { run }).await.unwrap();
    }

    async fn assert_same_books(&self) {
        assert_eq!(run(&self.backup.app, BOOKS).await, run(&self.original.app, BOOKS).await);
    }
}

#[tokio::test]
async fn a_replayed_backup_has_its_twins_books_and_a_repeated_key_pays_nothing() {
    let mut twins = Twins::start().await;
    let odd = r"select ledger.pay('\xé', 'bob', 'paris', '\x4A 4b', 'EUR', 3.5, '\x00fF', '2999-01-01 00:00:00.123456+02')";
    let notice = "select ledger.notify('hello', 'bob', 'paris', 'carol', 'hello')".to_owned();
    let sends = [pay("waits", "alice", "1"), pay("lost", "alice", "2"), odd.into(), notice];
    run(&twins.backup.app, &sends[0]).await;
    // A replay is faster than any rate limit.
    run(&twins.backup.owner, "select ledger.assign('{bob}', 'ledger_app', 1)").await;
    let mut ids = Vec::new();
    for send in &sends {
        ids.push(run(&twins.original.app, send).await);
    }
    let credits = [transfer(0, "bob", 700), Effect { era: 3, ..transfer(1, "nobody", 9) }];
    let taken = twins.step(CommitRequest { takes: taking(9).takes, ..applying(credits) }).await;
    let paris = || "paris".to_owned();
    let number = |(sequence, send)| Numbered { send, destination: paris(), sequence };
    twins
        .step(CommitRequest {
            numbered: (0..).zip([1, 2, 4]).map(number).collect(),
            returned: vec![Returned { send: 3, reason: "over_cap".into(), ..Default::default() }],
            ..Default::default()
        })
        .await;
    let refund =
        Effect { kind: EffectKind::Refund.into(), refund_of: 1, ..transfer(2, "alice", 200) };
    let last = twins
        .step(CommitRequest {
            refused: vec![Refused {
                destination: paris(),
                sequence: 1,
                reason: "declined".into(),
                ..Default::default()
            }],
            settled: vec![Settled { destination: paris(), start: 0, before: 3 }],
            ..applying([refund])
        })
        .await;

    // The account that the lost copy lacked changes no recorded refusal.
    run(&twins.backup.owner, "insert into ledger_private.accounts values ('nobody')").await;
    let later = twins.journal.split_off(1);
    assert_eq!(twins.replay(false).await.unwrap().inserted, [2, 3, 4]);
    assert_eq!(twins.backup.agent.open().await.unwrap(), taken);
    twins.journal = later;
    twins.replay(false).await.unwrap();
    assert_eq!(twins.backup.agent.open().await.unwrap(), last);
    assert_eq!(run(&twins.backup.owner, "table tidewater_private.put_back").await, "2\n3\n4");
    twins.assert_same_books().await;

    twins.backup.agent.take(9).await;
    twins.open_gate().await;
    for (send, id) in sends.iter().zip(ids) {
        assert_eq!(run(&twins.backup.app, send).await, id);
    }
    assert_eq!(twins.backup.agent.take(9).await, []);
    twins.assert_same_books().await;
    assert_eq!(twins.status().await.unposted, 0);
}

#[tokio::test]
async fn a_replay_changes_no_time_even_of_an_entry_that_is_posted_later() {
    let mut twins = Twins::start().await;
    let on_day = |day: u64, request| CommitRequest { time_ms: day * DAY_MS + 1, ..request };
    // Only the original has the account `dora` before the replay.
    let local = "select ledger.deposit('{dora}', 'EUR', 500)";
    run(&twins.original.owner, local).await;
    run(&twins.original.owner, "select ledger.assign('{dora}', 'ledger_app', null)").await;
    run(&twins.original.app, &pay("delivered", "dora", "1")).await;
    run(&twins.original.app, &pay("refused", "alice", "1")).await;
    let set = ["unknown", "corrected", "returned"].map(|key| request(key, "bob", "1"));
    run(&twins.original.app, &pay_many(set)).await;
    let credits = [transfer(0, "bob", 700), transfer(1, "nobody", 9), transfer(2, "dora", 5)];
    twins.step(on_day(1, CommitRequest { takes: taking(9).takes, ..applying(credits) })).await;
    let number = |send| Numbered { send, destination: "paris".into(), sequence: send };
    let numbered = (1..=4).map(number).collect();
    let returned = vec![Returned { send: 5, ..Default::default() }];
    twins.step(on_day(2, CommitRequest { numbered, returned, ..Default::default() })).await;
    let range = |start, before| vec![Settled { destination: "paris".into(), start, before }];
    let refusal =
        |sequence| vec![Refused { destination: "paris".into(), sequence, ..Default::default() }];
    let (unknown, refused, settled) = (range(3, 4), refusal(2), range(0, 5));
    twins.step(on_day(3, CommitRequest { unknown, refused, settled, ..Default::default() })).await;
    let corrections = refusal(4);
    twins.step(on_day(4, CommitRequest { corrections, ..Default::default() })).await;

    twins.replay(false).await.unwrap();
    assert_eq!(twins.status().await.unposted, 2);
    let owner = &twins.backup.owner;
    run(owner, &format!("{local}; select tidewater_private.retry_unposted()")).await;
    for ledger in [&mut twins.original, &mut twins.backup] {
        ledger.agent.step(on_day(5, applying([transfer(3, "bob", 1)]))).await;
    }
    let owner = &twins.backup.owner;
    assert_eq!(run(owner, TIMES).await, run(&twins.original.owner, TIMES).await);
    let days = "set timezone = 'UTC';
        select string_agg(to_char(at, 'DD.MS'), ' ' order by sequence) from tidewater.received;
        select string_agg(to_char(ended_at, 'DD'), ' ' order by id) from tidewater.sends";
    assert_eq!(run(owner, days).await, "02.001 02.001 02.001 06.001 03.001\n04 04 04 05 03");

    // The receipt that was posted late is as old as its step, so that a listener has time to read it.
    run(owner, "select tidewater_private.prune('1970-01-05 00:00Z')").await;
    let kept = "select count(*) from tidewater.sends where key = 'returned';
                select sequence from tidewater.received order by 1";
    assert_eq!(run(owner, kept).await, "0\n2\n3");
}

#[tokio::test]
async fn a_return_that_waits_keeps_the_time_of_its_outcome_and_its_backoff_uses_the_servers_clock()
{
    let mut ledger = Ledger::start().await;
    run(&ledger.app, &pay("rent", "alice", "1")).await;
    ledger.agent.take(9).await;
    let check = "alter table ledger_private.entries add constraint shut check (false) not valid";
    run(&ledger.owner, check).await;
    // The agent's clock is centuries ahead.
    let (time_ms, returned) = (100_000 * DAY_MS, vec![Returned { send: 1, ..Default::default() }]);
    ledger.agent.step(CommitRequest { time_ms, returned, ..Default::default() }).await;
    assert_eq!(ledger.balance("alice").await, "999.00");
    run(&ledger.owner, "alter table ledger_private.entries drop constraint shut").await;
    ledger.agent.step(CommitRequest { time_ms: time_ms + DAY_MS, ..Default::default() }).await;
    let times = "select extract(epoch from at)::bigint / 86400 from tidewater.received union all
                 select extract(epoch from at)::bigint / 86400 from ledger.entries where debit = 'clearing:paris'";
    assert_eq!(run(&ledger.app, times).await, "100000\n100000");
}

#[tokio::test]
async fn an_application_cannot_choose_the_time_of_its_debit() {
    let ledger = Ledger::start().await;
    run(&ledger.app, "set tidewater.step = 1; set tidewater.step_time = 1000").await;
    run(&ledger.app, &pay("rent", "alice", "1")).await;
    let is_now = "select at = sent_at and at > now() - interval '1 day'
                  from ledger.entries join tidewater.sends on id = send";
    assert_eq!(run(&ledger.app, is_now).await, "t");
}

#[tokio::test]
async fn after_a_replay_a_send_needs_a_step_and_the_owners_word_and_gets_an_unused_id() {
    for is_owner_first in [true, false] {
        let mut twins = Twins::start().await;
        for ledger in [&twins.original, &twins.backup] {
            run(&ledger.app, &pay("left", "alice", "1")).await;
            run(&ledger.app, &pay("waits", "alice", "1")).await;
        }
        twins.step(taking(1)).await;
        let lost: u64 =
            run(&twins.original.app, &pay("never left", "bob", "1")).await.parse().unwrap();
        twins.replay(false).await.unwrap();
        assert_eq!(twins.status().await.replayed_from, 2);
        let new = pay("new", "alice", "1");
        if is_owner_first {
            twins.open_gate().await;
            assert_fails(&twins.backup.app, &new, "restore check").await;
        }
        assert_eq!(references(&twins.backup.agent.take(9).await), ["waits"]);
        if !is_owner_first {
            assert_fails(&twins.backup.app, &new, "until its owner has opened the gate").await;
            twins.open_gate().await;
        }
        assert!(run(&twins.backup.app, &new).await.parse::<u64>().unwrap() > lost + 1_000_000_000);
        assert_eq!(twins.backup.balance("alice").await, "997.00");
    }
}

#[tokio::test]
async fn what_the_books_now_refuse_stands_as_unposted_and_is_posted_once() {
    let mut twins = Twins::start().await;
    let local = "select ledger.deposit('{alice,dora}', 'EUR', 500)";
    run(&twins.original.owner, local).await;
    run(&twins.original.app, &pay("large", "alice", "1200")).await;
    run(&twins.original.app, &pay("small", "bob", "1")).await;
    let credits = [transfer(0, "dora", 700), transfer(1, "bob", 300)];
    let result = twins.step(CommitRequest { takes: taking(9).takes, ..applying(credits) }).await;
    twins.replay(false).await.unwrap();
    assert_eq!(twins.backup.agent.open().await.unwrap(), result);
    twins.backup.agent.take(9).await;
    twins.open_gate().await;

    let entries =
        "select step, index, kind, amount, detail from tidewater_private.unposted order by index";
    assert_eq!(
        run(&twins.backup.owner, entries).await,
        "2|-1|debit|1200.00|'alice' has 1000 EUR, and cannot pay 1200\n2|0|transfer|7.00|unknown_recipient"
    );
    assert_eq!(twins.status().await.unposted, 2);
    assert_fails(&twins.backup.app, &pay("again", "alice", "1"), "debit is unposted").await;
    run(&twins.backup.app, &format!("begin; {}; rollback", pay("other", "bob", "1"))).await;

    // An application that has locked the account holds up no step.
    run(&twins.backup.owner, local).await;
    run(&twins.backup.owner, "begin; lock ledger_private.totals").await;
    twins.backup.agent.take(9).await;
    run(&twins.backup.owner, "commit").await;
    assert_eq!(twins.status().await.unposted, 1);
    wait_until(&twins.backup.owner, "select retry_at < now() from tidewater_private.unposted")
        .await;
    assert_ne!(twins.backup.agent.poll().await.unwrap(), [""; 0]);
    for _ in 0..2 {
        twins.backup.agent.take(9).await;
        for account in ["alice", "bob", "dora"] {
            assert_eq!(twins.backup.balance(account).await, twins.original.balance(account).await);
        }
    }
    assert_eq!(twins.status().await.unposted, 0);
    run(&twins.backup.app, &pay("again", "alice", "1")).await;
}

#[tokio::test]
async fn a_send_with_a_recorded_id_or_key_stops_the_replay_until_the_owner_cancels_it() {
    let mut twins = Twins::start().await;
    run(&twins.original.app, &pay("rent", "alice", "1000")).await;
    twins.step(taking(9)).await;
    // A snapshot of a server's memory takes sends before its replay.
    run(&twins.backup.app, &pay("other", "bob", "5")).await;
    run(&twins.backup.app, &pay("rent", "alice", "1000")).await;
    let Err(ConnectorError::Conflict(named)) = twins.replay(false).await else { panic!() };
    assert!(
        named.contains("recorded send 1 of 'alice' with the key 'rent', and the stored send"),
        "{named}"
    );
    assert_eq!(twins.backup.agent.open().await.unwrap().step, 1);

    let reply = twins.replay(true).await.unwrap();
    let mut cancelled = references(&reply.cancelled);
    cancelled.sort();
    assert_eq!((reply.inserted, cancelled), (vec![1], vec!["other".into(), "rent".into()]));
    assert_eq!(twins.backup.agent.take(9).await, []);
    twins.open_gate().await;
    assert_eq!(run(&twins.backup.app, &pay("rent", "alice", "1000")).await, "1");
    assert_eq!(twins.backup.balance("alice").await, "0.00");
    assert_eq!(twins.backup.balance("bob").await, "1000.00");
    assert_eq!(twins.status().await.unposted, 0);
}

#[tokio::test]
async fn no_replay_cancels_a_send_that_has_left_or_goes_on_in_another_run_of_the_server() {
    let mut twins = Twins::start().await;
    twins.step(taking(9)).await;
    run(&twins.original.app, &pay("rent", "alice", "1")).await;
    twins.step(taking(9)).await;
    run(&twins.backup.app, &pay("other", "bob", "5")).await;
    twins.backup.agent.take(9).await;
    let result = twins.replay(true).await;
    assert!(
        matches!(&result, Err(ConnectorError::Misconfigured(it)) if it.contains("no longer waits"))
    );

    let run = twins.status().await.run;
    twins.backup.process.take().unwrap().stop();
    twins.backup.process = Some(twins.backup.server.start().unwrap());
    twins.backup.connect(Login::App).await;
    let agent = &mut twins.backup.agent;
    agent.open().await.unwrap();
    let request =
        CommitRequest { lease: agent.lease, step: 3, run: run.clone(), ..Default::default() };
    assert!(matches!(agent.connector.replay(request).await, Err(ConnectorError::Fenced(_))));
    let result = agent.connector.open_gate(OpenGateRequest { run }).await;
    assert!(matches!(result, Err(ConnectorError::Fenced(_))));
}

#[tokio::test]
async fn the_views_show_no_step_before_the_agent_has_it_in_its_journal() {
    let mut ledger = Ledger::start().await;
    let step =
        CommitRequest { lease: ledger.agent.lease, step: 2, ..applying([transfer(0, "bob", 100)]) };
    ledger.agent.connector.commit(step).await.unwrap();
    assert_eq!(ledger.balance("bob").await, "1000.00");
    ledger.agent.show(2).await.unwrap();
    assert_eq!(ledger.balance("bob").await, "1001.00");
}

#[tokio::test]
async fn a_step_that_is_shown_after_later_commits_hides_those_until_their_own_turn() {
    let mut ledger = Ledger::start().await;
    run(&ledger.app, &pay("rent", "alice", "1")).await;
    let send = ledger.agent.take(1).await[0].id;
    let numbered = vec![Numbered { send, destination: "paris".into(), sequence: 0 }];
    let requests = [
        applying([transfer(0, "bob", 100)]),
        CommitRequest { numbered, ..Default::default() },
        CommitRequest::default(),
    ];
    for (step, request) in (3..).zip(requests) {
        let request = CommitRequest { lease: ledger.agent.lease, step, ..request };
        ledger.agent.connector.commit(request).await.unwrap();
    }
    for (step, status) in [(3, "waiting"), (5, "sent")] {
        ledger.agent.show(step).await.unwrap();
        assert_eq!(ledger.balance("bob").await, "1001.00");
        assert_eq!(run(&ledger.app, "select status from tidewater.sends").await, status);
    }
}

#[tokio::test]
async fn an_agent_that_stands_by_again_reads_a_server_that_has_restarted() {
    let mut ledger = Ledger::start().await;
    let connector = &ledger.agent.connector;
    let before = connector.describe(DescribeRequest {}).await.unwrap();
    connector.release();
    ledger.process.take().unwrap().stop();
    ledger.process = Some(ledger.server.start().unwrap());
    ledger.connect(Login::App).await;
    let after = connector.describe(DescribeRequest {}).await.unwrap();
    assert!(after.server == before.server && after.run != before.run, "{before:?} {after:?}");
}

#[tokio::test]
async fn a_send_at_a_shut_gate_takes_no_id_or_key_that_a_replay_needs() {
    let mut twins = Twins::start().await;
    run(&twins.original.app, &pay("rent", "alice", "1")).await;
    twins.step(taking(9)).await;
    let poll = PollRequest { lease: twins.backup.agent.lease, is_restoring: true };
    twins.backup.agent.connector.poll(poll).await.unwrap();
    let open = twins.backup.connect(Login::App).await;
    let set = format!("begin; {}", pay_many([request("rent", "alice", "1")]));
    assert!(run(&open, &set).await.contains("|55000|"));
    assert_eq!(twins.replay(false).await.unwrap().inserted, [1]);

    // In the middle of a replayed step, the next id may be one that the step has put back.
    run(&twins.backup.owner, "select setval('tidewater_private.sends_id_seq', 1, false)").await;
    assert_fails(&twins.backup.app, &pay("new", "alice", "1"), "takes no send").await;
}

#[tokio::test]
async fn a_replay_names_a_prepared_send_and_debits_it_once_however_that_ends() {
    for end in ["commit", "rollback"] {
        let mut twins = Twins::start().await;
        let backup = &mut twins.backup;
        let superuser = backup.connect(Login::Superuser).await;
        run(&superuser, "alter system set max_prepared_transactions = 1").await;
        backup.process.take().unwrap().stop();
        backup.process = Some(backup.server.start().unwrap());
        backup.app = backup.connect(Login::App).await;
        backup.agent.open().await.unwrap();
        backup.agent.take(9).await;
        twins.step(taking(9)).await;
        let rent = pay("rent", "alice", "1");
        let id =
            run(&twins.backup.app, &format!("begin; {rent}; prepare transaction 'rent'")).await;
        let same_id = format!("select setval('tidewater_private.sends_id_seq', {id}, false)");
        run(&twins.original.owner, &same_id).await;
        run(&twins.original.app, &rent).await;
        twins.step(taking(9)).await;

        let error = twins.replay(false).await.unwrap_err().to_string();
        assert!(error.contains("commit or roll back 'rent'"), "{error}");
        run(&twins.backup.app, &format!("{end} prepared 'rent'")).await;
        twins.replay(false).await.unwrap();
        assert_eq!(twins.backup.agent.take(9).await, []);
        twins.assert_same_books().await;
    }
}
