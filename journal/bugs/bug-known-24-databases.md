# Three of the holes of known-24: a database's views, its connections and a connector's messages

**How it showed.** Every application read every other's payments and balances. The agent's connection fell back to plain text, and its role can credit any account. A connector's error could forge lines in the agent's log.

**Who found it.** The project's own documents and journal admitted them.

**Cause.** The views had no filter, the driver's default is `sslmode=prefer`, and a message was logged as it came.

**Fix.** The views are security barriers, and show a login only the sends that it made and the rows of its addresses, unless the owner trusts it. A connection to another machine requires TLS unless `sslmode` is `disable`. Control characters in a connector's message become spaces. The fourth hole, a removed validator's share at a replica, is not mended here.

**Tests.** `an_application_reads_only_its_own_payments_and_balances`, `a_connection_to_another_machine_never_falls_back_to_plain_text` and `a_connectors_message_cannot_add_a_line_to_the_log`.

**Cost.** An owner with books of its own must say which login has which address. PostgreSQL does not push `order by`, `limit` or most functions into a security barrier, so such queries read more rows. Not measured.

**What failed on the way (database-21, database-24).** A second check from outside read hidden rows letter by letter from the counts of `EXPLAIN ANALYZE`, since comparisons of text pass a security barrier. A caller that is not trusted now gets every column but ids and steps from behind `offset 0`, so its lookups by key scan the table. The sends' and effects' texts have no statistics, though an upgraded database keeps those that it had, and the example's account names still have them.
The same check found that a role with only `select` on the views lacked `execute` on the function that they call, which `PUBLIC` now has. `explain_reads_others.py` and `auditor_reads_views.py` show both.
