# local release ran no hook if the edit was undone by hand

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** The service kept the edit that it had loaded, and the report said `applied`.

**Cause.** The agent ran the hook only for a file that differed.

**Fix.** Every hold makes the hook due, even one that ends while no agent runs.

**Test.** `agent.TestTheHookRunsAfterEveryHold`.

**Cost.** A hold with no edit costs a run of the hook.
