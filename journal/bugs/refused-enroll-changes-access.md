# `enroll` exited 1 after it had widened access

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

With a record that could be read and not written, `enroll --joined` and `enroll --readmit` exited 1, with "no certificate has been written". The register had the change, and the appliance got its new rights by renewing.

## Cause

The command tested the record only by reading it, and reported every later failure as a refusal. So it did for a profile that could not be written, and for a call that timed out.

## Fix

The registrar notes when it has sent a change that the cluster did not refuse. Any failure after that exits 4, and says to repeat the command.

The same mistake was in `issuer allow`, `grace`, `replace` and `retire`, `token revoke`, `label` and `clients --confirm`, which exited 1 if they timed out after sending their change. They now return `admin.ErrMayBeChanged`, and exit 4.

## Test

`e2e.TestAnEnrolmentThatFailsAfterItHasChangedAccessExitsWith4` and `scenario.TestACallThatHasChangedAccessReportsNoPlainFailure`
