# use-7: a closed terminal ended `send` in silence

**How it showed.** A check of plain use found it. After SIGHUP the sender was debited, and the log was empty.

**Cause.** Only SIGINT and SIGTERM were caught.

**Fix.** SIGHUP and SIGQUIT are caught too, unless the process began with them ignored.

**Tests.** In `testing/regressions`, `use/use_7_hangup_during_send.py`.

**Cost.** Only Linux tells which signals are ignored. Elsewhere a hang-up ends the command with 3 even under `nohup`.
