# test: health_calls_a_lane_late_whose_sends_queue_in_their_database
# test: health_calls_a_lane_late_whose_sends_wait_for_its_budget_after_the_agents_restart
#   arguments: --restart
"""A step takes one of these sends, and delivers it at once. The others wait in the database."""

import sys

from fixture import expect, main, until, within
from own_server import AGENT, example_server, start_network

TOP_UP = """select count(*) from ledger.pay_many(array(
    select tidewater.request(gen_random_uuid()::text, 'alice', 'frankfurt', '1', null, null,
                             repeat('x', 1 << 20))
    from generate_series(1, 30 - (select count(*) from tidewater.sends
                                  where status = 'waiting'))))"""
FINDING = "sends queue in their ledger"


def check():
    server = example_server()
    server.sql("select ledger.assign('{alice}', 'ledger_app', null)")
    net = start_network(server)

    def is_reported():
        server.sql(TOP_UP, "ledger_app")
        health = net.run("health", check=False)
        return health.code == 1 and FINDING in health.text and "london/frankfurt" in health.text

    def is_held():
        server.sql(TOP_UP, "ledger_app")
        return 'lane_held{destination="1"} 1' in (net.monitor(AGENT) or "")

    if "--restart" in sys.argv:
        budget = "--bytes-per-s", 4000, "--fuel-per-s", 1_000_000
        keys = "--key", net.key(1, 0), "--key", net.key(1, 1)
        net.run("limits", "budget", "london/frankfurt", *budget, *keys)
        until("a send that waits for the budget", is_held)
        net.stop(AGENT)
        net.start(AGENT)
        expect(within(90, is_reported), "health misses a send from before the restart")
        return
    expect(within(90, is_reported), "health misses the sends that wait in the database")
    has_ended = within(120, lambda: FINDING not in net.run("health", check=False).text)
    expect(has_ended, "health still reports a backlog that has ended")


main(check)
