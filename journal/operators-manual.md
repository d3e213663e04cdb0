# The operator's manual: one guide for each task

## The problem

Each feature had added its own page or section. Steps, rules and measurements stood side by side, and no page defined terms such as promise, floor or epoch.
One task could span several pages: a leak needed three, and upgrading was the last section of the runbook. Tests run the walk-through, and compare the lists of alerts and metrics, but no test can tell that a page is hard to read.

## Options

| Option | Outcome |
|---|---|
| Reword each page where it stood | It keeps every link, but a reader still has to know which feature a task belongs to. |
| A guide and a reference page for every topic | It doubles the pages, and many would be a screen long. |
| **A guide for each task, with its look-up material after the steps** | Chosen. Only configuration, rollouts and the agent have enough of that for a page of their own. |

Headings kept their names where they could, and the runbook kept one section for each alert.

## What it cost

The operator's pages and the README grew by about a tenth, from 22,300 words, though the [measurements](measurements-of-operations.md) moved out. The concepts page, the guides to a fleet and to leaks, and whole sentences added more than that.
We preferred that to dropping rules. A comparison of the old and the new text found every quantity with a unit again.

## What following the guides found

We ran the guides' commands on loopback clusters, except those for systemd and Docker.

- `node add` and `anchor replace` fail with a named admin's profile, though the runbook asked only for "an admin's".
- After a move of one node at a time, `admin.toml` kept the old addresses, and no step said to change it.
- When every node is stale, a node whose good disk is put back does not get its shards serving by itself, if its peers promised more. The runbook's wait now speaks only of the shards that kept serving.
- The rehearsal's commands left out the second `restore`, with `--confirm`, and ran `audit` in the terminal that `up` occupies.
- `backup seed` printed a Go slice, and `rollout` said "passing by" for objects that it skips.

## Cutting it to a short manual

Keeping every rule beside its steps did not last. Each fix added a sentence, and the pages reached 66,700 words, of which 49,700 were for users. A reader could not tell a step from a threshold.

| Option | Outcome |
|---|---|
| Shorten each sentence | Not tried. The pages already had too many sentences that needed decoding. |
| Move the old pages whole, and write new ones | Not tried. Every fact would stand twice, and the copies would drift. |
| **Give each fact one home, by who needs it** | Chosen. A guide has what to do and what will happen. Flags and JSON fields are in the command's help, the library's cases in `go doc`, and thresholds and algorithms in `docs/internals/`. |

Most of the cut was repetition: `go doc` and `--help` already had much of the library's and the commands' pages. The reference is now generated from the help.
Cobra's own generator was not used, since it writes a page for each command, and repeats the common flags on each.

To find what the cut had lost, we listed every name in backquotes, and every quantity, that the old pages had and the new ones, the help and `go doc` lacked. That brought back about ten facts, such as the CA's life and the longest prefix of a rollout.
It can't find a lost sentence that has neither.

The new tests found two mistakes before they landed. A comment named a page that had been merged away, and a new example of `keys root use` failed, because `keys root new` prints a blank line before the key.
Blocks that need real hosts or a printed token were marked `norun`, so the steps of a deployment and a restore were only parsed.

## Running the operators' guides

`init` refuses a production topology on loopback, and a development cluster skips the first `resume`. So these guides could not run as the others did.

| Option | Outcome |
|---|---|
| A development cluster, with the addresses replaced | Not tried. It would skip the steps that differ most in production. |
| Write the pages so that a shell captures each token | Rejected. A reader would then confirm a restore without reading what it loses. |
| **A network namespace in which all of 10.0.0.0/16 is local** | Chosen. The test replaces a few strings in each page with what a reader would do, and fails if a page no longer has one. |

Of 22 blocks that were only parsed, 16 now run, in about 11 s. The other six install software, run the tests, or need systemd or Docker. The change of the CA is in prose, so other tests take its steps.
No command in those blocks was wrong. One of the three Go snippets did not compile, and the gateway's example did not wait for the gateway to write its token.

To check the changelog, we ran 82 commands on a cluster of each release, and compared their exit codes and JSON fields. We also compared every flag and the Go API, and upgraded, went back and upgraded again by its steps.
No exit code differed, and no field was gone. The steps had one trap: 0.3's `finish-upgrade` succeeds on an upgraded cluster, and finishes nothing.

`docs/internals` shrank little. Most of it is the protocol, the table of promises and limits that stand nowhere else. What went was tuning constants, the scenarios' sizes, and how often the simulator draws each fault.
