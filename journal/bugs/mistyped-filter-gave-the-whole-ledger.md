# A mistyped filter gave the whole ledger, and `london/7` an empty statement

**How it showed.** `statement?acount=7` listed every row, and `statement.csv?after=` began again. `account=london/7`, an empty account and a reference in Latin-1 gave no row, marked complete. The faucet paid without a misspelt reference. The check of a bank engineer's work found these, and that of the explorer met the same in its form. The recorded check found an empty statement for a chain's numbered account. Python also repeated a query of over 16 KiB for two minutes, and blamed a proxy.

**Cause.** Each route read several structs from one query, so none could refuse a name. Any text is a valid address, so a wrongly written account was simply another account. Each client had its own idea of the forms.

**Fix.** One guard compares every query with the route's parameters in the OpenAPI document, and refuses bytes that are not UTF-8. Bodies refuse unknown fields. `account_text.rs` reads an account for the routes, the commands and webhooks, and Python and the explorer pass their text on to it. Where two readings are possible, as for `1/2027` on a database that is ledger 1, it refuses. Python raises at once for 413, 414 and 431.

A mistyped ledger, as in `lodnon/7`, is refused where the network file lists every name. On a database or a ledger that joined it may be an address, and is searched for as one.

A payment's recipient is still sent as it was typed, as it is in SQL. A wrong one is refused and refunded, whereas a guess would move money.

**Cost.** A caller that adds a parameter of its own, such as one against caching, gets 400. A database's address that begins with a ledger's name and a slash needs its own ledger in front.

**Test.** `answers/misread_filters.py` asks every route, and compares HTTP, the CSV, Python and the commands on three kinds of ledger.
