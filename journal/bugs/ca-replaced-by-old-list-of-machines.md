# `keys ca rotate` could make a CA that left out a new node

Status: fixed

**Found by:** A search for the mistake behind [the old settings](retention-and-quota-show-old-settings.md).

**How it showed.** Node-1 was down while node-4 was added, and was the first to return after an outage. `keys ca rotate` began then, and the other nodes returned while it ran. It replaced the CA by one that did not list node-4's keys, and then waited in vain for that node.

**Cause.** The list of machines came from the asked node's own map. The command needed the control group only afterwards, and never compared the two.

**Fix.** Just before it makes the CA, the command compares its list with the control group's map. If they differ, it changes nothing, and asks to be run again.

**Test.** `e2e.TestTheCAIsNotReplacedByAnOldListOfMachines`.

**Cost.** One more call to the control group.
