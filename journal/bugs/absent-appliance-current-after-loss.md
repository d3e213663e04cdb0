# After a loss, an appliance that was out of touch was shown as current

Status: fixed

## Who found it

A review, on real processes. No release had it.

## How it showed

A restore or an accepted loss took a version, and the report on it. While the appliance was out of touch, `fleet status` and the status page showed it as `current`, though it ran the lost version.

## Cause

The report that remained was on the head that remained. [An earlier fix](lost-version-shown-as-current.md) needs the agent to report the lost version again, and as applied.

## Fix

For an appliance that would be `current` and is not online, the survey reads the head's receipt. If the shard's epoch is later than the receipt's, the appliance is `unknown`.
So is one whose report has a lost version that may be in its file, as after a failed hook.

That left an agent that had returned, and had yet to mend its report. An agent now watches its report only once it has done so, and its node notes the hash that the watch names.
An online appliance is spared the doubt only if that is the report's head, or if the head is from after its own shard's last loss.

We thought that `rollouts show` and the waves needed no such doubt. [They do](lost-report-brings-back-applied.md).

We could have doubted every report from before the loss. But an agent commits only news, so a healthy fleet would be `unknown` until its next rollout.

## Tests

`scenario.TestAnApplianceThatIsOutOfTouchAfterALossIsNotCurrent`, `scenario.TestAnApplianceThatMayHaveInstalledALostVersionIsNotCurrent`, `scenario.TestAnApplianceThatReturnsAfterALossIsNotCurrentBeforeItHasCheckedItsReport`

## Cost

One more read for each such appliance. One that has been in touch since the loss is also `unknown` whenever it is off, until its object has a new version.
