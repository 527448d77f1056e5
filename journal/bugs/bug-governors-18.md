# governors-18: another network's agent took a database's lease before it refused that database

**How it showed.** An agent of a second network was given the first's database by mistake. Each time that it was restarted, it fenced the true agent and then stopped.

**Who found it.** A check of the governors' procedures from outside, on real processes.

**Cause.** The agent called `Open` before it read any record.

**Fix.** Until it has replayed its store once, an agent first loads one record, which needs no lease, and stops if its HMAC is wrong.

**Tests.** `another_networks_agent_stops_before_it_takes_the_lease`.

**Cost.** One read at the start, and 10 s if the first of several hosts hangs.
