-- The example ledger's check of a single payment's sender.

-- Returns the account that an address stands for, as `own_account` does. If the owner's function rejects
-- the address, only a repeat passes.
create or replace function ledger_private.own_sender(address text, key text) returns ledger_private.accounts
language plpgsql as $$
declare
    payer ledger_private.accounts;
begin
    return ledger_private.own_account(coalesce(tidewater_private.account(address collate "default"), address) collate "C");
exception when data_exception or integrity_constraint_violation or plpgsql_error then
    payer := ledger_private.own_account(address);
    if exists (select from tidewater_private.sends s where s.sender = address and s.key = own_sender.key)
       or tidewater_private.is_pruned(address, key) then
        return payer;
    end if;
    raise;
end $$;
