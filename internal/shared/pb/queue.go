package pb

// PatientQueues says which callers a node's queue is long for: those whose patience is less than so many times the queue.
const PatientQueues = 8
