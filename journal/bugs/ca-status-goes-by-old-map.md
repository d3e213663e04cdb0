# `keys ca status` left out a node

Status: fixed

**Found by:** A review of what was suspected of the third release.

**How it showed.** Node-1 was down while node-4 was added, and was the only node up afterwards. `keys ca status` listed three nodes, and exited 0. By the code, `keys ca retire --force` could report success in the same way, while node-4 served the old CA.

**Cause.** The survey took its list of machines from the answering node's own map. [An earlier fix](ca-replaced-by-old-list-of-machines.md) checked that list only in `rotate`.

**Fix.** Every survey takes the list from the control group, and fails without it.

**Test.** `e2e.TestTheStateOfTheCAIsNotJudgedByAnOldListOfMachines`.

**Cost.** These commands need the control group.
