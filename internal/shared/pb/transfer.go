package pb

// FirstKept is the number, in a TransferRequest's Aside, of the first store that a node has kept of a shard's former replicas.
const FirstKept = 1000
