# After its state was lost, an agent with --when stopped keeping its file

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** It reported the version that it ran as scheduled, and undid no edit until the window.

**Cause.** A head that the record lacked was a change, even if the file held it.

**Fix.** As for [a restored state](restored-state-rewinds-file-outside-window.md).

**Test.** `agent.TestTheHeadStaysInTheFileAndIsKeptWhateverBecomesOfTheRecord`.

**Cost.** The hook runs once outside the window, as after a repair.
