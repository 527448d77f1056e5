# users-7 and known-16: lanes into a database held more than it could apply in ten seconds

**How it showed.** Five accounts within their budgets left 767,000 messages waiting for one database, and a payment took 17 to 46 s. After an outage of 120 s, 600,000 messages took 28 s.

**Who found it.** A review of what users can send, and the outside check under load.

**Cause.** Every ledger started with budgets that were sized for the reference ledger, and a lane could queue 2,048 s of its budget.

**Fix.** A lane into a connector ledger has a [window](../../docs/reference/ledger.md#windows) of unacknowledged cost. Beyond half of it the budget stops refilling, and beyond all of it senders are told to try later. So the lanes run at the rate at which the database acknowledges.

**Tests.** The two of `host/windows.rs`, `accounts_within_their_budgets_do_not_make_the_lanes_to_a_database_fall_behind` and `load/database-drain.py`. Without the window the last two had 1,231,782 and 223,444 messages waiting. Both check the size of the backlog and the time, but CI excuses the script's time.

**Cost.** While a database is down, its senders are told to try later after a few seconds of full load, where they used to queue for half an hour. A contract's call to it is then refused. A relayer may keep an acknowledgement for a second, so among very many ledgers a lane carries less than its budget. Blocks that send to a connector ledger execute differently.

**What failed on the way.** A smaller default budget cannot work. The busiest honest lane carries 5,000 messages a second, which is more than a fifth of what a database applies, and five bursts alone are 286,000 messages.
A bare cap on the backlog would let one flooder take each opening, which is why the budget stops first. The window does not adapt to a slow database: its governors must lower the budgets.
