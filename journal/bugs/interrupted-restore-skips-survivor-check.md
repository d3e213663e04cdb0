# Ctrl-C made `restore` skip its check for old nodes, and go on

Status: fixed

## Who found it

Independent testing of the recovery tools.

## How it showed

One SIGINT arrived while `restore --confirm` verified the backup. The command exited 0, and wrote a whole cluster under the real CA while every old node served.

## Cause

The search for old nodes dialed with the cancelled context, and took each failed dial for a stopped node. Nothing else in the command looked at the context.

## Fix

A search that is interrupted rules out no address. The command also stops after each part that it verifies or copies, and then leaves nothing.

## Test

`deploy.TestAnInterruptedSearchRulesOutNoSurvivor`, which failed before.

## Cost

None that we know of. It was not measured.
