# An outcome that the books cannot post stands, as an unposted entry

**Problem.** Three cases need one answer. The owner's function fails on a good payment for longer than a lane can wait. A replay meets a debit or credit that the restored books refuse, since they lack a local deposit or an account. A successor has opening balances for accounts that may not exist yet.

| option | verdict |
| --- | --- |
| Refuse after the hold, as before | A missing table [refused good payments](../bugs/bug-lasting-error.md). A replay cannot refuse at all, since its outcomes are signed. |
| Hold the lane, or stop the replay, until the owner acts | Any sender who finds an error stops a lane. A replay that needs a deposit from after the backup stops for each one, and the ledger is down meanwhile. |
| Write to the owner's tables directly | Tidewater does not know them. |
| Keep the entry in a table, and offer it again | **Chosen.** The books and the table together always equal what was signed. |

**Cost.** An owner who relied on a foreign key to refuse unknown accounts now gets unposted credits, and the sender no refund. The changelog says so. A function that fails even on an empty batch still holds its lanes, since moving every payment to the table would gain its recipients nothing.

**Exactly once.** The transaction that posts an entry deletes its row. The journal does not record that posting, so a later replay offers the original effect again, to books that lack the posting too.

**One call in a step.** An owner's `apply` need not work twice in a transaction, so credits join the step's own batch, as returns do. The search for a failing effect repeats the batch's accepted messages in each probe. So an entry that has failed before is first tried alone, and stays out of the batch if it fails again.

**Bounds.** A step offers at most 256 entries and 4 MiB, and 16 that have failed. With 20,000 failing entries due, a test counts 16 calls of the owner's function for them in a step. A review found that another ledger's users could grow the table without bound, with any text that trips an error. So a lane with 10,000 entries or 64 MiB is held again. A debit takes locks that an application can hold, so it waits 20 ms at most, and no error of it fails the step.

**The era is no field of an effect.** An owner's `insert ... select * from unnest(effects)` would break on a new field. So `tidewater.received` keeps the eras beside each batch.

**A conflict** between a recorded send and a waiting one is not posted around. The waiting one never left, so the owner's command returns it through the usual return, and moves its row to a negative id.
