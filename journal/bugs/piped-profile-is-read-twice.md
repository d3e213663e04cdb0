# Commands read a piped profile twice

Status: fixed

**Found by** independent testing of the operator's tools.

**How it showed.** With `--profile <(cat admin.toml)`, `revoke` failed with "format is missing". `retention` made its change, and did not say that `ca.register/` lacked it, so a later restore could go back to a shorter retention.

**Cause.** Those commands loaded the profile a second time, and found the pipe empty. So did `agent`, `restore`, `keys root use`, and the commands for nodes, anchors and shards. The step that records a change took any failure to load for a profile with nothing to record.

**Fix.** A command reads a pipe once (`cmd/ledgerlock/client.go`). Nothing lies beside a pipe, so each command says what it could not record. Those that write folders need `--dir`. `restore` refuses, since it would miss later revocations and settings. A profile that can't be loaded again for the recording is reported.

**Test.** `e2e.TestCommandsTakeAProfileThroughAPipe`

**Cost.** None.
