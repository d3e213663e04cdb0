# A container that mounted the kept directory was left with no files, and the agent reported applied

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** With `-v /etc/app:/etc/app` and a hook that sent a signal, the container had an empty directory from the first version on.

**Cause.** A bind mount follows the directory, which the agent exchanged and then emptied.

**Fix.** The old directory stays during the trial, and the hook fails while a mount still shows it. No directory is removed while it is mounted. See [the decision](../displaced-directory.md).

**Test.** `agent.TestAVersionThatAContainerDoesNotSeeIsNotApplied`, `agent.TestAMountOverTheDirectoryItselfFailsNoVersion`.

**Cost.** A look at each mount namespace after each hook. An agent in a container of its own sees no others.
