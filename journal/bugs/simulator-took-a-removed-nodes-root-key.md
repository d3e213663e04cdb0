# The simulator took a root key from a removed node

Status: fixed

**Found by** the simulator, seed 771021.

**How it showed.** After `UseRootKey` had returned and the old root key was deleted, a node exited at its start, since its disk needed that key.

**Cause.** The simulator was wrong. The node had been removed from the cluster before the change. It had lost its replica of the control group first, and never heard of the map that took its last replica.
A change of the root key covers the cluster's nodes, and those had all the data. But the simulator replaced the keys in the removed node's folder too, and started it again. The node rightly named the key that it lacked.

**Fix.** A removed node keeps its keys (`sim/disaster_roots.go`). Any other node that lacks a key still fails the run.
[The steps of a change](../../docs/leaks.md#changing-the-root-key) now say that a removed node's disk needs the old key, as an old backup does.

**Test.** That seed.

**Cost.** None.
