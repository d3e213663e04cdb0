# Repeating a command, and what counts as "told"

[a-change-is-its-id](a-change-is-its-id.md) has replaced the resuming and the `Missed` that this entry chose.

## The problem

The library never moves a change to a new ID, but the command did it for the user. `commit OBJ f` ended `unknown`, the same line was typed again,
and it minted another ID, although the first was in the state directory. The object got two versions. Three other faults had the same shape:
the authority's answer was right, and the client's own records turned it into a wrong one.

| Steps | Result |
|---|---|
| A program is killed between a receipt and applying it | `Missed` never showed that version. Its cursor had moved when the receipt was returned. |
| `reconcile`, `commit` or `resolve` runs on a program's state directory | The same: there was one cursor for both. |
| `resolve` with a misspelt object | A signed `closed`, which is true of that object, for a change that had committed on another |
| `false \| ledgerlock commit OBJ -` | An empty version, which the agent installed |

**Why the checks missed them.** The history checker judges calls, by ID and object. Two IDs are two changes to it, and every caller in the simulator and the fault runs keeps
its IDs and spells its names. They also threw away what `Missed` yielded. No test typed a line twice, or failed between an answer and its use.
`e2e/repeat_test.go` now does, and the simulator's appliances must be given every version in order (`internal/testing/sim/applied.go`). Starting that walk from the cursor fails `TestSeeds`.

## Telling a repeat from a new change

| Option | Outcome |
|---|---|
| Require `--id` | Breaks every script, and the first example. |
| Derive the ID from the object and the contents | A, B, A would never commit the second A. |
| Refuse while the object has an intent | Safe, but a retry loop would never end without a person. |
| **Resume an intent with the same object and contents** | Chosen. An intent exists exactly while nobody has been shown its verdict. |

For that to hold, the command must keep the intent until the verdict is on standard output. The library drops it when the proof arrives, so the state directory
holds those drops back, for `commit`, `resolve` and `reconcile`. If the printing fails, the exit code is still the verdict's, and the intent stays.

- **The drop stopped being a hint.** A lost drop used to cost one Resolve. Now it would make the next deliberate commit of those contents look like a repeat. Hints wait 250 ms for the directory's lock,
  so this one waits 30 s, and says if it fails. It is still not synced: the next intent's sync covers it, and until then a repeat finds its contents at the head, or says that the head has moved.
- **Comparing contents needs the cluster.** An intent has only a digest that is salted with the object's secret. A plain hash on disk would let anyone who reads it test guesses at a password.
  So a repeat that can't reach the cluster exits 1 and names the IDs in doubt. Calling it `unknown` under one of them was rejected: if the contents differ, `resolve` would then say that they had committed.
- **Only the same line is resent.** The saved request has its own expected head, so resending it for a line with another `--expect` could commit where that line forbids it.
  With two matching intents, resending one could commit beside the other. In both cases the command resolves them, reports a commit if there was one, and mints an ID only if all are closed.
- An ID that is too old stays `unknown` at every repeat, until `reconcile` drops it. Minting another would be a guess that it never committed.

A throwaway script killed `commit` 5 to 60 ms after its start, and repeated the line until it printed something, for 300 objects. There were 207 kills, 60 runs resumed an intent,
and every object had exactly one version. Sixteen loops that each committed one file 20 times on purpose, through one state directory, each made 20 versions.

## How far an application has applied

| Option | Outcome |
|---|---|
| `Applied(head)` moves the cursor in the state directory | Two files that can't be written in one step, so a crash repeats a version. A restore of only one of them skips some. Programs that never call it would get the whole history at each start. |
| **`MissedSince(applied)`, with the head in the application's own state** | Chosen. It is stored with its effect, so each version is applied once. The hash shows if an accepted loss has replaced that version. |

`Missed` stays, and is safer for programs that don't change: its stored cursor lags one commit behind, until the next commit or `Close`. A kill then repeats a version, which `Missed` always allowed.
That does not help a program that fails to apply a version and closes the client, which is why the manual teaches the new call.

The command has a second cursor, in a new kind of record. The first release passes over kinds that it doesn't know, so the format's number stays.
The command starts from the later of the two, so after an upgrade `reconcile` lists what it would have listed before.

## A misspelt object

One ID may be used on many objects, as in a rollout, and closing an ID on an object with no version is how a held creation is stopped. So neither is refused alone.
The command refuses if the object has no version and no intent, and the state directory knows the ID elsewhere, by an intent or by the receipt of a proven head. If the object has versions, it answers, and names the other.
The Go and TypeScript libraries don't refuse: a program resolves with the name that it committed with, and may have good reason to close a shared ID where it never sent it.
