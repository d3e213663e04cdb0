package sim

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// moment is the start of a narrow window. A fault at a random time would seldom fall in one.
type moment string

const (
	logWritten    moment = "log written, not synced"
	logSynced     moment = "log synced, not anchored"
	recordSent    moment = "record sent to one anchor"
	recordStored  moment = "record stored, anchor answers"
	relayPassed   moment = "anchor passes a relay on"
	claimSent     moment = "claim sent"
	claimAnswered moment = "claim answered"
	peerCopied    moment = "anchor sends its state to a peer"
	joined        moment = "node joins its anchors"
	restamped     moment = "replica restamps its disk"
	voteAsked     moment = "vote asked for"
	voteGranted   moment = "vote granted"
	elected       moment = "new leader speaks"
	handingOver   moment = "leader hands over"
	entriesSent   moment = "entries sent"
	acknowledged  moment = "entries acknowledged"
	repairAsked   moment = "log asked for"
	logOffered    moment = "log offered"
	rowsSent      moment = "rows sent"
	intentWritten moment = "intent written, not synced"
	commitSent    moment = "commit sent"
	callSent      moment = "open, resolve or read sent"
	proofSent     moment = "proof sent"
	keysSent      moment = "new keys on their way"
)

var allMoments = []moment{
	logWritten, logSynced, logSynced, recordSent, recordStored, claimSent, peerCopied, claimAnswered, joined, restamped,
	voteAsked, voteGranted, voteGranted, elected, elected, handingOver, entriesSent, acknowledged, acknowledged,
	repairAsked, logOffered, rowsSent, intentWritten, commitSent, callSent, proofSent, proofSent, keysSent,
}

// scene is where a moment happens. Any part may be nil.
type scene struct {
	actor, other *program
	pipe         *machine.Pipe
}

// aim holds the faults that wait for their moments.
type aim struct {
	armed map[moment][]fault
	due   []func() // as soon as the watchers have seen all of the write or sync under way
}

// reach is called by the watchers. It sets off a fault that waits for the moment, at once or just after.
func (s *sim) reach(m moment, at scene) {
	waiting := s.armed[m]
	if len(waiting) == 0 || s.calm || s.Chance(0.3) { // not always the first of a burst
		return
	}
	s.armed[m] = waiting[1:]
	s.note("aimed at: " + string(m))
	if strike := func() { s.strike(waiting[0], at) }; s.Chance(0.6) {
		s.due = append(s.due, strike)
	} else {
		s.After(s.Between(time.Microsecond, 2*(s.Latency+s.syncTime)), strike)
	}
}

func (s *sim) strikeDue() {
	for _, strike := range s.due {
		strike()
	}
	s.due = nil
}

// theme is a few faults and moments that work on one mechanism together. A random mix seldom has them all.
type theme struct {
	faults  []string
	moments []moment
}

var themes = []theme{
	{ // leaders that barely get to write, and replicas restored between them
		[]string{"node cut from the other nodes", "node one link cut", "node kill", "node restore", "node wipe"},
		[]moment{elected, elected, elected, voteGranted, voteAsked, entriesSent, acknowledged},
	},
	{ // clones, and anchors that forget their claims
		[]string{"node clone", "node restore", "node frames repeated", "anchor restore", "anchor wipe", "anchor kill", "anchor one link cut"},
		[]moment{claimSent, claimAnswered, joined, recordSent, recordStored, restamped},
	},
	{ // anchors that begin new lives while writes are under way, and nodes that depend on them
		[]string{"anchor restore", "anchor restore of several at once", "anchor wipe", "anchor twin", "anchor power loss", "anchor stream held", "node stream held", "node clone", "node restore"},
		[]moment{claimAnswered, recordSent, recordStored, recordStored, peerCopied, peerCopied},
	},
	{ // repairs that never finish
		[]string{"node restore", "node log and store from different times", "node power loss", "node kill", "node reset", "node full disk"},
		[]moment{repairAsked, logOffered, rowsSent, restamped, logSynced},
	},
	{ // writes that were never synced, and that a new process can still read
		[]string{"node kill", "node power loss", "node power loss everywhere", "anchor kill", "client kill", "client power loss"},
		[]moment{logWritten, logWritten, restamped, joined, intentWritten},
	},
	{ // slow leaders that give way, and successors that fail meanwhile
		[]string{"node slow disk", "node slow network", "node starved processor", "node slow disks everywhere", "node disk stall", "node kill", "node restore"},
		[]moment{elected, voteAsked, voteGranted, entriesSent},
	},
	{ // requests in doubt
		[]string{"client stream held", "client restore", "client wipe", "client clone", "client frames repeated", "client reset", "node kill"},
		[]moment{commitSent, callSent, proofSent, keysSent},
	},
	{ // datagrams that come late or again, with tickets that are restored and cloned
		[]string{"client datagrams held", "node datagrams held", "client datagrams replayed", "client bad weather for datagrams", "client new NAT ports", "client restore", "client clone", "node kill", "node overload"},
		[]moment{commitSent, callSent, proofSent, keysSent},
	},
}

func (s *sim) focus(t theme) {
	kinds := slices.DeleteFunc(allFaults(), func(f fault) bool { return !slices.Contains(t.faults, f.String()) })
	s.kinds, s.moments, s.aimed = swarm(s, 0.8, kinds), swarm(s, 0.8, t.moments), 0.8
}
