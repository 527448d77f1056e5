# test: a_busy_lane_among_128_ledgers_gets_as_much_of_a_step_as_among_four
"""Among four ledgers, a step takes 2,048 sends or 1 MiB for one lane. So it must among 128."""

from fixture import expect, main, need, say, until
from own_server import example_server, init_network

SET = """select count(error) from ledger.pay_many(array(
    select tidewater.request('{size}-' || n, 'alice', 'frankfurt', '1', 'USD', 0.01,
                             repeat('x', {size}))
    from generate_series(1, {count}) n))"""
WAITING = "select count(*) from tidewater.sends where status = 'waiting'"
LARGEST_STEP = """select max(count) from (
    select sum(1 + cardinality(more)) as count from tidewater_private.messages m
    join tidewater_private.sends on id = send where length(reference) = {size}
    group by m.step) steps"""


def check():
    server = example_server()
    server.sql("select ledger.assign('{alice}', 'ledger_app', null)")
    net = init_network(server.url("ledger_agent"), ledgers=128)
    for ledger in range(2, 128):
        net.config(f"ledger/{ledger}/0").unlink()
    net.up()
    server.await_gate()
    for size, count, least in (4096, 600, 256), (0, 6000, 2048):
        need(server.sql(SET.format(size=size, count=count), "ledger_app") == "0", "a send failed")
        until("the sends to leave", lambda: server.sql(WAITING) == "0")
        largest = int(server.sql(LARGEST_STEP.format(size=size)))
        say(f"one step has numbered {largest} sends of {size} bytes")
        expect(largest >= least, f"a step takes at most {largest} sends of {size} bytes")


main(check)
