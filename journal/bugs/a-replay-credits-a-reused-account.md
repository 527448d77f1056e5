# A replay credits whoever has a lost account's number (open)

**Found by** the review of replays and successions, by reading. An application that runs on a restored database opens an account under the number of one that the backup lacks.

**Why no program tells.** The journal has only the address. The runbook has the owner open each lost account again under that very address, so the books have the same rows in both cases.

| option | finding |
| --- | --- |
| Shut the applications out. | The account can be opened before any code of Tidewater's has run on the restored server, in tables that are the owner's. |
| Keep every replayed credit unposted until the owner names its account. | It moves the same question to the owner, for every account, and stops the sends that wait on those credits. |
| Record an identity of each account in the journal. | Only the owner's books could give one, and the interface has none. |

None was built. The runbook says to stop the applications. In the example ledger only the owner opens accounts. There is no test, since it would equal that of a correct restore.
