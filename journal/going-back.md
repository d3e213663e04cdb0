# Going back: a new version is on trial

## The problem

A failed hook left the bad file in place. A change that cut the uplink could not be reverted, and the agent undid a technician's repair within a second.

## One record with six states

This was the design of 0.4 and 0.5. [One list of versions](agent-machine.md) has replaced its states, and the choices below still hold. The record's top level still means "what the file is to hold", so going back is an ordinary change by the same four steps.
The follower is not told of going back. It keeps the rejected version as its base for differences, and starts from the good one after a restart.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does a wait survive a power cut? | The record counts waits and hook runs before they begin. Each start waits anew by the monotonic clock, and after three waits that were cut short the link must work at once. | A deadline needs a right clock. A new wait with no count never ends if a watchdog reboots the offline machine. Going back at the first restart forbids a change that needs a reboot. |
| Where is the good copy? | In a hidden folder beside the file, and only while a record names it. | It was first in the state directory, which [had several faults](bugs/agent-copies-contents-to-its-state.md). A permanent copy would keep old secrets. Fetching it needs the link. |
| What is rejected? | The version's hash, so committing the same contents again asks for another try from afar. | A number can repeat after a loss. Rejecting contents would need a second way to ask. |
| What shows that the link works? | A verified head, read by a client that is made for just that. | The old connection outlasts a firewall's new rule. Reconnecting it would give up the one way for a revert. A handshake alone would spare a trial during a shard's outage, but does not show that a revert can arrive. |
| What is good before the first version? | What the file held. No file, or an empty one, counts only with `--confirm-within`, which has just tested the link with it. | Always removing the file would leave an appliance with no configuration, because its service was 3 s late at the first boot. |
| How does a technician speak to it? | By empty files beside the kept one. | A signal or a socket needs a running agent. The state directory is hard to find, and may be restored. |
| How does a rollout know who went silent? | The agent commits `confirming` before it installs. The previous release counts that as silent. | Doing so without `--confirm-within` would add a commit to each change. |

The agent asks the cluster whether it still has the good version when a trial crosses an epoch, when it hears of a loss, and before it gives up on a hook. It needs no answer in the last case.

`--timeout` is refused with `--confirm-within`, since an agent that exits during an outage can't go back.

## What the tests found

`TestAChangeEndsRightWheneverThePowerIsCut` runs the real loop on real files, with stand-ins for the cluster, the hook and the clock. Its 13 stories have 1,204 moments: each file operation, step and end of a hook.
With `-every-cut`, each moment gets three kinds of power cut, one with an outage at the next start, and, unless the story has its own reboot, a kill followed by a power cut at each of the next 60 moments.

- **A kill, and then a power cut.** The agent died between the file's rename and the directory's sync. The next one recorded what it saw, and the power cut took the rename back, so the record did not account for the file. The previous release has the same steps. Each start now syncs the directory.
- **A change that broke name resolution was confirmed**, and stranded the appliance. No stand-in showed this. It took a real agent in a network namespace, whose hook emptied `/etc/hosts`. Go rereads that and `/etc/resolv.conf` only after 5 s,
  and the test before the install had just filled the cache. The agent now waits 5 s after the hook. A new process for each connection would have needed no wait, but 27 MB, and would still have missed a reload that takes effect late.
  After that, a link set down, a black hole, a wrong route and the empty file each went back in 10 to 11 s with `--confirm-within 8s`, and in 6 to 10 s under random kills.
- **A change that shut out new connections only after it was confirmed also shut out its revert.** The revert came on the old connection, and failed the test before the install.
  Dropping that test whenever the old connection works would let any version be blamed for a fault that came before it. So the agent remembers the contents with which the test has passed, and gives only those one try without it.
  Memory is enough for that, since the old connection ends with the process too.
- **A state directory that was lost during a cut left nothing to go back to.** A running agent now writes it again during its wait, and `--confirm-within` refuses one on tmpfs, which every reboot would lose.

## Figures

| | |
|---|---|
| One changed line in 16 KiB (`benchmarks/agent-link.sh`) | 2.5 to 2.9 kB, as before. With `--confirm-within`, 17.7 to 18.3 kB, for two handshakes and a report. Resuming TLS sessions was not tried. |
| An idle agent's link, over 20 minutes | 5,036 bytes in 72 packets, and 4,925 for the previous release. That is 0.36 MB a day, or about 0.09 MB without the headers of IP and TCP. One run with `--confirm-within` and a heartbeat of 10 minutes took 10,425 bytes, on cores that 500 agents were overloading. That was not traced. |
| 500 agents that join by a token, and a change that cuts 166 off (`go test ./e2e -run ComesBackFrom -agents 500`) | All came back in three runs of three, and the rollout counted 334 applied and 166 rolled back. It took 61, 67 and 41 s, with a wait of 30 s, and all processes on two busy cores. |

## What remains

[The manual](../docs/agent.md#limits) has the limits.
