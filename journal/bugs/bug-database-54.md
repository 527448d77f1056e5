# database-54: a batch failed in a session without `standard_conforming_strings`

**How it showed.** With that setting off, a correct batch failed with "invalid regular expression".

**Who found it.** A tester of the clients.

**Cause.** PL/pgSQL parses the literals of `expands_call` under the caller's setting.

**Fix.** The functions that search for expansions set it themselves, and so does the installer.

**Test.** `database/legacy_strings.py`.

**Cost.** None.
