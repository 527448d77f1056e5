-- Lets the schema's owner see what each standby has flushed (second_copy.rs), if the installer may grant that.
-- Only a first installation or an upgrade runs this file, so a later revocation stays.
do $$
declare
    owner regrole := (select nspowner from pg_namespace where nspname = 'tidewater_private');
begin
    if not pg_has_role(owner, 'pg_read_all_stats', 'usage') then
        execute format('grant pg_read_all_stats to %s', owner);
    end if;
exception when insufficient_privilege then
end $$;
