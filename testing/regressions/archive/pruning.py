"""A network whose first ledger is a database that can be made to prune its blocks in seconds."""

from fixture import Database, Network, until

LAST_STEP = "from tidewater_private.last_step"


def network(**options: object) -> Network:
    net = Network.local("postgres,reference", "--archives=true", replicas=1, **options)
    config = net.config("ledger/0/0")
    net.stop("ledger/0/0")
    config.write_text(f"checkpoint_ms = 2\nkeep_bytes = 0\nretention_s = 1\n{config.read_text()}")
    net.start("ledger/0/0")
    net.database(0).sql("select ledger.deposit('{1}', 'EUR', 1e28)")
    return net


def await_outcomes(london: Database) -> None:
    unended = "select count(*) from tidewater.sends where status in ('waiting', 'sent')"
    until("each send's outcome", lambda: london.sql(unended, "ledger_app") == "0")


def pay(net: Network, reference: str) -> None:
    """Pays from the database, and waits for the outcome."""
    london = net.database(0)
    call = f"select ledger.pay('{reference}', '1', 'frankfurt', '7', 'EUR', 5, '{reference}')"
    until("the database to take a send", lambda: london.psql(call, "ledger_app").code == 0)
    await_outcomes(london)


def prune(net: Network) -> None:
    """Prunes every block so far. The few messages that were sent stay, in their open page."""
    london = net.database(0)
    last = london.sql(f"select step {LAST_STEP}")
    # Blocks are released at snapshots. A send over the cap makes steps, and no message.
    steps = """do $$ begin for _ in 1..100 loop
        perform ledger.pay(gen_random_uuid()::text, '1', 'frankfurt', '7', 'EUR', 1e22);
        commit;
        perform pg_sleep(0.002);
    end loop; end $$"""

    def is_released() -> bool:
        london.sql(steps, "ledger_app")
        return london.sql(f"select (released ->> '2')::bigint > {last} + 1 {LAST_STEP}") == "t"

    until("the blocks to be released", is_released, 600)
    await_outcomes(london)
    net.run("postgres", "prune", "--database", london.url(), "--keep-days", 0)
