# Who owns a report, who ran a rollout, and what is a hotfix

## The problem

A trial with 300 agents showed the fleet's commands saying more than they knew. They took any writer's report for the appliance's, gave a plan's waves for those that had been used, and replaced a person's change without a word.
In each case the cluster already attested the author of every version, and the commands did not ask.

## The owner of a report

| Option | Why not |
|---|---|
| The name of the agent's connection, which the nodes know | It is kept in memory, and is unknown while the appliance is off. |
| The key of the agent's certificate | A replaced appliance has a new one. |
| The author of the marker's first version | A retention can drop it. Whoever first tried the agent by hand, with an admin's profile, would own the report for good. |
| A name inside the report | The forger writes that too. |
| **The author of the marker's head** | Chosen. It needs no new format, and the markers of earlier releases have it. |

An agent that starts under another name writes the marker again. So a writer of the whole prefix can still take a report over, by running an agent. That is then on record, and the real agent's reports stop every wave as foreign.

An agent could also mend a foreign report at once. Two agents of different names would then overwrite each other for ever, so it mends it only with its next news, or when it starts.
It must not build on foreign contents either, or it would sign the forgery with its own name.

## The record of a run

The first idea was one more field in the numbered records of the waves. But a region can run its part of a plan without the right to write those, and a run without waves writes none.
So a run stores a hidden object of its own, under the widest prefix that it may write. `rollouts show` lists everything anyway, to find the reports.
Its name is a digest of the author and the terms, so a pipeline that retries for a day adds one object.
Any appliance can write such a name under its own prefix. A record therefore counts only if its prefix covers one of the plan's objects.

## Hotfixes

A hotfix is a head with other contents than its file, by another name than the plan's author, under an ID that has no plan. All three are recorded facts. The plan stores the finding, so every run agrees.

When the file has the hotfix's contents, the rollout could commit them again, and so make the head its own. That would run every appliance's hook for no change, the first time that a pipeline meets objects which an admin created. It was left out at first, and [that blocked later changes](bugs/copied-hotfix-blocks-later-changes.md).

A revert is a rollout too. So a hotfix that a rollout has replaced, and its revert has put back, no longer counted as one, [which was a bug](bugs/reverted-hotfix-is-overwritten.md).

## Waiting for a trial

An agent now says `applied` only when its trial is over, which is later than a run's default patience. The manual used to ask for a longer `--timeout`, which the person who rolls out may not know.
The report states the trial's length instead, and the gate waits twice that much longer, up to a day's trial. A false length can only delay a rollout, which silence does too.
