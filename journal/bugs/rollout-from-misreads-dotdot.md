# With `..` after a link, a rollout committed another directory's files

Status: fixed

**Found by:** Independent testing of the clients and connectors.

**How it showed.** `current` was a link to `releases/7`. `rollout --from current/../configs` committed the files of `configs`, not those of `releases/configs`, and exited 0.

**Cause.** `filepath.Join` and `filepath.Dir` remove a `..` as text. `audit --export`, `enroll --out`, the gateway's token file and the directories of backups had the same mistake.

**Fix.** The command resolves those paths, up to their last `..`, before it uses them. A machine's folder, a cluster's directory and a state directory keep the textual reading. Both releases made them there, and another reading would make their data seem to vanish at an upgrade.

**Test.** `e2e.TestDotDotAfterALinkLeadsWhereItDoesForOtherCommands`.

**Cost.** A backup that an earlier release made at such a path must now be named by where it really is.
