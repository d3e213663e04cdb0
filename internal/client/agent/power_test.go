//go:build unix

package agent

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/bubble"
	"github.com/ledgerlock/ledgerlock/internal/testing/spread"
)

var everyCut = flag.Bool("every-cut", false, "make every kind of cut at each moment, and not just two")

// story is a change, and how it must end whenever the power is cut.
type story struct {
	name         string
	confirms     bool
	prepare      func(*site) // This runs before any cut.
	head         string
	file, report string
	mostRuns     int // This bounds the hook's runs on the head, beyond one for each cut that follows a success.
}

func fromGood(s *site) {
	s.commit("good")
	s.runUntilQuiet(func() bool { return s.reported() == "1 applied" })
}

var stories = []story{
	{"a good change", false, fromGood, "new", "new", "2 applied", 1},
	{"a good change that is confirmed", true, fromGood, "new", "new", "2 applied", 1},
	{"a change that needs a reboot", true, fromGood, "restarts", "restarts", "2 applied", 2},
	{"a hook that fails", false, fromGood, "fails", "good", "2 failed hook, back to 1", 3},
	{"a hook that cuts the link and hangs", true, fromGood, "cuts, hangs", "good", "2 failed hook, back to 1", 3},
	{"a hook that cuts the link and reboots", false, fromGood, "cuts, reboots", "good", "2 failed hook, back to 1", 3},
	{"a change that cuts the link", true, fromGood, "cuts", "good", "2 failed confirm, back to 1", 1},
	{"a change that cuts the link after a reboot", true, fromGood, "restarts, cuts", "good", "2 failed confirm, back to 1", 2},
	{"a first version over the factory's file", false, func(s *site) { s.edit("factory") }, "fails", "factory", "1 failed hook, back to 0", 3},
	{"a first version where there was no file", true, func(*site) {}, "cuts", noFile, "1 failed confirm, back to 0", 1},
	{"a second bad change", true, func(s *site) { fromGood(s); s.commit("fails"); s.run(5 * time.Second) }, "cuts", "good", "3 failed confirm, back to 1", 1},
	{"a revert", true, func(s *site) { fromGood(s); s.commit("cuts"); s.run(11 * time.Second) }, "good", "good", "3 applied", 1},
	{"an outage that begins with the hook", true, func(s *site) {
		fromGood(s)
		s.onHook = func() { s.outage(5 * within); s.onHook = func() {} }
	}, "new", "new", "2 applied", 2},
}

// play returns how many moments the story had.
func (st story) play(t *testing.T, b breaks) (moments int) {
	bubble.Test(t, func(t *testing.T) {
		s := newSite(t)
		s.isDir = b.isDir
		if st.confirms {
			s.confirmWithin = within
		}
		st.prepare(s)
		s.moments, s.cuts, s.hooks = 0, b.cuts, nil
		if b.outage {
			s.onCut = func() { s.outage(5 * within) }
		}
		s.commit(st.head)
		s.runUntilQuiet(func() bool { // The copy for an applied version stays until the last test of the link.
			return s.reported() == st.report && (s.outcome.RolledBack || len(s.agent.target.listCopies()) == 0 && !exists(s.agent.target.displaced()))
		})
		moments, s.cuts = s.moments, nil
		s.expect("the file", s.file(), st.file)
		s.expect("the hook's last run", s.hooks[len(s.hooks)-1], st.file)
		s.expect("the report", s.reported(), st.report)
		s.expect("a copy is left", len(s.agent.target.listCopies()) > 0, strings.Contains(st.report, "back") && st.file != noFile && (!b.isDir || st.file != "factory"))
		s.expect("a displaced directory is left", exists(s.agent.target.displaced()), false)
		s.expect("the mirror is left", exists(s.agent.target.mirrorFile()), true)
		most := st.mostRuns
		if !strings.Contains(st.report, "failed hook") {
			if most += len(b.cuts); b.outage { // A trial that the outage has spoilt is repeated.
				most++
			}
		}
		s.expect("too many runs", s.runs[fmt.Sprint("LEDGERLOCK_VERSION=", len(s.chain))] > most, false)

		s.hooks = nil
		s.disk.losePower(func(string) bool { return true })
		time.Sleep(20 * 365 * 24 * time.Hour) // The clock is wrong at the next start.
		s.run(2 * time.Second)
		s.ends(st.file, "", st.report)
	})
	return moments
}

func TestAChangeEndsRightWheneverThePowerIsCut(t *testing.T) {
	for _, st := range stories {
		spread.Run(t, st.name, func(t *testing.T) {
			moments := st.play(t, breaks{})
			t.Log(moments, "moments")
			for at := 1; at <= moments; at++ {
				t.Run(fmt.Sprint("moment ", at), func(t *testing.T) {
					for _, b := range st.breaksAt(at) {
						st.play(t, b)
					}
				})
			}
		})
	}
}

func TestARenameThatAKillLeftUnsyncedIsNotReliedOn(t *testing.T) {
	// The second has no good copy, whose saving also syncs the file's directory.
	for _, st := range []story{stories[0], {"a first version", false, func(*site) {}, "new", "new", "1 applied", 1}} {
		for at := range st.play(t, breaks{}) {
			for _, gap := range []int{10, 15} {
				st.play(t, breaks{cuts: map[int]cut{at: killed, at + gap: losesEtc}})
			}
		}
	}
}

func TestGoingBackToNoFileIsDurableBeforeTheHook(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.onHook = func() {
			if len(s.hooks) == 2 {
				s.disk.losePower(func(string) bool { return true })
				s.expect("the file", s.file(), noFile)
			}
		}
		s.apply("cuts")
		s.expect("the hook's runs", len(s.hooks), 2)
	})
}

// breaks are the cuts in one play of a story, by their moments.
type breaks struct {
	cuts   map[int]cut
	outage bool // The cluster is out of reach at the next start.
	isDir  bool
}

func (st story) breaksAt(at int) []breaks {
	const nearby = 60
	all := []breaks{{cuts: map[int]cut{at: losesState}}, {cuts: map[int]cut{at: losesEtc}}, {cuts: map[int]cut{at: losesBytes}}, {cuts: map[int]cut{at: losesState}, outage: true}}
	// What a kill has left unsynced is lost later. But two cuts and its own reboot would use up a version's three runs.
	for _, gap := range rand.New(rand.NewPCG(uint64(at), 0)).Perm(nearby) {
		if !strings.Contains(st.head, "restarts") {
			all = append(all, breaks{cuts: map[int]cut{at: killed, at + 1 + gap: all[(at+gap)%3].cuts[at]}})
		}
	}
	if *everyCut {
		return all
	}
	return []breaks{all[0], all[1+at%min(4, len(all)-1)]}
}
