# Do clients leave a starved node more slowly than they did?

**No. The two builds that were compared also had different loads, and the newer load costs its own machines more.**

On [28 machines](thousand-machines.md#the-rehearsal-again) whose hosts took up to half of their time, p99 was 652, 2,313 and 125 ms, against 419, 206 and 89 at `aedae87e`.
We guessed that paced handshakes and signs of life kept clients at a starved node. But each build ran its own load, and since `aedae87e` the appliances share no checked signatures and no limit on dials.

So we crossed the two. Each drill has four nodes on three cores, and 9,000 appliances at 3,000 commits/s, in three processes with a core each. The script is `trial/starve.sh` in `6592b57c`.
The five drills ran once, side by side, on a quiet machine. The figures are p99 from second 15 to 70, in ms.

| What is starved | Servers | Load | The other appliances | The starved ones | The node's connections 5, 10 and 15 s into the fault |
|---|---|---|--:|--:|---|
| A node and one load process, each stopped for half of every 100 ms | Old | Old | 36 | 670 | 2,027, 673, 172 |
| | New | Old | 34 | 523 | 2,246, 267, 73 |
| | New | New | 47 | That process ended early, with no figures | 1,808, 54, 11 |
| A node that shares its core with eight busy loops | Old | Old | 25 | | 1,498, 5, 7 |
| | New | New | 26 | | 11, 5, 5 |

With the same load the new servers are no worse, and their clients leave sooner. On a busy machine, with only the node stopped, both builds' clients left within 3 s.
There the starved load process had a p99 of 3.3 s with the old build and 4.3 s with the new, so one such machine is enough to give a whole fleet a p99 of seconds.

That the load explains the 28 machines is likely, and not shown. We did find one way in which the newer servers are worse: they [refilled a node that kept getting slow](packets-of-a-crowd.md#what-else-the-real-runs-showed).
