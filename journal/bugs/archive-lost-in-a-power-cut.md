# A power cut, a failed sync or an early kill lost an archive

**Found by** the outside check of clients at `42474383`, on the model of a disk (its clients-9, clients-12, clients-10 and clients-6).

| trigger | how it showed | cause |
| --- | --- | --- |
| A cut tore an unsynced commit | Every later start ended with `JournalRecovery(ChecksumMismatch)`, in 6 of 6 runs. A pruned payment's only proof was gone. | fjall takes a batch with an end and a wrong checksum for fatal damage |
| A sync failed, and the machine rebooted later | Rows that were synced and listed after the failure were gone, in 3 of 3 | The restart read the failed batch from the page cache and appended behind it. After the reboot, the hole passed for the journal's end |
| A cut after the first start | A complete statement lacked a listed payment, in 5 of 5 | No folder's name was synced, and a missing keyspace was created empty |
| A kill during the first start | Every later start ended with "File exists", in 3 of 3 | The journal is made before its marker |

The common cause is that the library's recovery was trusted, and had never met the project's model of a disk.

**Fix.** [A log of our own](../decisions/archive-store.md) is the record. A torn last frame is dropped, the open segment is written anew at each start, every name is synced, and an index that is not whole is built again.

**Cost.** The format changes, and an archive of `42474383` is converted at its first start. One that this bug has already stopped cannot be converted, since the library will not open it. The decision has the disk and the time.

**Tests.** `testing/regressions/archive/power_cuts.py` replaces the four scripts, which aimed at fjall's files. It cuts at calls on every file of the new store, also during its creation. It reads what is left from an archive that may store nothing, so the ledger cannot hide a loss. `first_format.py` cuts the power during a conversion. The engine's unit tests tear a commit at every 64 bytes.
