# test: an_agent_answers_during_long_steps
#   bug: database-33
"""database-33: while its steps take over two seconds, a healthy agent answers nothing, and its lane cannot be paused.

The owner's function takes 10 ms for each payment, and there is a backlog, so the agent chooses steps of 4 to 10 s.
`--control` makes the function quick.
"""

from bank import *

OWNER = f"""
create or replace function tidewater_private.apply(effects tidewater_private.effect[]) returns table (index integer, reason text)
language plpgsql as $$
begin
    perform pg_sleep({0 if CONTROL else 0.01} * cardinality(effects));
end $$"""

with Bank() as net:
    london, frankfurt = net.db
    sql(frankfurt.owner, OWNER)
    pay(london, "before", "frankfurt")
    need(ended(london), "the first payment")
    receipt = f"{net.url}/v1/messages/london/frankfurt/0/receipt"
    need(until(lambda: http(receipt)[0] == 200), "the first receipt")

    applied = lambda: one(frankfurt.app, "select count(*) from tidewater.received")
    sql(london.app, "select id from ledger.pay_many(array(select tidewater.request(n::text, '0', 'frankfurt', '7', 'EUR', 0.01) from generate_series(1, 10000) n))")
    need(until(lambda: applied() > 1), "the backlog does not move")
    began, first = time.time(), applied()
    codes = [http(it)[0] for it in (receipt, f"{net.url}/v1/messages/london/frankfurt/0")]
    paused = net.run("limits", "pause", "london/frankfurt", *net.governors(1), "--timeout", 45, check=False)
    print(f"in {time.time() - began:.0f} s the ledger applied {applied() - first} more payments, {applied()} in all")
    print(f"an old payment's receipt and status: {codes}; limits pause: exit {paused.returncode}, {(paused.stdout + paused.stderr).strip()}")
    verdict(paused.returncode == 0 and codes == [200, 200], "an agent that makes steps all the time answers nothing, and its lane cannot be paused")
