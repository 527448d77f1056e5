# One final block that no client could decode stopped every session (users-2)

**How it showed.** An independent review of what users can send made 73,742 refusals come back in one block, within every budget. Every stream of blocks stopped before it.

**Cause.** The codec refused any list of more than 65,536 items, and only a block's size limits its events.

**Fix.** The two replies that list a block's events may have 4,194,304, which is more than a block has room to cause. Every other message, and so every request, keeps the old bound.
Packing the events into one field was the alternative, and would have changed the wire format for every reader.

**Test.** `clients_can_follow` in `hostile_senders`.

**Cost.** A Byzantine replica can make a client allocate about 200 MB for one reply, until its proof fails. Not measured.
