# --check passed a bad version if its copy of the directory was cut short

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** With over 5,000 entries, or a disk that was nearly full, the check ran without an included file.

**Cause.** The agent went on without what it could not copy.

**Fix.** It mounts that into the copy, read-only but for files of over 1 MiB. If it may not mount, the check fails. See [the decision](../checks-view.md).

**Test.** `agent.TestWhatTheCopyLacksIsLent`, `agent.TestACopyThatLacksANeighbourFailsTheCheck`.

**Cost.** An agent that may not mount fails every version while the directory has over 5,000 entries or 16 MiB.
