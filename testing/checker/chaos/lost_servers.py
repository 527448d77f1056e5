"""Faults for the scripts of play.py, in which a database loses its server and its owner follows the runbook."""

import os
import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import __main__ as play

WAL_BYTES = "select greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0'"
OURS_WAITING = "select count(*) from tidewater.sends where sender = any('{ours-0,ours-1}') and status = 'waiting'"
STANDBYS = "ANY 1 (db1, db2, db3)"


def option(server: play.Node, flag: str) -> str:
    return server.argv[server.argv.index(flag) + 1]


def address(server: play.Node) -> str:
    return f"{server.ip}:{option(server, '-p')}"


def url(server: play.Node, login: str = "postgres") -> str:
    return f"postgresql://{login}@{address(server)}/ledger?sslmode=disable"


def sql(server: play.Node, statement: str) -> str:
    """Repeats the statement while the server is starting."""
    deadline = time.time() + play.A.patience
    while (done := subprocess.run(["psql", "-wAt", url(server), "-c", statement], capture_output=True)).returncode:
        if time.time() > deadline:
            raise RuntimeError(f"{statement}: {done.stderr.decode()}")
        time.sleep(0.2)
    return done.stdout.decode().strip()


def configure(server: play.Node, setting: str, value: str) -> None:
    sql(server, f"alter system set {setting} = '{value}'")
    sql(server, "select pg_reload_conf()")


class Owner:
    """The owner of one database. Call its methods in the order in which they stand here."""

    def __init__(self, ledger: int) -> None:
        self.ledger, self.agent, self.primary = ledger, play.N[f"ledger/{ledger}/0"], play.N[f"database/{ledger}"]
        self.config, self.url_file = (Path(option(self.agent, it)) for it in ("--config", "--url-file"))
        self.servers = [self.primary]

    def _copy(self, name: str) -> play.Node:
        """A stopped server with a base backup of the primary."""
        server = play.Node(f"{name}/{self.ledger}", self.agent)
        data, port = os.path.abspath(server.data()), int(option(self.servers[-1], "-p")) + 1
        server.argv = [*self.primary.argv]
        for flag, value in ("-D", data), ("-p", str(port)):
            server.argv[server.argv.index(flag) + 1] = value
        play.sh(f"pg_basebackup -w --checkpoint=fast --no-sync -d '{url(self.primary)}' -D {data}")
        play.sh(f"chown -R postgres: {data}")
        self.servers.append(server)
        return server

    def _follow(self, standby: play.Node) -> str:
        return f"{url(self.primary)}&application_name={standby.name.split('/')[0]}"

    def _restart_agent(self, servers: list[play.Node], second_copy: str) -> Callable[[], object]:
        start = play.kill([self.agent])
        self.url_file.write_text(re.sub("@[^/]+", "@" + ",".join(map(address, servers)), self.url_file.read_text()))
        self.config.write_text(second_copy + self.config.read_text().replace("single_copy = true\n", ""))
        return start

    def _point_applications(self) -> None:
        play.LEDGERS[self.ledger]["url"] = url(self.primary, "ledger_app")
        play.publish(play.LEDGERS)
        Path("url.new").write_text(url(self.primary, "ledger_app"))
        os.rename("url.new", f"net/database-{self.ledger}.url")

    def _run(self, verb: str) -> str:
        flags = ["--config", self.config, "--url-file", self.url_file, "--server", f"{address(self.primary)}/ledger"]
        enter = ["nsenter", f"--net=/run/netns/n{self.agent.k}"]
        done = subprocess.run([*enter, play.T, "postgres", verb, *flags], capture_output=True, text=True)
        if done.returncode:
            play.note("command failed", args=[verb], code=done.returncode, why=done.stderr[-500:])
        return done.stdout

    def add_standbys(self) -> None:
        with open(f"{option(self.primary, '-D')}/pg_hba.conf", "r+") as file:
            rules = file.read()
            file.seek(0)
            file.write(f"host replication all 10.9.0.0/16 trust\n{rules}")
        sql(self.primary, "grant pg_read_all_stats to ledger_owner")
        configure(self.primary, "wal_keep_size", "2GB")
        self.standbys = [self._copy("db2"), self._copy("db3")]
        for standby in self.standbys:
            data = Path(option(standby, "-D"))
            (data / "standby.signal").touch()
            with open(data / "postgresql.auto.conf", "a") as file:
                file.write(f"primary_conninfo = '{self._follow(standby)}'\nsynchronous_standby_names = '{STANDBYS}'\n")
            standby.start()
        deadline = time.time() + play.A.patience
        while sql(self.primary, "select count(*) from pg_stat_replication where state = 'streaming'") != "2":
            if time.time() > deadline:
                raise RuntimeError("the standbys do not catch up")
            time.sleep(0.2)
        configure(self.primary, "synchronous_standby_names", STANDBYS)

    def require_standbys(self, _: list[play.Node]) -> Callable[[], object]:
        """A fault, since the agent restarts. From then on it also keeps its whole journal."""
        return self._restart_agent(self.servers, "")

    def back_up(self) -> None:
        self.backup = self._copy("restored")
        self.backup.argv += ["-c", "synchronous_standby_names="]

    def fail_over(self, _: list[play.Node]) -> Callable[[], None]:
        """A fault that kills the primary, and ends by promoting the standby with the most WAL."""
        self.primary.has_left = True
        play.kill([self.primary])

        def promote() -> None:
            before = None
            while (received := [int(sql(it, WAL_BYTES)) for it in self.standbys]) != before:
                before = received
                time.sleep(0.2)
            self.primary = self.standbys.pop(received.index(max(received)))
            sql(self.primary, "select pg_promote()")
            for standby in self.standbys:
                configure(standby, "primary_conninfo", self._follow(standby))
            self._point_applications()

        return promote

    def lose_servers(self, _: list[play.Node]) -> Callable[[], None]:
        """A fault that kills every server, and ends by replaying the backup.

        A send that has not left is gone with its server, as restore-a-database.md says. So the recorder's
        own sends leave first, and every one of them must be put back. The background load does not pause.
        """
        hold = Path("stop.hold")
        hold.touch()
        calm = 0
        while calm < 3:
            time.sleep(0.3)
            calm = calm + 1 if sql(self.primary, OURS_WAITING) == "0" else 0
        play.kill([self.primary, *self.standbys])
        hold.unlink()

        def replay() -> None:
            self.primary = self.backup
            self.primary.start()
            sql(self.primary, "select")
            self._restart_agent([self.primary], "journal_is_second_copy = true\n")()
            put_back = self._run("replay").count("Put back send")
            play.note("replayed" if put_back else "put nothing back", sends=put_back)
            self._run("open-gate")
            self._point_applications()

        return replay
