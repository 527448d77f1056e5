# api-8: the explorer's link to later notices found nothing

**How it showed.** A check of clients and privacy found it. Only an account's 20 oldest notices could be seen.

**Cause.** The page's route did not allow the dot in a cursor.

**Fix.** It takes any cursor, since cursors are opaque.

**Tests.** The browser's `an_accounts_later_notices_are_a_link_away`.

**Cost.** None.
