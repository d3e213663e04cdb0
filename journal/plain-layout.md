# A plainer layout

Many files were named after the bug that had caused them, and small files hid large types. Each step below left the simulator's traces for seeds 1 to 24 as they were in its parent commit.

| Part | Before | After |
|---|---|---|
| The library | 48 files | 26 files, of under 400 lines each |
| `replica` | 49 files, 6,986 lines | 41 files, 6,120 lines, beside `anchoredlog` (398) and `scrub` (661) |
| Methods of `Replica` | 144 | 87, beside 37 of `repairer` and 25 of `Scrubber` |
| `store` | 68 files, 8,544 lines | 53 files, 7,934 lines, beside `pebblefs` (821) |
| The commands | 85 files in one package | 2 files, `cli`, and five packages that don't import each other |

The counts leave out tests. The later ones include some fixes that were made meanwhile.

## What was split

- `anchoredlog` and `pebblefs` needed nothing of a replica or of a store's rows.
- `scrub` has its own lock and goroutine, and sees its replica through nine methods.
- `repairer` holds what only a replica outside its group needs, as `member` does for one inside it. Both embed `Replica`. A repair replaces the store, the log and the promise, so an interface would have been as wide as the type.
- Seven flags became three named states: `startState`, `retained` and `applyState`.
- A command's own methods on the shared invocation became functions of its package.

## What was not

- **Leadership.** The review proposed a package with no I/O. But `handover`, `takeover`, `succession`, `slowness` and `throttle` read Raft's status and step it as they go. Making them pure is a redesign, so `member` keeps its 131 methods.
- **`Store`** keeps its 127 methods. The code for backups and salvages reads the rows' private encodings, which would first need a package of their own.
- **The library** has 26 files, and not 19. Following, joining and compression are new, and further merges would have joined two subjects in one file. An operation's steps stay function values, since blocking calls and pipelines share them. `op.go` lists them in order.
- **`aside`, `bequest` and `remains`** stay in `proto/`, on disk and in messages, where programs and operators may depend on them.

## Copies and dead code

A search for runs of six or more like lines outside tests found 78 pairs. Among the 40 longest, one was a copy worth removing: three readers of a map's file in `enrolment`. Most others are lists of fields or constants.
`deadcode -test` found only three public functions, which no test calls. Five small internal functions serve only tests, and stay.
