-- Revision 1 of version 21. The agent goes on working during a revision, and so do applications.

alter table tidewater_private.migrations add revision integer not null default 0;
