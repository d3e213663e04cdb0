package pb

import (
	"math"
	"time"
)

// MaxTurn is the longest that a leader keeps an object for one writer, whatever its request asks for.
// It does not count the time in which that writer waits for the log, or in which its contents are on their way.
const MaxTurn = 5 * time.Second

// MaxTransfer bounds a turn with such transfers. It is enough to read and write 1 MiB at 64 kbit/s.
const MaxTransfer = 5 * time.Minute

// TransferReportEvery is how often the receiver of a slow transfer tells the leader that it goes on.
const TransferReportEvery = 250 * time.Millisecond

// TransfersInTurn reports whether a request's writer must read and send its contents within one turn.
func (r *Request) TransfersInTurn() bool { return r.TurnToken != 0 || r.Persists }

// TransferReport returns the request that tells the leader so. Nobody awaits its tag.
func (r *Request) TransferReport() *Request {
	return &Request{
		Tag: math.MaxUint64, Object: r.Object, KeyGeneration: r.KeyGeneration, Told: r.Told, TurnToken: r.TurnToken,
		OwnAcknowledgement: r.OwnAcknowledgement, Call: &Request_Prepare{Prepare: &Prepare{Transferring: true}},
	}
}

// BriefTurn is for a writer that has its answer, but may well write again: a new session, or a Commit that was closed.
const BriefTurn = 50 * time.Millisecond

// NoTurnMs is the TurnMs of a commit whose caller has no use for a brief turn.
const NoTurnMs = 1

// MaxKept is the most ciphertexts of refused attempts that a node keeps for one connection.
const MaxKept = 64
