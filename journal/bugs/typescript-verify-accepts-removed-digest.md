# The TypeScript `verify` took a reused verdict that named no rejected contents

Status: fixed

**Found by:** Independent testing of the clients and connectors.

**How it showed.** Of 1,211 edits of six verdicts, it accepted the two that left `"rejected": {}`. The Go command refused them.

**Cause.** Empty digests differ from those of any receipt, so the proof seemed to reject them.

**Fix.** It refuses a verdict whose `rejected` has no digest.

**Test.** "bytes go to the Go command, and come from it", in `clients/typescript/test/cluster.test.ts`.

**Cost.** None.
