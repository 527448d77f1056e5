# clients-14, promises-10, governors-12, clients-16, power-2: dead ends of `ledger candidate` and `up`

| entry | found by | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- | --- |
| clients-14, promises-10 | the review of the clients, and the outside check | `ledger candidate --kind postgres` always panicked, and its keys then blocked every later candidate. | It started a runtime within the command's. `up` also looked a joined database up among the genesis ledgers. | The set-up has its own thread. A candidate reuses the keys that a failed attempt left. `up` reads the register. | `postgres_candidate.py` |
| governors-12 | the check of the governors' tools | Run twice, `ledger candidate` left a file that `propose` refused. | The second run took the next number, and overwrote the first one's file. | It changes nothing, and says that the file is ready. | `candidate_twice.py` |
| clients-16 | the review of the clients | After the runbook for a lost vote key, `up` never resumed. | It gave up at any node's exit. | When it resumes, it reports a validator's or a relayer's exit and goes on. It gives up on a ledger's node after three exits. | `up_never_resumes.py` |
| power-2 | the check with power cuts | After a reboot, `up`'s PostgreSQL server did not start. | The id in `postmaster.pid` belonged to another node. | The file is removed if it is empty, or if its process works in another directory. The shared memory still excludes a second server. | `stale_server_lock.py`, `a_lock_file_is_stale_unless_its_process_works_in_the_data_directory` |

**Cost.** A resumed `up` reports a ledger's node that cannot start about two seconds later.
