# Watches and listings, measured

These runs were made as the features were built, so most are of the first release. [watching.md](watching.md) has the design.

`go run ./watchers`, in `benchmarks/`, starts a fresh cluster and gives each watcher its own identity and connection. Latency runs from the start of a `Put` to the verified contents.
Unless a row says otherwise, servers and watchers shared 14 AMD EPYC cores **with other work**, which left the load average between 7 and 60. Disks were tmpfs. Watchers in one process share verified signatures.

| Work | Flags | Result |
|---|---|---|
| 1 KiB to one watcher | `-watchers 1 -pause 100ms` | p50 3.2 ms |
| 1 KiB to 10,000 watchers, 20 times, in three runs | | On 32 quiet cores with a real disk, the last watcher had it after a median of 56 ms, and at worst 231, 123 and 145 ms. The goal is 250 ms. |
| The cost of one such delivery | `-pause 200ms` | 43 µs of the nodes' CPU, and 2,002 bytes on the link |
| The same, as a node is killed | `-kill -rounds 1` | The last watcher after 905 ms |
| 1 KiB to 25,000 watchers, 12 times, in two runs, with the nodes on 5 cores and the watchers on 7 | `-watchers 25000 -beside` | The last watcher had it after a median of 233 and 269 ms, and at worst 435 and 666 ms. Unrelated commits kept a p99 of 30 ms or less. |
| 50 versions in a row to 10,000 watchers | `-burst 50 -rounds 2` | p50 621 ms, at worst 1.5 s |
| 1 MiB to 1,000 watchers | `-watchers 1000 -size 1048576` | The last after 648 ms. |
| 60,000 idle watchers of their own objects, on five nodes, in two runs | `-watchers 60000 -objects 60000 -idle 120s` | They add 4% and 12% of one core to the whole cluster, and 19 and 23 KiB each, their connections included. |
| An idle link, in those runs | | 14,400 and 15,083 bytes an hour, both ways, with TCP/IP headers: 11 MB a month. |
| Listing 60,000 objects, in those runs | | 90 and 131 ms |
| Listing 600,000 | `-watchers 1 -objects 600000 -size 8 -rate 20000 -rounds 0` | 2.2 s |

A commit that nobody watches costs its leader 28 ns more while 60,000 other objects are watched, and a replica without watches 2.5 ns: `go test ./internal/server/watch -run '^$' -bench Unwatched`.
