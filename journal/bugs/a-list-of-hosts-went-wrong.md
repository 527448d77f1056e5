# A list of hosts led to another server, ended the agent, or hung

**Found by** the check of faults from other people's reports, at `42474383`.

| how it showed | cause | fix |
| --- | --- | --- |
| With a second `host` and `port`, `install` used another server than psql. A list in a URL's query failed. | `tokio-postgres` appends where libpq replaces, and splits no list there. | `host_list.rs` keeps the last value of each option, and then splits it. Lists of unequal lengths are an error. |
| The agent exited while its primary restarted, because a standby refused its login. | One host's lasting error counted for all. | It exits only if every host has one. |
| A hung first host hid the second from every command. | One limit of 30 s covered all hosts. | Each host of a list has `connect_timeout`, or 5 s, for its whole login. |
| An `@` in a query led to another server, and the first fix made the error show the password. A second reading found that. | The library ends a login at the first `@` anywhere. | It gets the path and the query with `%40`. |

**Cost.** An agent whose primary is misconfigured keeps trying, and logs why, if another host is merely a standby.

**Tests.** `sends/hosts.py`, and `a_later_list_of_hosts_or_ports_replaces_an_earlier_one`.
