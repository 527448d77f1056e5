# A local server with Debian's default `ssl = on` is refused (open)

**Found by** [the check of the upgrade](../reviews/check-of-the-upgrade.md), in 3 of 3 runs. Its id is upgrade-5.

**How it showed.** `postgres install` on `localhost` said "invalid peer certificate: UnknownIssuer", where psql connects.

**Cause.** `Database::new` keeps `prefer` for a local host, but with the full verifier.

**Fix to try.** Skip the verification for a local host with `prefer` and no `sslrootcert`, or name `sslmode=disable` in the error.

**Test.** None is in the project.
