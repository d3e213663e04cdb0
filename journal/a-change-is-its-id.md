# A change is known by its ID

## The problem

A `commit` without an ID took a saved intent with equal contents for its own earlier try ([repeating-a-command](repeating-a-command.md)). That is right only if nobody has seen the earlier verdict.
Printing a line and writing to a disk can't be one step, and the disk may be restored. So the guess had counterexamples in both directions: a change reported and never made, and a change made twice.
28 bugs came from it. Each fix added a rule: owners, "shown" marks, claims, side files, drops spelled in the names of empty files, and a classifier of damage. The manual needed a table of eight rows.
Three bugs stayed open, and the entries of two proved that no fix was possible. `Session.Missed` had the same shape, since it guessed what a program had applied.

## What a command without an ID does

| Option | Outcome |
|---|---|
| Go on resuming by contents | Unsound after a restore, as above |
| Require `--id` or `--expect`, with a new outcome for equal contents | Sound, but breaks every script that replaces a file, and adds an exit code |
| Always a new change, and nothing else | A blind loop commits twice after each lost reply |
| **Always a new change, but refuse while an ended run's intent is unsettled** | Chosen. A lost drop or a restore costs a needless refusal, and never a false receipt. |

The earlier objection to refusing was that a loop would never end. `--id-file` answers it: the same line is then a repeat, with no state directory.

The refusal's JSON has no `id`. A script that resolved that field would take another change's verdict for its own, which was the bug `offline-commit-takes-other-contents-id`. The IDs are in `unsettled`.

## Telling an ended run from a running one

Jobs on one machine commit to one object side by side, and must not refuse each other.

| Option | Outcome |
|---|---|
| Wait briefly for the intent to go | Infers from a clock. A slow link makes a running call look dead, and every true refusal pays the wait. |
| Only commands hold a lock, on their intent's own number | A running program, gateway or rollout looks ended. |
| **Each intent names its process's number, which that process keeps locked** | Chosen. The system takes the lock back however the process ends. The record already existed, so old logs need no migration. |

The old test for a lock was to take it. Two commands that tested at once could each take the other for the sender, which was harmless while they then waited. Now it would let a blind repeat through, so the test takes a shared lock.

The sender's record comes before its intent, and reading it alone leaves the ID unsettled. That replaces the classifier of damage with one rule. Its price is a refusal after a torn write, for an ID that was never sent.

## Drops without side files

Side files existed because a busy program never let go of the directory's lock, so another process could not write its drop. That starved its saves too.
Now a process that waits locks a fixed number, and the holder looks at that every 100 ms and steps aside for 16 ms. A drop waits up to 10 s, which only a stopped process outlasts. One that fails is reported, and changes no exit code.
The first version gave a drop up after one failed write, which the side file had hidden. It now gets a second try, on a new log.

## The ID file

| Option | Outcome |
|---|---|
| Write a temporary file, and link it into place | Can't fill the empty file that `mktemp` makes, nor one that is mounted into a container |
| Append, and let the first line win | Needs no lock, but a race leaves two lines, which `$(cat job.id)` can't use |
| **Lock the file, and write it in place if it is blank** | Chosen |

Anything but blanks or one ID is refused, zeros included: minting over damage could commit twice. A run that finds an ID syncs the file too, since its writer may have died before the sync.
With an ID in the file, an outage exits 4 even if this run has sent nothing. Exit 1 would end the loop as a failure, after the state directory had lost the intent of a run that committed.

## What stays in the library

`InDoubt` keeps its arguments, so that programs still build, and is a plain list. Dropping the contents would have forced callers to read the changelog, but broken those that only report what is in doubt.
`reconcile` keeps a cursor, which claims only what the command has printed. The library no longer moves it, which also takes a lock off each commit's path.

`resolve` can't tell a misspelt name from a creation that shares its ID with other objects. It still refuses, and `--creation` lets the caller state the fact.

## Evidence

`e2e.TestRandomRepeatsNeverTakeOneChangeForAnother` plays 600 rounds on real processes, half of them with an ID. It kills runs, loses or holds their messages, and restores, truncates, damages or deletes the state, while a rival writes.
Broken rules show that it catches a missing refusal, and an ID file that is minted twice.
