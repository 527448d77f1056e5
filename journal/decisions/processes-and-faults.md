# Processes, ports and faults, without root

## Leaving no process behind

`up` and `bench` run 67 processes, and may themselves be killed with SIGKILL while some of those are paused. We write no `unsafe`, which rules
out running our own code between fork and exec. Only the last row was built; the others were reasoned about.

| option | why not |
| --- | --- |
| each role exits when its standard input closes | a paused process reads nothing |
| each role asks for `PR_SET_PDEATHSIG` | Linux only; it fires when the *thread* that spawned the role ends; a role that is paused before it asks stays for ever |
| the kernel's hang-up of an orphaned group | it is sent only if a member is paused, and `nohup` makes it harmless |
| a cgroup or a PID namespace | it needs rights that a laptop or a CI runner may not give |
| **a warden** | chosen |

The warden is one line of `sh`. It leads the process group that every role joins, reads a pipe from the supervisor, and kills the group when
the pipe closes. A child joins the group before it lets go of the pipe, so there is no moment at which it could be missed. The test kills
a parent whose children are paused and ignore hang-ups. The limit: whoever kills the warden first can leave the roles behind.

## Ports

Asking the kernel for port 0 gives an ephemeral port, which any outgoing connection may take while its node is killed. So ports come from below
that range. Probing them is not enough either, since the nodes bind seconds later, and a killed node's port looks free. A process therefore
reserves a TCP port by holding the UDP port of the same number: no lock file to go stale, and no folder for all users to share.

## Partitions and delays

`tc` and `iptables` need root, and conditions inside the roles would put test code into the product. The roles only know how to dial
through an HTTP CONNECT proxy, which is of use in real networks too, and the fault player is that proxy. It carries only the links that the
scenario's drawn faults touch, so a scenario without them measures no proxy.

`three-continents.toml` was estimated to pass 50,000 small writes a second. Two runs of 1,000 connections, each writing 300 bytes every
20 ms for 5 s through a delay of 80 ms, on a shared 32-core machine at a load average of about 6, in the test profile:

| least | median | 99th percentile | greatest | the proxy's cores |
| --- | --- | --- | --- | --- |
| 80.1 ms | 81.3 | 83.3 | 87.2 | 1.3 |
| 80.0 ms | 81.3 | 83.6 | 95.5 | 1.2 |

We put the extra millisecond down to tokio's timer, which rounds up. It could be subtracted, but then some bytes would arrive sooner than light,
so the error stays against us: about 3 ms on each round trip.

What the proxy does not show: lost single packets, and TCP's own back-off, since held bytes move the instant that a cut heals. Under a one-way
cut, the other way goes on flowing, where real TCP would stall for want of acknowledgements. Those need real machines.

## Faults in any combination

Playing each fault as a pair of events goes wrong as soon as two overlap: the end of one kill revives a node that another still holds down.
So the player computes what a node or a link *is* from the episodes in force, and makes it so at every turning point.

- **A stale disk** must be old and not torn, or the run would test the repair of corruption instead. Copying a replica's whole folder while it is paused
  would be a fault of its own, so the copy is made while it runs, and only the files that changed meanwhile are copied again during a pause.
- **An attacker** is another process, with the same keys, port and disk. When one Byzantine episode ends as the next begins, the new traitors
  wait until the reformed ones listen again. Otherwise the switch itself would make 26 faults of 13.
- **A retired validator** erases its key, so one that is to turn later is given a copy beforehand.
