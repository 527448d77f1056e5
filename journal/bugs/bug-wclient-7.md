# wclient-7: the upgrade replaced an owner's view of balances

**How it showed.** An owner had edited the example's view `ledger_private.balances`. After the upgrade from schema 20 the edit was gone, and applications read other balances.

**Who found it.** An outside check of the clients.

**Cause.** The upgrade compared the example's functions with the released ones, but not its views. It also bypassed an edit of `durable_entries`, which the new view does not read, and replaced the three views of schema 6.

**Fix.** `changed_views.sql` compares each with a new view of the released query. A hash would not do, since a view's text depends on the server's version.
If `balances` or `durable_entries` differs, the earlier `balances` stays. It is still right, because every credit is still an entry. A changed view of schema 6 fails the upgrade until it is renamed, because those views show every account.

**Tests.** `an_upgrade_keeps_the_balances_of_views_that_the_owner_has_changed` and `an_upgrade_from_6_does_not_overwrite_a_view_that_the_owner_has_changed`.

**Cost.** A kept view reads all entries until the owner adds the index that the guide names. An edit that an earlier upgrade has removed must be made again.
