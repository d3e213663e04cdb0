# Warnings and defaults

Several of the first release's worst faults were described in its manual, as things not to do. So we read every warning, caveat and limit in the README, `docs/`
and the TypeScript client's README, and asked of each: do the defaults allow a wrong result, a loss or a leak, and could a default prevent it?

A fix may refuse only what is very likely a mistake, and must say the way through, since scripts that follow the released manual have to keep working.
The checks missed these faults because they follow the manual: no test did what it warned against, and one asserted the warning as the right behaviour.
Each fix below began as a failing test. The rules are in `cmd/ledgerlock-break/rules/defaults.txt`.

## Fixed

| The warning | What happened | Now |
|---|---|---|
| `fleet/a1` also covers `fleet/a10` | `enroll a1 --write fleet/a1` gave one appliance others' objects. `--list` noticed that only within one list. | Refused without `--open-prefix` |
| End a rollout's prefix with a separator | `rollout --prefix site/1` committed to `site/10/config`. A revert takes the same flag. | The same, for both |
| `init` can't see two names for one host | A node and its anchor could share a snapshot | `init`, `node add`, `anchor add` and `anchor replace` resolve the names |
| A hook that outlived its agent may still be running | With no time-out, it could finish after the next agent's hook, and leave the older version in force | It is killed when the agent dies |
| Records from the first bad checksum on are dropped | One flipped bit lost every later intent and proof, and an intent is what keeps a repeated `commit` from committing twice | Only the damaged records are lost |
| A reader of an export can test a guess | Every version came with its salt, so any old secret could be guessed offline | Only the head's, unless the contents are included |
| `(umask 077; keys root new > new.key)` | Without the `umask`, as the command's own help had it, anyone could read the root key | An empty output file gets mode 0600 |
| None, in the TypeScript client | It could not open on a read-only disk, even to read | Only saving an intent fails |

### Prefixes

| Option | Outcome |
|---|---|
| Match whole path segments | The prefixes are in certificates, and old nodes would read them differently. Names need not use `/` either. |
| Refuse every prefix that ends without a separator | An object's whole name is a common and sound prefix. |
| Refuse every prefix that ends in a digit | It would refuse `--read shared/v1`, and miss `fleet/alpha`. |
| **Refuse on evidence** | Chosen |

For `enroll`, the evidence is that the prefix ends with the client's own name or number, or that another client's prefix goes on with its last number.
The first needs no cluster, and works before `a10` exists. `enroll gateway --write fleet/alpha` still passes beside `fleet/alphabet/`, since nothing tells it from a prefix that is meant.

For a rollout, the evidence is that the prefix is a whole word in one chosen name, and only the start of a word in another. So `site/2` passes for `site/20` and `site/21` alone, and `--objects` is never questioned.
`rollouts abort` is not checked: stopping too much changes no contents, and it is typed in a hurry.

### Two names for one host

Comparing the kernels' boot IDs would also find two addresses of one host, and containers. It comes only once the cluster runs, needs a field in the anchors' protocol, and would fail
`status --strict` in the middle of the documented upgrade. Resolving names comes before any file is written. A name that does not resolve passes, as its host may not exist yet.
Only new machines are judged, and `restore` is not, so that an old layout never blocks a repair. Virtual machines that are snapshotted together look apart either way.

### A hook whose agent has died

| Option | Outcome |
|---|---|
| The next agent waits for a lock that the hook inherits | A service that the hook leaves running would hold it for ever. |
| A shell around the hook holds that lock | It changes the hook's parent and how its signals are reported, and nothing would enforce the time-out. |
| The record keeps the process ID | IDs are used again, so it needs start times, which differ by system. |
| A signal on the parent's death | It is Linux's alone, and reaches the shell but not its children. |
| **A second shell reads a pipe from the agent, and kills the hook's group if that ends early** | Chosen. To the hook it is a time-out, and the next agent runs it again. |

### Damage in the state directory

Skipping by a record's length fails when the length is what is damaged, so the reader searches for the next good checksum. The format is unchanged.
Other clients choose object names, and a name can spell a whole record. A log that is torn just after such a name would then yield it, so the search starts past the bad record's name.
Damage that erases a record's first bytes and spares its name is still open to that, and can forge only hints. A damaged header still empties the log, since the cluster and format are then unknown.

## Left, since no default could prevent it

| The warning | Why it stays |
|---|---|
| Snapshots of block devices or of memory, two copies of an anchor, an old anchor that still runs, a server that lies, damage that passes a checksum | Nothing inside the machine differs. These are the edges of the fault model. |
| Never confirm an old copy; `--others-intact`; `--exceed-budget`; `accept-loss`; `restore --confirm` | The default is to refuse. The flag is an admin's statement of what the cluster can't know. |
| Emptying the last copy of `data/`, or a second anchor; putting all copies back at once | Done outside the program. The cluster then refuses service, and gives no wrong answer. |
| A replaced cluster that clients wrote to must never start again | With the anchors gone, it can't hear of its successor. `restore` refuses while it can reach an old node. |
| A fast clock where `restore` runs makes the next restore unsafe for a while | There is no other clock to ask: the old cluster is gone, and a backup may be of any age. Dating the folders by the backup would ignore that clock, but would drop the only guard against nodes that are all slow. That makes this restore unsafe in place of the next. |
| A restore lacks later revocations, settings and root keys that its profile never saw | That knowledge was lost with the cluster. The command shows what it takes over before it is confirmed. |
| A client that has lost its state directory, or is away past a retention, is not told of a loss; evidence covers only heads | It has no proof left to compare. Retentions are off by default. |
| A new ID is a new change; never repeat `unknown` under a new ID | Only the application knows that two calls are one change. The command resumes its own, and both libraries list what is in doubt. |
| A write's error says nothing about earlier calls; a named ID's saved request is sent first | Anything else would be a guess, or two changes under one ID. |
| A verdict is for an ID on one object | `resolve` refuses the slip wherever it has evidence of it. |
| A request that waits through two rotations is closed; wrong clocks refuse IDs; overload slows failover; an agent can't tell a restore from an absence | These cost time, or give a proven closure. |
| `revoke` decides nothing; a renewal ends no certificate; a node that was down shows its own status | A request that has arrived can't be recalled, and revoking is the way to end a certificate. |
| The first admin can't be revoked; a leaked root key opens old bytes; an offline `enroll` knows only its own register | They follow from who holds the keys and copies. |
| A removed node's folder has the root keys | A dead node can't delete them, and a live one may not write outside `data/`. Every snapshot has them too. `node remove` says to destroy the folder. |
| A backup is not signed, shows names, and needs the root keys | Verifying needs no key on purpose, and the keys must be kept apart. |
| `backup verify` covers the last entries by checksums only | They have no receipts until a replica applies them. The file's SHA-256 covers them. |
| An audit can't expose a consistent lie; an export can't show that it is the newest; a listing is no snapshot; a rollout is not atomic | Each needs a second source, or a commit to several objects. |
| A later wave with a wider prefix starts the new objects from where they are | No run had covered them, so there is no earlier head to expect. |
| Contents that are damaged on every replica can't be read; a salvage may be incomplete | There is no copy. The salvage says what it lacks. |
| If most clocks are ahead, IDs get no verdict until their date; `id` with no profile trusts any plausible clock | There is no better clock to ask, and no verdict is wrong. |
| A node that is short of space takes no commits; the holders of one name share its limits | Both are refusals, which say their cause. |
| The agent's hook may run twice; its version number may fall after a loss | No record can be atomic with a foreign program's effect. It is given the ID. |

## Left, though something could be done

| The warning | Why it stays |
|---|---|
| A missing or unmounted `data/` is taken for a wiped disk | Emptying `data/` is the documented repair, and looks the same. A node copies its replicas, and an anchor counts against the budget, so no answer is wrong. The systemd unit waits for the mount. |
| A split's parent keeps its copy of the child's objects | A retention now drops the contents. See [residual-faults.md](residual-faults.md). |
| An export's reader can test a guess at the head | The released `verify --contents` needs that salt. The file has mode 0600. |
| A contents retention that is set late drops what is overdue at once | That is what was asked for. `6m` could be a slip for six months, but minutes are a documented and sensible value, so it is not refused. |
| A lost shard's stores stay until an admin deletes them | They may be the last copy of something. |
| The empty prefix covers every object in `enroll` | It is the documented way to give that right. A rollout refuses it. |
| `revoke` succeeds for a name that it has never heard of | The first release kept no register, and a theft is no time to refuse. It says so. |
| `reconcile` exits 0 when an intent was closed | It has settled the doubt, and scripts rely on the code. |
| `Missed` counts a version as reported when its loop ends | Programs rely on that. `MissedSince` is what the manual teaches. |
| `node add` on loopback adds one more each time | That is how a development cluster grows. With an address, a repeat adds nothing. |
| A second agent with another state directory is not refused | A shared lock would have to lie beside the file, where programs that read a whole directory would find it. |
| Copy folders with their file modes | Refusing a readable key would stop working machines at an upgrade, and containers mount secrets like that. |
| Three anchors wait after a power cut with one dead | It is an outage, never a wrong answer. `init` says so. |
| Metrics have no authentication | They are off by default, on loopback in the unit, and name no object. |
| No quotas | It takes a client with the right to write, which can be revoked. |
| TypeScript: `matchesContents` after a `resolve` with no intent; a damaged intent stops `pending()` | The first has no contents to compare. The second names the file, and loses nothing. |

The commands' refusals of empty contents and of a misspelt `resolve`, and their resuming of a repeated line, are in neither library. A program passes its own bytes and IDs.

## Files that people write

We saved each again with other encodings, line ends, quoting and stray text, and compared the results. None was misread without a message.

| File | Variants | Same result | Refused, with the cause |
|---|--:|--:|--:|
| `--objects`, with and without `--create` | 12 | 11 | 1 |
| A list of names | 12 | 11 | 1 |
| A table of names | 45 | 29 | 16 |
| A topology | 26 | 20 | 6 |
| A profile | 24 | 18 | 6 |
| The CA's key | 11 | 10 | 1 |

With `--create`, any line under the prefix is a name, so a remark after one becomes part of it. Without the flag, such a line is refused.
