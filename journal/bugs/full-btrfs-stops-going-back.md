# On a full btrfs the agent could not go back

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** A version's hook filled a small btrfs with its log, and the appliance stayed on that version.

**Cause.** On btrfs even a rename or a change of mode needs room.

**Fix.** During a trial on btrfs the agent holds a ballast of up to 4 MiB beside the file, and removes that just before it goes back.

**Test.** `agent.TestAFullBtrfsDoesNotStopGoingBack`, where the machine has btrfs.

**Cost.** None. It was tried only with `--mixed`. Where metadata has its own chunks and those are full, or where a program takes the freed room first, going back still waits for room.
