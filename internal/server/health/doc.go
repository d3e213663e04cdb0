// Package health decides which nodes should lead, by comparing each with its peers. It does no I/O, and has no clock.
//
// A node measures what a caller would wait for if that node led: a write to its log, with its fsync and its anchors,
// and a round trip to its nearest peer. It also measures how many calls each of its groups takes (load.go).
// It tells the nodes that it shares a group with, and hears the same from them (reports.go).
//
// All the rules are functions of two such conditions (gain.go). A node whose callers would gain from most of its peers is slow,
// and says so until it has proved healthy (judge.go). A node that only leads more calls than a peer is busy, and passes on enough to even that out.
// So each node has one judge, which is itself, and when all are slow or busy, none is. The distance between sites counts in no measurement.
//
// What follows from that is done elsewhere: the handover (replica/handover_health.go), and sending clients away (session/slow.go).
// It changes only who does the work and when, so no safety rule depends on it. See journal/placing-leaders.md.
//
// A node has one Judge, which any goroutine may use.
package health
