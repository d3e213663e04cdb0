// Package health decides whether a node is slow, by comparing it with its peers. It does no I/O, and has no clock.
//
// A node measures what a caller would wait for if that node led: a write to its log, with its fsync and its anchors,
// and a round trip to its nearest peer. It tells the nodes that it shares a group with, and hears the same from them
// (reports.go). If it is much slower than most of them, it says so until it has proved healthy (judge.go).
// So each node has one judge, which is itself, and when all are slow, none is. The distance between sites counts in neither measurement.
//
// What follows from that is decided elsewhere: who leads (replica/handover_slow.go), and where clients connect (access/slow.go).
// It changes only who does the work and when, so no safety rule depends on it. See journal/slow-machines.md.
//
// A node has one Judge, which any goroutine may use.
package health
