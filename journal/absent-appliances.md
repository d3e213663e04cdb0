# Waves tell absent appliances from harmed ones

## The problem

A tenth of a real fleet is off. Waves counted those as failed, so `--max-failed` had to be so high that it stopped nothing.
After the change, an appliance that was off looks like one that the change has cut off. Only [the nodes](last-contact.md) can tell them apart, and only beforehand.

## The design

Just before each batch of commits, a run asks the nodes, and stores a numbered record beside the plan: the wave's objects, and the agents that are off or not known. Every run and `rollouts show` judge by those records.

| Race | What stops it |
|---|---|
| Run A commits and cuts an appliance off. Run B, which still takes that object for pending, finds it off. | B looks the ID up after the nodes have answered, and records an absence only where there is no verdict. |
| B finds it off, and stalls. It returns, A cuts it off, and B then stores its finding. | A stores a record even if all are online. Each number is created once, so B loses, and asks again. |
| A run records it as off, and is killed. It returns before the next run. | A later record stands over an earlier one. Each count also records those that have returned, which then owe a report. |

The record has a stamp of each absent agent's last contact, so any later run can tell that it has been back, without comparing clocks. If a node restarts before any run has looked, that is forgotten, and only `--confirm-within` shows it. See [the bug](bugs/returned-appliance-stays-off.md).

For ten minutes after a node's restart, the nodes can't say that an agent is off, since it may only have yet to notice. At first a wave counted all of those as silent, so every restart stopped rollouts.
But a wave asks only whether the change can have harmed it, and one without a connection can't get the change. So it is excused, provided that its report says that it names itself in each watch.
Waiting out the ten minutes would have been as safe, and as slow. Excusing earlier agents too would have excused a third of such a fleet after each restart, with no sure sight of their return.

| Not chosen | Why |
|---|---|
| Recording who is off in the plan | A plan may be days old by its last wave. |
| One record for each wave | Runs may bring other waves and other lists, and a wave with `--rate` takes hours. |
| A flag in each commit | It is atomic, and needs no rights. But it changes the receipt's format, a saved request would carry an old finding, and a return could not be recorded. |
| Letting a regional profile add records | It could excuse other regions' appliances. It excuses nobody instead. |
| Telling a wave's objects from their order | Canaries from an earlier `--objects` lie anywhere in the order, and would prove a later wave. Listing them costs 13 bytes each. |

## A wave that nobody has applied

It does not pass, even if its failures are within the limit, or its canary has skipped to a hotfix. Both passed before.
A run could add appliances to such a wave by itself, but it would then commit to more than it was told to. A run with larger waves does it instead. That is the same step that finishes a wave whose run was killed.

## Watching a wave

A cut link sends no word, so its agent counts as online until its heartbeat is overdue. A watch of 30 s would pass every appliance that it had cut off. So when the time is up, the run waits to hear once more from each that has applied the change.
That costs up to one heartbeat for each wave. Those that stay unheard are recorded, and so is a wave that has passed, so that an appliance which is switched off next week is not held against it. An interrupted watch starts over, since going on would need a clock.

## A million agents

`go run ./rollouts -objects 1000000 -online 900000 -waves 1%,10%,100%`, in benchmarks/, has 900,000 connected agents report each commit, while the rest are off.
On 32 quiet cores, two runs took 82.6 and 85.3 s, and 508 and 521 MB. That misses the goal of 60 s and 500 MB. Creating the same objects, without waves or reports, took 21 s.

Before those runs, four changes were made together, so their gains are not known one by one. Questions about contacts go in batches. The index of reports is updated in place and holds the readings, and a commit keeps 8 bytes of its hash. The pause between counts no longer includes the time to read reports.
In a profile of 250,000 on two cores, about a third of the time went to commits, a quarter to reading reports, and most of the rest to listings and their pauses. [Later work](large-waves.md) overlaps those phases.

## Checks

`internal/testing/rollouts/waves.go` draws nine appliances' fates, and works out the wave that must not pass. In the simulator, eight runs with wrong clocks overlap or are killed, nodes restart, and a last run must agree with it.
A scenario pauses one run at each step between its question and its commit, while another cuts appliances off.
