-- Lets the role in `tidewater.stats_reader` see what each standby has flushed (second_copy.rs), if the installer
-- may grant that. Only a first installation or an upgrade runs this file, so a later revocation stays.
do $$ begin
    execute format('grant pg_read_all_stats to %s', current_setting('tidewater.stats_reader'));
exception when insufficient_privilege then
end $$;
