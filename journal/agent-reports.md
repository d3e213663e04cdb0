# Reports, and waves that stop

## The problem

A commit says that the cluster holds a configuration, and nothing about the appliance. Nobody could tell who had applied a change, and a bad one reached the whole fleet.
The agent is told to report to an object of any name. `rollouts show` gets only an ID and a prefix, and has to find those objects.

## Finding a report

Only the last option was built.

| Option | Outcome |
|---|---|
| A naming rule, such as `status` beside `config` | Half of the obvious layouts break it: `reports/a1`, or `a1.status` |
| A flag with a pattern | Each command needs it, a wrong one shows a silent fleet, and a plain `rollout` still overwrites the reports under its prefix |
| Read every object, and see whether it is a report | It reads all contents in the cluster |
| The agent registers beside its configuration | It usually may not write there |
| A new call or index in the nodes | It needs a feature level, for what a client can do alone |
| **A marker whose name starts with the report's, and ends with a digest of the configuration's** | Chosen |

The right to write a report covers its marker, since rights are prefixes. Listings already hide names with the records' mark. One full listing then gives every report,
its version and what it is about, so a wave's next count reads only the reports that have changed. The same marker lets a rollout pass reports by.

The price is a listing of all that the profile may read: 0.8 s for 180,000 names. On a cluster with millions of other objects, use a profile with narrower rights.
A marker is never removed. So an object that was once a report takes a rollout only through `--objects`.

## Whom to believe

Any appliance can write a report that names another's configuration. The author's name is attested, but nothing ties a name to a configuration, and only admins can read the register.
A report must instead have the version's hash, which only a reader of the object can know. If several readers report, one failure wins.

A report keeps its last eight outcomes. With only the newest, a revert would erase the failures that were its reason. Walking each report's history would cost a read for each version, and a retention drops it.

## Waves

A run stores nothing about its waves. The next wave is the first that is larger than the number of objects that have committed, and a run counts the reports before it commits anything more.
So two machines, or one that was killed halfway, reach the same decision. A stop that was written to the record was weighed: it would need a second command to lift it, and `abort` is already the stop that lasts.

| Silence could count as | Outcome |
|---|---|
| Success, after a time-out | A configuration that cuts the network would pass every wave |
| A reason to wait for ever | Some of 60,000 appliances are always off |
| **A failure, after a time-out** | Chosen. With no report at all a rollout stops whatever the limit, since that usually means that no agent has `--report`. |

Refusing to start when no marker exists was weighed too. Agents that were started a moment earlier would have failed it.

## The check

The copy that the check gets lies in the state directory. Beside the real file, relative includes would work, but a program that reads the whole directory could load a rejected configuration.
A rejected version stays a candidate, apart from the agent's record. So the agent goes on mending the file and repeating the hook for the last good one.

## Speed

`benchmarks/rollouts`, on 12 cores and one disk of a shared machine: 60,000 objects with their own contents, and 60,000 reports. Each column is one run.

| Command | Pipeline | Fetching pages ahead too | Later, the same | Later, with blocking commits |
|---|--:|--:|--:|--:|
| `rollout --from`, before the reports exist | 4.7 s | 3.9 s | 3.7 s | 3.2 s |
| `rollout --from`, beside them | 7.4 s | 5.7 s | 4.8 s | 4.2 s |
| `rollouts show` | 5.3 s | 4.4 s | 4.2 s | 3.4 s |
| `rollouts revert` | 8.3 s | 6.3 s | 5.8 s | 4.7 s |
| `rollouts abort` | 2.7 s | 2.1 s | 1.8 s | 1.6 s |

The first build also gave 6.4 s for the revert in a quieter minute, so the machine's noise is as large as these differences.

**Listings were the surprise.** The profile showed proofs and decryption, but timing each phase showed four listings of 0.75 s in a revert, each a chain of pages that wait for a log entry.
A revert now makes three, and a long listing has up to three pages under way. A node allows a name four.

**The pipeline gained no time that could be measured.** The last column swaps it for 2,048 tasks that make blocking commits. `show` commits nothing, and was faster by as much in that run.
The command's own processor time for the two `rollout --from` was 11.7 to 12.8 s in two runs with the pipeline, and 12.9 and 13.1 s without. It stays for that, and because it bounds the bytes under way by itself.
Look-ups, reads and closures still run on a pool of tasks. Verifying their proofs is the largest cost, and a pipeline would do all of that on one goroutine.
