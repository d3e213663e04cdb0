# Two agents with different state directories could keep one file

Status: fixed

## Who found it

The project's own review of its warnings admitted it.

## How it showed

Both wrote the file and ran their hooks. If they followed different objects, each undid the other's write every second.

## Cause

The only lock was in the state directory. A lock file beside the file had been rejected, since programs that read a whole directory would find it.

## Fix

On Linux the agent locks one byte of the file's directory, which the file's name chooses (`internal/client/agent/claim.go`). That leaves no file, works across containers that share the directory, and lets agents for other files there run.
The lock follows a link that changes and a directory that is restored. If the new target is taken, the write fails with that cause.

Other systems keep only the lock in the state directory. Their locks on byte ranges belong to the process, which would lose them whenever it synced the directory.

## Test

`e2e.TestASecondAgentIsRefusedWhateverItsStateDirectory`

## Cost

A local user who may read the directory, and who takes that very byte on purpose, can keep an agent from starting. The agent says so and exits.
