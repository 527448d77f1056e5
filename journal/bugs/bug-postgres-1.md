# postgres-1, clients-2: `up` erased a live database

**How it showed.** With `keys/ledger-N-0.url` missing, `up` deleted `data/database-N`, which is the ledger's only store, and made a new
database with opening balances. The independent reviews of the PostgreSQL ledger and of the clients each found it.

**Cause.** The URL file was written last, so its absence was read as "this server is unfinished". `Path::exists` is also false for a
dangling link and after an I/O error.

**Fix.** A server is built in `data/database-N.unfinished` and renamed when it is complete, and only that draft is ever removed. A missing URL
file is written again from `server.json`. `init` writes the marker `database-N.first-start`, and the first start consumes it. Without
the marker, missing data is an error that says what to restore.

We then read every removal and every test for a file's existence in the shipped code, and mended five more:

- `up --fresh` in a host's directory, such as a joined ledger's, replaced its network file and deleted its account keys. It now refuses, as it
  does in a directory with other hosts.
- `up` and `init` took a host's directory without `network.toml` for an empty one, and overwrote its account keys.
- The empty draft of an interrupted `init` allowed the removal of hosts that were copied there later.
- `ledger candidate` took a number for free if one configuration file was missing, although the ledger had data here or was in the register.
- A `client.key` or `network.id` that could not be read counted as none.

The other removals are of files that the same process has just replaced or consumed (a socket, a proposal, the `run` directory, a retired key, the
temporary folders of `connector check`). A validator or a replica that finds no log is the subject of other entries.

**Tests.** `up_does_not_erase_a_database_whose_url_file_is_missing`, `up_erases_database.py`, and in `crates/apps/deploy/tests/init.rs`
`a_database_is_created_once_and_no_missing_file_replaces_it` with the three tests after it.

**Cost.** A host that an older release's `init` made, and that has never started, lacks the marker. The error says how to create it.
Networks that have run need nothing.
