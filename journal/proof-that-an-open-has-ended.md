# A write passes an Open only on proof that it had ended

## The problem

[The shard turns back](opens.md) a write that does not know of its directory's last `Open`. The client must then decide whether that `Open` came before the write. Usually the directory has its fence, but not if the `Open` failed after the shard had taken it.
Release 0.6 worked that out from the token, which was the directory's mark plus a step. That was the third design to give wrong answers, so this time the checker came first.

## The search

`intent.TestEveryShortOrderOfWritesAndOpens` plays every order of a few steps on the real package, with a model of the shard. An `Open` can stop before its fence, after it or after its reply, and then succeed, fail or be killed, and its request can arrive late. The log or the whole directory can go back to any earlier state, a copy of any such state can open, and a stand-in can take the path. Three kinds of write begin at each point.

On 0.6, with four steps, 1,155 of 92,000 orders broke a rule. They had all four known bugs, and two that nobody had reported:

- A command took the fence that it had asked for as known, so it passed a copy's `Open` that was made while it asked.
- A write that began while the `Open` resolved its intents committed after the `Open` had returned, with no restore.

It had no rewrites of the log at first, and so missed [that those lost `Open`s](bugs/rewrite-loses-opens.md). With five steps and three `Open`s, none of 2.6 million orders broke a rule after the fix.

It also found a mistake in the first draft of the fix: a restored log brought back the record of a process's own `Open` as running.

One case is left out of its first rule, because no design can meet it. If a write has proof of an `Open`'s fence when it begins, and can't see that the `Open` is still running, it is just like a write that begins after the end. It does come after the fence, which is where the `Open` takes effect.

## Options

| Question | Option | Outcome |
|---|---|---|
| Which `Open` is this? | A token that steps from the mark | A copy repeats it. Stepping the second mark too would have widened that. |
| | **A random token, which the log keeps until it has a later fence** | Chosen |
| Had it ended? | Its token was in the log when the write began | That is true of one that is still running. |
| | Only a record of its end | A `reconcile` that is killed would close a later write. |
| | Its lock is free | That is true in every copy, while it runs in the original. |
| | **A record of its end, or a free lock in the very file where it was taken** | Chosen. The file is known by its inode and the boot. |
| Is it a stand-in's? | The machine and the path as a part of the identity | A job with a new directory at one path for each run would never commit again. |
| | The directory's change time, or a file beside it | The first is the stamp of 0.5 again. The second needs a right to write there, and moves with the parent. |
| | An abstract socket, named after the path | A process in another network namespace does not see it. |
| | **The write holds a shared lock on a byte of `/`, and the `Open` takes a fence for each identity that it finds there** | Chosen. It needs no right to write and no new message, and it ends with the process. |

## Cost

- After a restore that has erased an `Open`, the first `commit` or `delete` is closed, as the library's first write already was. `reconcile` prevents that.
- A command with a new directory takes a round trip more if its name has ever opened the object, as the library does.
- A process with writes under way holds one more file, however many state directories it has. A directory's first such write makes about a dozen more system calls.
- The log has a new kind of record, which 0.6 passes over.
