# A canary that restarted while the head failed its check never got its last good version back

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

The head failed `--check`, and the file was gone after a reboot. The agent wrote nothing.

## Cause

It fetched its recorded version's contents only if that version was the head.

## Fix

Once a check fails while the agent lacks those contents, it fetches them in the background, compares the hash, and puts them back. Fetching them first was rejected, since that would install an old version, and run its hook, just before a good head.

## Test

`agent.TestAFileThatChangedWhileNoAgentRanIsPutBackUnlessItMayHoldALaterVersion`

## Cost

One more read in that case.
