# lead-16: a database's keepalive options were ignored

**Found by.** A review of `5a7d5a61`.

**How it showed.** With `keepalives_idle=600` the agent still probed after 2 s.

**Cause.** The defaults were set after parsing, unless `tcp_user_timeout` was given.

**Fix.** They come before the string's own options, which replace them.

**Test.** `a_databases_keepalive_options_are_obeyed`.

**Cost, and what remains.** A string that gives only `tcp_user_timeout` now gets the default probes too.
