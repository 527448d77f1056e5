//! No form of call sends without a debit, and keys and views compare addresses as the books do.

use tidewater_postgres::Login;

use crate::fixture::{Ledger, applying, assert_fails, pay, pay_many, request, run, transfer};

const TWICE: &str = "one statement has made two new sends";
const SENDS: &str = "select count(*) from tidewater.sends";

/// Functions of the owner's that return a row, which PostgreSQL may evaluate once for each column.
const WRAPPERS: &str = r#"
    create type public.sent as (id bigint, key text);
    create function public.keyed(key text) returns public.sent language sql as
        $$ select tidewater.pay(key, 'alice', 'paris', 'carol', (select 'EUR'), 1), key $$;
    create function public.several(key text) returns setof public.sent language plpgsql as
        $$ begin return query select * from public.keyed(key); end $$;
    create function public.unkeyed(out id bigint, out key text) language plpgsql as $$ begin
        key := gen_random_uuid();
        id := tidewater.pay(key, 'alice', 'paris', 'carol', 'EUR', 1);
    end $$;
    create function public.example(out id bigint, out key text) language plpgsql as $$ begin
        key := gen_random_uuid();
        id := ledger.pay(key, 'alice', 'paris', 'carol', 'EUR', 1);
    end $$;
    create function public.in_a_set() returns tidewater.result language sql as $$
        select * from ledger.pay_many(array[tidewater.request(gen_random_uuid()::text, 'alice', 'paris', 'carol', 'EUR', 1)]) $$;
    create function public."a ""b"() returns public.sent language sql as 'select * from public.unkeyed()';
    create function public.memo(text) returns public.sent language sql as 'select * from public.unkeyed()';
    create function public.inlined(text) returns public.sent language sql as 'select public.memo($1)';
    create function public.atomic() returns public.sent language sql begin atomic select (public.unkeyed()).*; end;
    create function public.looping() returns void language plpgsql as
        $$ declare s record; begin for s in select (public.unkeyed()).* loop end loop; end $$;
    create function public.fetching() returns void language plpgsql as
        $$ declare c cursor for select (public.unkeyed()).*; s record; begin open c; fetch c into s; end $$;
    create function public.each(keys text[]) returns setof tidewater.result language sql as $$
        select * from tidewater.pay_many(array(select tidewater.request(unnest(keys), 'alice', 'paris', 'carol', 'EUR', 1))) $$;
    create view public.hidden as select (public.keyed('view')).*;
    create view public.hidden_key as select (public.unkeyed()).*"#;

// clients-41
#[tokio::test]
async fn a_function_that_makes_its_own_key_sends_nothing_however_it_is_evaluated_twice() {
    let ledger = Ledger::start().await;
    run(&ledger.owner, WRAPPERS).await;
    run(&ledger.owner, "select ledger.assign('{alice}', 'ledger_owner')").await;
    for statement in [
        "select (public.unkeyed()).*",
        "select (public.unkeyed()).id, (public.unkeyed()).key",
        "select (public.example()).*",
        "select (public.in_a_set()).*",
        "select * from public.hidden_key",
        "select * from public.atomic()",
        "select public.looping()",
        "select public.fetching()",
        "do $$ declare s record; begin select (public.unkeyed()).* into s; end $$",
        "select /* /* */ -- */ (public.unkeyed()).*",
        "select (public.memo('(')).*",
        r"select (public.MEMO(E'\'(')).*, ''",
        "select -- it's\n (public.unkeyed()).* -- it's",
        "select $$'$$, (public.unkeyed()).*, ''",
        "select (((((((((public.unkeyed()))))))))).*",
        "select (coalesce(public.inlined(''))).*",
        r#"select (public."a ""b"()).*"#,
    ] {
        assert_fails(&ledger.owner, statement, TWICE).await;
    }
    // No argument exempts a call.
    for call in [
        "tidewater.pay('k', 'alice', 'paris', 'carol', 'EUR', 1, batch => true)",
        "ledger.pay('k', 'alice', 'paris', 'carol', 'EUR', 1, batch => true)",
        "tidewater.pay_many('{}', batch => true)",
    ] {
        assert_fails(&ledger.owner, &format!("select {call}"), "does not exist").await;
    }
    assert_eq!(run(&ledger.owner, SENDS).await, "0");

    let once = "select * from public.unkeyed()";
    for statement in ["begin", once, once, "commit"] {
        run(&ledger.owner, statement).await;
    }
    assert_eq!(ledger.balance("alice").await, "998.00");
}

// database-48, database-60
#[tokio::test]
async fn a_callers_key_is_debited_once_whatever_the_statements_text() {
    let ledger = Ledger::start().await;
    run(&ledger.owner, WRAPPERS).await;
    let mut sends = 0;
    for (statement, new) in [
        ("select (public.keyed('a')).*", 1),
        ("select (public.keyed('b')).id, (public.keyed('b')).key", 1),
        ("select (public.several((select 'c'))).*", 1),
        ("select * from public.hidden", 1),
        ("select p.* from unnest('{i,i}'::text[]) k, public.keyed(k) p", 1),
        ("select * from public.each('{d,d,e,d}')", 2),
        ("select * from public.each(array['f', $$:)).*$$])", 2),
        (
            r#"select * from public.each(array(select key from (select (jsonb_each_text('{"g": 1, "h": 2}')).*) o))"#,
            2,
        ),
        (
            "do $$ declare s record; begin
                 for s in select (public.each(array(select generate_series(1, 140)::text))).* loop
                     perform public.keyed(s.index::text);
                 end loop;
             end $$",
            140,
        ),
    ] {
        assert_eq!(run(&ledger.owner, statement).await, run(&ledger.owner, statement).await);
        sends += new;
        assert_eq!(run(&ledger.owner, SENDS).await, sends.to_string(), "{statement}");
        assert_eq!(ledger.balance("alice").await, format!("{}.00", 1000 - sends), "{statement}");
    }
    run(&ledger.app, &pay_many(["c", "c", "d", "c"].map(|key| request(key, "bob", "1")))).await;
    assert_eq!(ledger.balance("bob").await, "998.00");
}

fn debit(query: &str) -> String {
    format!(
        "create or replace function tidewater_private.debit(payments tidewater_private.payment[])
         returns table (index integer, account text, refusal text) language sql as $$ {query} $$"
    )
}

#[tokio::test]
async fn nothing_is_sent_unless_the_owners_function_names_the_sender_as_debited() {
    let ledger = Ledger::start().await;
    for (query, error) in [
        ("select 0, 'alice', null where false", "exactly one account"),
        ("select 1, 'alice', null", "exactly one account"),
        ("select 0, null, null", "exactly one account"),
        ("select 0, 'alice', null from generate_series(1, 2)", "exactly one account"),
        ("select 0, 'Alice', null", "must return the same name"),
        ("select 0, 'alice', 'over the daily limit'", "over the daily limit"),
    ] {
        run(&ledger.owner, &debit(query)).await;
        assert_fails(&ledger.app, &pay("rent", "alice", "1"), error).await;
    }
    run(&ledger.owner, "drop function tidewater_private.debit").await;
    let missing = "no function tidewater_private.debit";
    assert_fails(&ledger.app, &pay("rent", "alice", "1"), missing).await;
    assert_eq!(run(&ledger.owner, SENDS).await, "0");
}

#[tokio::test]
async fn a_change_of_the_owners_functions_holds_for_a_sessions_next_payment() {
    let ledger = Ledger::start().await;
    let first = run(&ledger.app, &pay("first", "alice", "1")).await;
    for (name, edit, error) in [
        ("tidewater_private.debit", "begin raise 'no debits';", "no debits"),
        ("ledger_private.debit", "begin raise 'no totals';", "no totals"),
        ("ledger_private.own_account", "begin raise 'no payers';", "no payers"),
    ] {
        let source =
            run(&ledger.owner, &format!("select pg_get_functiondef('{name}'::regproc)")).await;
        run(&ledger.owner, &source.replacen("begin", edit, 1)).await;
        assert_fails(&ledger.app, &pay(name, "alice", "1"), error).await;
        run(&ledger.owner, &source).await;
        run(&ledger.app, &pay(name, "alice", "1")).await;
    }
    let account = "create or replace function tidewater_private.account(address text) returns text
                   language plpgsql as $$ begin raise 'no names'; end $$";
    run(&ledger.owner, account).await;
    assert_fails(&ledger.app, &pay("new", "alice", "1"), "no names").await;
    assert_eq!(run(&ledger.app, &pay("first", "alice", "1")).await, first);
    assert_eq!(ledger.balance("alice").await, "996.00");
}

#[tokio::test]
async fn a_check_in_the_examples_debit_holds_for_each_payment_of_a_set() {
    let ledger = Ledger::start().await;
    run(&ledger.app, &pay_many(["alice", "bob"].map(|it| request("first", it, "1")))).await;
    let source = "select pg_get_functiondef('ledger_private.debit'::regproc)";
    let check = "begin if due > 5 then raise 'too large'; end if;";
    run(&ledger.owner, &run(&ledger.owner, source).await.replacen("begin", check, 1)).await;
    run(&ledger.app, &pay_many([request("large", "alice", "6"), request("small", "bob", "5")]))
        .await;
    assert_eq!([ledger.balance("alice").await, ledger.balance("bob").await], ["999.00", "994.00"]);
}

#[tokio::test]
async fn a_trigger_on_the_examples_entries_sees_the_total_with_its_debit() {
    let ledger = Ledger::start().await;
    let reserve = "
        create function public.keep_reserve() returns trigger language plpgsql as $$ begin
            if (select debited from ledger_private.totals where account = new.debit) > 900 then
                raise 'below the reserve';
            end if;
            return new;
        end $$;
        create trigger reserve after insert on ledger_private.entries
        for each row execute function public.keep_reserve()";
    run(&ledger.owner, reserve).await;
    run(&ledger.app, &pay("first", "alice", "900")).await;
    assert_fails(&ledger.app, &pay("second", "alice", "1"), "below the reserve").await;
}

#[tokio::test]
async fn keys_and_views_compare_addresses_as_the_owners_books_do() {
    let mut ledger = Ledger::start().await;
    let books = "
        create table public.accounts (iban text primary key, balance numeric);
        insert into public.accounts values ('alice', 100), ('bob', 100);
        select ledger.assign('{bob}', 'another');
        delete from tidewater_private.trusted_logins;
        create or replace function tidewater_private.apply(effects tidewater_private.effect[])
        returns table (index integer, reason text) language sql as $$
            select index, 'unknown_recipient' from unnest(effects)
            where not exists (select from public.accounts where iban = lower(recipient)) $$";
    run(&ledger.owner, books).await;
    let debit = |named| {
        debit(&format!(
            "update public.accounts set balance = balance - amount from unnest(payments)
             where iban = lower(sender) returning index, {named}, null"
        ))
    };
    // This stands for a send of an earlier version, which kept its caller's spelling.
    run(&ledger.owner, &debit("sender")).await;
    let earlier =
        run(&ledger.owner, &pay("earlier", "ALICE", "1").replace("ledger.", "tidewater.")).await;

    run(&ledger.owner, &debit("iban")).await;
    let account = "create or replace function tidewater_private.account(address text) returns text
        language plpgsql stable as $$ begin
            if address = '?' then raise 'malformed'; end if;
            return (select iban from public.accounts where iban = lower(address));
        end $$";
    run(&ledger.owner, account).await;
    assert_eq!(run(&ledger.app, &pay("earlier", "ALICE", "1")).await, earlier);
    let id = run(&ledger.app, &pay("rent", "Alice", "10")).await;
    for spelling in ["Alice", "alice", "ALICE"] {
        assert_eq!(run(&ledger.app, &pay("rent", spelling, "10")).await, id);
    }
    assert_fails(&ledger.app, &pay("theft", "BOB", "1"), "permission denied").await;
    assert_eq!(run(&ledger.owner, "select sum(balance) from public.accounts").await, "189.00");

    let payees = (0..).zip(["alice", "aLiCe", "BOB", "?"]);
    ledger.agent.step(applying(payees.map(|(sequence, to)| transfer(sequence, to, 1)))).await;
    let seen = "select recipient from tidewater.received order by index";
    assert_eq!(run(&ledger.app, seen).await, "alice\naLiCe");
}

#[tokio::test]
async fn spending_a_credit_reads_no_older_one_and_misses_none_that_commits_late() {
    let ledger = Ledger::start().await;
    let deposit = |count| {
        format!("select ledger.deposit(array_fill('alice'::text, '{{{count}}}'), 'EUR', 1)")
    };
    run(&ledger.owner, &deposit(5000)).await;
    let late = ledger.connect(Login::Owner).await;
    run(&late, &format!("begin; {}", deposit(1))).await;
    run(&ledger.owner, &deposit(1)).await;
    run(&ledger.app, &pay("all", "alice", "6001")).await;
    run(&late, "commit").await;

    let app = ledger.connect(Login::App).await;
    run(&app, &format!("begin; {}", pay("late", "alice", "1"))).await;
    let read = "select seq_tup_read + idx_tup_fetch from pg_stat_xact_user_tables where relname = 'entries'";
    assert_eq!(run(&app, read).await, "2");
    run(&app, "commit").await;
    assert_fails(&app, &pay("more", "alice", "1"), "has 0 EUR").await;

    // In a dump's copy, new transactions may have lower ids than those that were summed.
    let copied =
        "update ledger_private.totals set summed_in = 'another', summed_before = '99999999'";
    run(&ledger.owner, &format!("{copied}; {}", deposit(1))).await;
    run(&app, &pay("more", "alice", "1")).await;
    assert_eq!(ledger.balance("alice").await, "0.00");
}
