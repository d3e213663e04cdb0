# Anchors on the nodes' hosts

## The problem

`init` refused an anchor on a node's host, since one snapshot would take back a promise together with the log that it checks. So the smallest production cluster had six hosts, the advised one ten, and a million appliances needed 42.

That rule is from when anchors were trusted on their disks. Since [they vouch only for their memory](anchors-fill-themselves.md), a host that is put back has a cold anchor, which answers nobody until it has filled itself from warm peers. No quorum rule mentions hosts.

## What changes, and what does not

Safety while most anchors remember is the same. The price is in the admin's word: operators snapshot nodes' hosts, and so now snapshot anchors without meaning to. A false word becomes likelier.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What `resume` does about that | It counts each waiting anchor whose host's node is behind, with the empty ones. Beyond the budget it needs `--anchors-not-restored`. | Refusing for good would turn two wiped data disks and a power cut into a restore. Counting nodes on any host would change `resume` for clusters that share nothing. |
| How it knows of a shared host | The addresses spell it alike, and `init` refuses two names that resolve to one. | A node that resolves names during an outage would guess when DNS is down too. A field in the map would be a second record of the same fact. |
| One host in two zones | Refused for a new machine | `status` would say that the loss of either zone spares the other machine. |
| Both units on one host | A second unit, which the build derives from the first | Both used port 7410 for metrics, so the second would not start. A new default in the old unit would break the scraping of existing anchors. |

If every host goes back to one instant, no node is behind its anchors, and the count is zero. Only the archive, the record, a client or the admin can notice. That was so with separate hosts too, but took twice the snapshots.

## Checks

The simulator got its faults first (`hosts.go`): a host loses power, pauses, stalls, is cut off, wiped, cloned or restored, and several go back to one instant. The product needed no change to pass them.
We also tried to check that `resume` never calls a node behind that has always had its own disk. One seed in 120 showed that it can, while a replica is still copying a log. So an honest power cut during a move or a split may ask for the flag.

`e2e.TestThreeHostsMakeACluster` puts one host back, then two, and then reboots one while another is dead.

## Two near sites and a distant one

`benchmarks/sites.sh 10ms,60ms,60ms 2000 --objects 6000` ran three times for 4 or 5 s, on a quiet machine with 32 cores, with three nodes, nine anchors and the leaders in site 1. No run had a wrong answer or an unknown one.

| Commits | p50, ms | p99, ms |
|---|--:|--:|
| From site 1 | 15 to 16 | 19 to 20 |
| From site 2 | 26 to 27 | 32 to 42 |
| From the distant site | 77 to 78 | 82 to 84 |
| From site 1, while the distant site is cut off | 15 to 16 | 17 to 23 |
| From site 1, while site 2 is cut off | 75 to 76 | 306 to 361 |

So a commit waits only for the near site. Without that it takes the distant round trip, and for at least three seconds about one in a hundred took 300 to 400 ms, which we have not traced. The loss of the leaders' own site was not timed.

## Five hosts of four cores

`RESTORE=2 RESTORE_AFTER=8 benchmarks/hosts.sh 20000 --fleet --duration 18s --series` ran three times on one machine with 32 cores and one disk. It had 60,000 clients on the other 12 cores, with their intents in a shared log on tmpfs. Host 2 lost power, and started a second later on its disks from before the load.

| Run | p50, ms | p99, ms | The worst second's p99: before | as the host dies | while it repairs | Healthy after |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 7.1 | 31 | 46 | 270 | 31 | 4.2 s |
| 2 | 5.2 | 19 | 25 | 293 | 29 | 3.6 s |
| 3 | 5.2 | 22 | 32 | 257 | 23 | 3.4 s |

No answer was wrong or unknown, and the slowest took 0.43 s. Only the second in which the host's leaders died was over 50 ms.

With datagrams, three runs of 14 s had a p50 of 4.7 to 4.9 ms, and a p99 of 17 to 19. The second of the host's death still had 291, 228 and 297 ms, and no other had over 27. The host was healthy again after 3.1 to 3.6 s.

The first try gave the hosts addresses outside loopback, and never finished. The likely cause is that all 60,000 clients then share one address's 28,000 ports.
