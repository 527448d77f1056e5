# A reading of `send file`

A review that had no part in writing the command read it against P410 to P417, which are in [its patch](../../experiments/closing-and-files.patch). It found three losses under the default settings, of which the guide had only warned. [The decision](../decisions/files-of-payments.md) has each fix, and the options that lost.

| find | now |
| --- | --- |
| An old copy of a journal paid a file again, and exited with 0. In a play, two rows of 1.00 credited 3.00. | The ledger counts an account's batches, and the copy is refused. |
| A file whose ids were all used before paid nobody, and exited with 0. | It exits with 4. |
| A `NOTPROVIDED` transfer was paid again under a new `MsgId` (by reading). | Its file is refused. |

`pays_once.py` raced a second journal for the nonces, which is now refused. A plain signer races in its place, and a second reader found that as strict.

The reading found no wrong amount or payee, no leak and no unbounded input. The command does not pipeline: each set commits synchronously, and `delivered` comes from a view that shows only durable steps.

## The play, after the fixes

Each ledger had one node. The payee's balance was exact after each line, and so was the payer's, which the last line did not check.

| from | fault | result |
| --- | --- | --- |
| reference | The source and the relayer were killed as the journal's page appeared. | The same run delivered all 20,000 rows. |
| reference | Both ledgers pruned. | A finished file was still `delivered`, and 2,000 rows that had been `pending` were `unknown`. An old copy and a new journal were refused, the copy also after the source's restart. 100,000 new rows then took 1.7 s. |
| database | The agent was killed, and in another run the relayer. | The same run delivered all 20,000 rows. |
| database | The server was killed. | The run exited with 3, and its repeat reported 20,000 delivered. |
| database | The sends were pruned. | A repeat reported 20,000 `unknown`, and paid none. |

No gateway was killed, since the command uses none. A failover, a replay and a fork were not played.

## Left open

- The command asks no archive, so a pruned row is `unknown` even where a statement has it.
- A journal keeps `delivered` for a row that a fork later undoes.
- A run that ends in an error leaves the earlier run's report in place.
- The explorer rounds a claim's nonce, as it does any above 2⁵³.
