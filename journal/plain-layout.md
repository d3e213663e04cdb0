# A plainer layout

Many files were named after the bug that had caused them, and small files hid large types. There were two passes.

## The first pass: packages

Each step left the simulator's traces for seeds 1 to 24 as they were in its parent commit.

| Part | Before | After |
|---|---|---|
| The library | 48 files | 26 files, of under 400 lines each |
| `replica` | 49 files, 6,986 lines | 41 files, 6,120 lines, beside `anchoredlog` (398) and `scrub` (661) |
| Methods of `Replica` | 144 | 87, beside 37 of `repairer` and 25 of `Scrubber` |
| `store` | 68 files, 8,544 lines | 53 files, 7,934 lines, beside `pebblefs` (821) |
| The commands | 85 files in one package | 2 files, `cli`, and five packages that don't import each other |

The counts leave out tests. The later ones include some fixes that were made meanwhile.

- `anchoredlog` and `pebblefs` needed nothing of a replica or of a store's rows.
- `scrub` has its own lock and goroutine, and sees its replica through nine methods.
- `repairer` holds what only a replica outside its group needs, as `member` does for one inside it. Both embed `Replica`. A repair replaces the store, the log and the promise, so an interface would have been as wide as the type.
- Seven flags became three named states: `startState`, `retained` and `applyState`.
- A command's own methods on the shared invocation became functions of its package.

It left `member` and `Store` whole, in the belief that leadership would first have to be a pure function, and the rows' encodings a package. Neither was needed.

## The second pass: parts

| | `a6a137e1` | After the first, `22d14638` | After the second |
|---|--:|--:|--:|
| The library: files, lines, files of tests | 41, 5,313, 27 | 26, 5,871, 28 | 20, 5,317, 13 |
| `replica`: files, lines | 44, 6,264 | 41, 6,123 | 46, 6,668 |
| Methods of `member` | 107 | 131 | 21, and at most 22 in a part |
| Methods of `Replica`, and of `repairer` | 143, none | 87, 37 | 86, 29 |
| `store`: files, lines | 54, 6,685 | 53, 7,934 | 55, 8,095 |
| Methods of `Store` | 108 | 127 | 27, and at most 21 in a part |
| Functions of 75 lines or more, anywhere | 7 | 8 | 3 |

The source grew by 865 lines, mostly declarations and wiring.

- **Parts.** `member` has eleven, and `Store` nine. A part's struct declares, as small interfaces, the methods that it calls of the others. So the compiler keeps it from their fields.
  The member's parts share a `group`, with Raft's node and the voters. Five of the store's share the memtables and their lock, since a record and its head must change together.
- **One package each.** A package for each part would have exported those shared types and most of the methods. `Store` embeds its parts, so its callers are unchanged.
- **`repairer`** used about 25 things of `Replica`. Those that only use the node's services became methods of `env`, and four steps that replace the store or the log moved to `Replica`. That left two interfaces, of nine and four methods.
- **The library** gave `turn`, `listing` and `strictjson` to `internal/client`, and its verifiers, state directory and pool to `setup`. The 20 files could be 19 only with two subjects in one.
  An operation's steps stay function values, since blocking calls and pipelines share them. `op.go` lists them in order.
- **States.** Seven more flags became `handoverPhase`, a watch's `groupState` and a peer link's `waitState`. Other structs with four or more flags mostly hold options, or facts that are independent.

## Comparing traces

Each group of steps in the second pass was compared with the code before it by `World.Trace`, at the end of 1,549 simulated runs: seeds 1 to 96, every scenario, and the library's tests. The last renames were compared without the scenarios. Eight runs differed at some step, and none because of it:

- Seven tests differ between runs of the same code. They are `TestANewEpochTakesNoKeysOfASplitThatHadNotEnded`, `TestAVersionThatTheNewEpochHasShownIsNotDoubted`, `TestAnOnlineCertificateCountsOnlyByTheRegister`,
  `TestNoCallOfANameIsServedOrDecidedBeforeItHasAcknowledged`, `TestOnlyAdminsAreToldWhatHaltedAShard`, `TestStatusNamesASkewedNode` and `TestMissedSinceGoesByWhatTheApplicationHasApplied`. The cause was not looked for.
- Seed 41 gave one trace 16 times before a step, and another 16 times after it, which looked like a real change. But protobuf picks a space or a no-break space for its errors by a hash of the binary,
  and that seed has a malformed frame. Rebuilt with an unrelated file, the two commits swapped their traces.

The 81 changes to broken rules were each tried, and 80 were caught. "A leader waits for a slow follower without limit" survived its scenario, as it did at `22d14638`. A unit test now catches it.

## What stays

- **`aside`, `bequest`, `heir` and `remains`** stay in `proto/`, on disk and in messages, where programs and operators may depend on them.
- **`link.Pool`** has 121 methods, `Ledger` 89 and `Replica` 86. They could be divided in the same way.
- **A client still looks at `level` and `reports_progress`** in a node's `Hello`, though every node since 0.3 sets them. The protocol's page describes both as optional, and the library's scripted node relies on that.
- **`KnowsSpareRoom`** is checked as an entry is applied, so it must stay as long as such entries may.

## Copies and dead code

A search for runs of five or more identical lines, without tests, imports and examples, finds 13 pairs. Two were logic, and are now written once: following the outcome of an entry, and waiting for a keyring's revision.
The first pass had removed three readers of a map's file in `enrolment`. Most of the others are the starts of benchmarks and commands.
`deadcode -test` finds three public functions that no test calls, and a marker method. A few small internal functions serve only tests, and stay.
