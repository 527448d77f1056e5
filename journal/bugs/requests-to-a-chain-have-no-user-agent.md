# Requests to a chain's node have no `User-Agent` (open)

**Found by** the check of outside contracts at `42474383`. Its id is outside-16.

**How it showed.** A firewall that refuses such requests stopped the chain's ledger. Webhooks had the same fault, and are mended.

**Cause.** `new_client` in the EVM's `transport.rs` sets none.

**Fix to try.** Set one there.

**Test.** None is in the project.
