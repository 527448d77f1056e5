-- The prefix of this ledger's roles, which the first installation chooses. The table has one row.
create table tidewater_private.installation (role_prefix text primary key);
insert into tidewater_private.installation values (current_setting('tidewater.role_prefix'));
