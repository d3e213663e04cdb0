package pb

// MaxAttempt is the highest attempt of an ID that a shard decides. Each refusal leaves a record,
// and every later request for the ID has to search them all.
const MaxAttempt = 4096
