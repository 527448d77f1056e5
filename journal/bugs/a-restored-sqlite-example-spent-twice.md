# A restored SQLite example let an account spend its value twice

**Found by** the check of faults from other people's reports, at `42474383`.

**How it showed.** The file was restored, and the application sent before the connector had started, or under a running connector whose agent was stopped. An account with 10.00 paid 20.00.

**Cause.** The gate compared two columns of the file, so a backup brought back a pair that agreed.

**Fix.** Each step and each send commits a new random name, which is also a file in `/dev/shm`, and then removes the earlier files. A send needs the database's name to be there. So every older copy is refused, even one that lacks only a waiting send, and so is any copy after a reboot. `Open` and `Describe` begin a new run when they find that. A repeat now passes a shut gate, as in PostgreSQL.

| not chosen | why |
| --- | --- |
| A mark in the data folder | A backup of the folder, or a disk's snapshot, has it. |
| A lock or a socket of the connector's | No send could be made while the connector is down, which the example has always allowed. |

**Cost.** A file is made and removed for each step and send. The connector and its applications must share `/dev/shm`.

**Tests.** `tests/test_cases.py` runs `crates/ledgers/send-cases.txt`, whose `restore` replaces the file under the connector.
