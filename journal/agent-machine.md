# The agent as a state machine

## The problem

45 of the journal's bugs were the agent's, 25 of them since 0.4, and four were open. Its record had 19 fields, with five lists of versions. `advance` ran 11 steps in an order that mattered, and they read the clock and blocked on the network. Each fix added a field, and [one](bugs/reverted-version-returns.md) was caused by another's fix.

Most of that came from one early choice: the agent said `applied` after its first test of the link, 5 s after the hook, and went on testing. So waves passed a change that cut the link later. An applied version could be taken back, so it had to be tried again (`undone`, `older`, `suspect`). And a version could become the good one before its last test, so the agent kept seven more behind it (`earlier`). In one outage, 43 of 289 agents went back by two versions.

## The design

`step(state, event)` returns the next state and some actions (`machine.go`). It knows contents only by their SHA-256, and time only by named timers. The driver does the I/O, and decides nothing.

- **The record is one list.** Each version is on trial, good, rejected or lost. The file should hold the last that is not rejected (`wanted`), so going back is a change of one status.
- **What should be under way follows from the state.** After each event the machine works out its questions and its report afresh, and calls off what differs. A hold, an edit, a loss and a restart therefore need no code in each wait.
- **A changed record is saved first.** `step` returns nothing else that acts or reports until the save has ended.
- **A version about to be written is not in the list.** It is `Next`, so a write that fails changes nothing.

A set of files would replace `target`, which the machine never sees. A refusal to install is a stage of the candidate that fails with a step, as the check does. A time to install is a case in `hasTurn`, which going back never asks.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A newer version comes during the wait for the link | It waits for the trial to end, unless it is a revert, or the agent has restarted. That costs a fix up to D. | If it replaced the trial, an object that changes more often than D would never have a good version, and an outage would take it back by days. |
| An outage has taken a trial back, and a later head fails | The appliance stays on its last good version. | Trying the earlier one again needs proof that nothing since has reverted it. A prototype fetched the versions between, and added a field. That version was never reported as applied, so the appliance is like one that was off at the time. |
| A hold interrupts the wait | The report stays `confirming`, and says why. | `held` excuses an appliance from its wave, and the change may be why the technician came. The seven tests in between, which were meant to notice that, left gaps. They are gone. |
| The report during a trial | `confirming`, with the trial's length | A new status would be `unknown` to 0.5's `fleet status`. Its waves wait for `confirming`, and count it as silent at their time-out, never as failed. |
| How a rejection for the link expires | The rest of the pause is in the record, and shrinks every 10 minutes. | A timer alone never ends on an appliance that restarts hourly. A date needs a right clock. |
| A first version cuts the link late, and there was no file | The agent removes the file, as after a failed first test. | Keeping it stranded the appliance for good, to spare it an outage without a file, which mends itself. |
| The record's format | 3 during a trial and while a version is rejected, and 1 otherwise | Always writing 3 would bar the way back to 0.5. |

## The check's neighbours, and the folder

The check got its copy in an empty folder, so [relative includes failed, or matched nothing](bugs/check-cannot-find-includes.md). The recovery folder [stopped a service that walks its directory](bugs/recovery-folder-stops-the-service.md). Those entries have the options.

## The search

`TestNoSequenceOfEventsBreaksTheAgentsRules` puts the real `step` in a model of an appliance and a cluster. It visits every state within 14 sets of bounds, about 780,000 in all, with a kill or a power cut before and after each action, and with timers that end in any order. From each state it ends the faults, and requires the appliance to come to rest. `model_test.go` has the rules. `-wide` adds a crash or a commit to each set.

The model takes each write as atomic. `TestAChangeEndsRightWheneverThePowerIsCut` still cuts the power within the driver's writes, on real files.

The scripted tests of 0.5 all passed, or differed as intended, before the search was written. It then found these:

- The agent went back on a full disk, by moving its copy into place, and was killed before the hook. The next one could not write the file again, and so never ran the hook that restores the link.
- The power failed just after a write, the appliance booted with the version, and the file was then edited. The agent took the version for unwritten, and left the link cut. It now drops `Next` only if the file holds what it held before.
- While the good version was being put back, the retry of a rejected head replaced `failed` by `confirming`.
- With `-wide`: a hold and its release within one run of the hook counted as the hook's own edit, so with two crashes and an edit a good version was rejected.
- The case of the first version above, which we had meant to keep as a limit.

It missed one, which an end-to-end test found, since no bounds had both a loss and an old record: a head that was the old record's own version went over a lost one. Those bounds are there now.

## Wrong guesses

- We expected the package to shrink by half. It grew instead, from 4,026 lines to about 4,950, of which the machine is 1,950, since each wait that was a blocking call is now a question and an answer. What went is the special cases.
- Under the tests' panics, which stand for power cuts, Go 1.26.8's collector crashed with "found pointer to free object". Passing `started` by pointer ended that.

## The collector's crash

It is a fault of Go's runtime. This function, in a program with no `unsafe` and one goroutine, crashes in the same way:

```go
func work(b struct{ p *[512]byte; pad [40]int }) {
	defer runtime.GC()
	defer runtime.GC()
	use(&b)      // This is the last use of b, which does not escape.
	runtime.GC() // This frees what b.p leads to.
	runtime.GC()
	panic(1)     // The caller recovers.
}
```

It does not crash without the panic, or with another argument on the stack before `b`. A panic holds pointers to the edges of the frame whose deferred calls it runs, and the first argument on the stack lies at one. That seems to make the collector scan a dead argument again.

So it takes a panic, or a `Goexit`, that is already under way. The product recovers from no panic, and calls no `Goexit`. Only `net/http` recovers, in the gateway and the status page, where this could at worst turn a handler's panic into a crash. The agent's tests pass under `-race`.
