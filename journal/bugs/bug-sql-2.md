# sql-2: a connector's lost second copy was ignored

**How it showed.** Every `Poll` said `has_second_copy = false`, and payments were still acknowledged.

**Who found it.** An outside check of the connectors.

**Cause.** Only a session's first poll was checked.

**Fix.** The agent wraps its connector, so that any such poll stops it.

**Tests.** `sql_2_connector_loses_second_copy.py`.

**Cost and limits.** A busy agent polls once a second, so a connector must itself fail a commit that its copy has not confirmed.
