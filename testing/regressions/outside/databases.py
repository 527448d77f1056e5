# soak: a_database_keeps_what_its_clients_were_told_through_restores_and_failovers
"""Follows restore-a-database.md and the guide's failover under load, and checks the clients'
record after each. Each scene loses the server that the one before has left.

usage: databases.py [base_backup] [dump] [snapshot] [lagging_standby] [failover]
"""

import sys

from fixture import main
from servers import base_backup, dump, failover, lagging_standby, leave_ups_server, snapshot
from stage import Stage
from verdicts import play


def check():
    stage = Stage("reference,postgres,reference")
    leave_ups_server(stage)
    stage.listen()
    stage.fill_lanes()
    play(stage, [base_backup, dump, snapshot, lagging_standby, failover], sys.argv[1:])


main(check)
