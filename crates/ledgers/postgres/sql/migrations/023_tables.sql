-- From version 22 to 23.

-- This fences an agent of an earlier release, which then finds the new version.
update tidewater_private.lease set lease = 0;

-- Its result has changed.
drop function if exists tidewater_private.describe;

-- A step and `confirm` may insert the same number at once, and neither waits for the other.
alter table tidewater_private.watermark drop constraint watermark_pkey, replica identity full;
create index on tidewater_private.watermark (step);

-- The next step deletes this row, and compressing it would take 4% of a step.
alter table tidewater_private.last_step alter taken set storage external;

-- It has a row once the gate has opened. PostgreSQL empties it in each recovery from a crash (send_gate.sql).
create unlogged table tidewater_private.uncrashed ();

-- `open` draws this anew in each logical copy, whose transaction ids have nothing to do with its original's.
alter table tidewater_private.lease add copy uuid;
