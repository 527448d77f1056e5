# clients-17, promises-3, plain-7, clients-23: pages of notices skipped some, or never ended

**How it showed.** A reader whose cursor was older than the retention got status 200 and later notices. So did one within the retention, while two replicas were still fetching their history. The
independent review of the clients and the outside check each found it. The check of plain use found that `tidewater notices` never ended for a busy account 100 ms away (plain-7). A later test found that a busy account's first page failed once the replicas had pruned to different heights (clients-23).

**Cause.** The replica dropped the store's `since`, and skipped a notice whose block it lacked. The command waited for an empty page. Each replica began a first page at its own oldest height, so no two agreed.

**Fix.** A replica answers "pruned" for a cursor below its oldest block, or "unavailable" if it is not ready and may still be fetching. A missing block is "unavailable". An empty page advances the cursor to a quorum's newest
height, so that a quiet account's stays young. The command stops at the height at which it began. For a first page the client asks for the replicas' oldest heights, and reads from the (f + 1)-th highest.

**Tests.** `notices_skipped.py`, `after-pruning.sh` , `notices_never_end.py` and `notices_after_uneven_pruning.py`.

**Cost.** A first page takes one more round trip, and `NoticesReply` has a new field. A reader that keeps an old cursor instead of an empty page's `next` gets 410 after the retention. In the Rust SDK, `notices` takes a `NoticeCursor` and returns a `NoticePage`, and `follow_notices` yields results.
