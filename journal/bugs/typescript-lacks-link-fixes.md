# The TypeScript client lacked four of the Go client's rules

Status: fixed

**Found by:** A comparison with the Go client's fixes, and then tests against real nodes. Its handling of silent nodes and of short deadlines was already sound.

| How it showed | Cause | Fix |
|---|---|---|
| A commit of 1 MiB on a dead connection took 18 s, and would take minutes after a slow upload. | It did not ask for [notices of progress](large-commit-waits-on-dead-connection.md). | It asks, and an upload then adds at most 8 s to a Ping's time. The commit took 10 s. |
| Each attempt uploaded the contents again, so [a slow one would outlast every turn](slow-link-put-starves.md). | It sealed each attempt afresh. | It refers to the ciphertext that the node has kept, and begins no large upload meanwhile. Three contended commits of 300 kB over 50 kB/s sent 905 kB. |
| After [attempt 4,096](retried-id-slows-its-shard.md) the commit was `unknown`, however often it was repeated. | The next attempt is `INVALID`. | It closes the ID. |
| It did not dial a node that had been announced since it connected. | It took lists of nodes only from a `Hello`. | It takes them from every reply. |

**Test.** The last four in `clients/typescript/test/links.test.ts`.

**Cost.** As for the Go client. An idle TypeScript client still makes no new connection until its next call.
