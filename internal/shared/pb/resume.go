package pb

// These are the states of an anchor in a ResumePlan. The command prints them as they are.
const (
	StateCold        = "cold"
	StateAttested    = "attested"
	StateWarm        = "warm"
	StateOutranked   = "outranked"
	StateRetired     = "retired"
	StateLeftOut     = "left out"
	StateUnreachable = "unreachable"
)
