# An `@` in a URL's query leads to another server, and shows the password (open)

**Found by** [the reading of the databases' fixes](../reviews/reading-of-the-databases-fixes.md), in 2 of 2 runs. Its id is fix-b-5.

**How it showed.** With `?user=u&password=Secret@x`, the host was `x`, and the error printed the password as the database's name.

**Cause.** `tokio-postgres` ends the login at the first `@` anywhere.

**Fix to try.** Give the translated URL an empty login.

**Test.** None is in the project.
