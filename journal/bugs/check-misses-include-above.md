# --check passed a bad version if a wildcard include lay above the file's directory

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** With `include ../conf.d/*.conf`, nginx passed the copy, and refused the installed file.

**Cause.** The copy had nothing from above, and a single file was never mounted at its real path.

**Fix.** The copy has its real path within the check's folder, among links to all that lies above. An agent that may mount also puts the new contents at the real path, even before that exists. See [the decision](../checks-view.md).

**Test.** `agent.TestTheCheckFindsWhatLiesAboveTheFilesDirectory`, `agent.TestTheCheckSeesTheNewFileAtTheRealPath`.

**Cost.** A check that writes through `..` now reaches real files, as one with absolute paths always did.
