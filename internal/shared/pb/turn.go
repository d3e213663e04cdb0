package pb

import "time"

// MaxTurn is the longest that a leader keeps an object for one writer, whatever its request asks for.
// It does not count the time in which that writer waits for the log.
const MaxTurn = 5 * time.Second

// BriefTurn is for a writer that has its answer, but may well write again: a new session, or a Commit that was closed.
const BriefTurn = 50 * time.Millisecond

// NoTurnMs is the TurnMs of a commit whose caller has no use for a brief turn.
const NoTurnMs = 1

// MaxKept is the most ciphertexts of refused attempts that a node keeps for one connection.
const MaxKept = 64
