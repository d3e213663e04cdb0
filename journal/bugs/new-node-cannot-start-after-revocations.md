# After 60,000 revocations, neither an added node nor a restored cluster started

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** `serve` exited with `cluster.json is over the limit of 4194304 bytes`.

**Cause.** The map's limit counts protobuf bytes, and the file has it as indented JSON, under the limit for small files.

**Fix.** The file has a limit of its own, of 128 MiB.

**Test.** `deploy.TestAFolderWithAFullMapCanBeRead`

**Cost.** None that was measured. It is on no path that a commit takes.
