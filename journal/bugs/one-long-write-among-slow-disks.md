# One long write made a node give way when all disks had just become slow

Status: fixed

## Who found it

`scenario.TestNobodyGivesWayWhenAllAreSlow`, at about one seed in 25, once a change of timing had moved that to a fixed seed.

## How it showed

With syncs of about 170 ms everywhere, a node called itself slow: 543 ms beside its peers' 133. It then handed over its groups for nothing.

## Cause

A write is sampled in every interval that it lasts, so one of 870 ms gave eight bad samples. The peers waited for it, and had made only three slow writes each, so their peaks did not yet show the noise. Three intervals then confirmed the finding.

## Fix

If half of the peers' latest writes outlast an interval, a healthy node must stay slower for a whole window. Going by the peers' peaks too was wrong: it kept a delayed node in the lead beside peers that were only busy.

## Test

That scenario, at 240 seeds, and `health.TestNobodyIsSlow`. `health.TestANodeThatStaysSlowerThanSlowPeersGivesWay` guards the other side.

## Cost

Beside peers whose every write takes over 100 ms, a slower node gives way up to 2.7 s later.
