-- Sends a notice, and returns the send's id.
create or replace function ledger.notify(key text, sender text, destination text, recipient text, message text) returns bigint
language sql
return ledger.pay(key, sender, destination, recipient, null, null, message, null);
