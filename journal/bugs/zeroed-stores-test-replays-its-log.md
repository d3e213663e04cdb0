# A test of rebuilt stores did not always set its scene

Status: fixed

## Who found it

CI, twice, on a loaded machine.

## How it showed

`e2e.TestAShardReturnsByItselfWithHeadsAndValuesZeroedInEveryStore` failed once with "no node has rebuilt its store", though every receipt was right, and once with "no table has those bytes".

## Cause

Both come from reading the logs and the code: 25 more runs repeated neither.
In the first, the third node had a whole log 350 ms after it had set its store aside, and the others adopted that. So it still had its first segment. The test killed it as soon as its checkpoint was durable, which is before that segment is deleted.
The second run took 103 s. A node makes a checkpoint by itself within about 20 s, and a compaction then drops the head that the test looked for.

## Fix

The test waits until each node has the first entry, and later until its first segments are gone. It damages the newest head that a store has. Its assertions are the same.

## Test

That test.

## Cost

None.
