//go:build unix

package agent

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/testing/spread"
)

var firstSeed, seeds = flag.Uint64("first", 1, "the first seed of the random lives"), flag.Uint64("seeds", 150, "how many random lives to run")

// life is a site that has random events, with what its checks know of them. The checks never read the agent's record.
type life struct {
	*site
	random    *rand.Rand
	contents  map[ledgerlock.Hash]string // This has every version that was committed.
	last      version                    // The file was last given this.
	pardoned  []ledgerlock.Hash          // These versions had been committed when a retry was asked for.
	held      bool
	heldAs    string // While the file is held, it must stay so, and the hook must have had only heldAt starts.
	heldAt    int
	hadLosses bool
}

func TestSeededLivesKeepTheAgentsRules(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		spread.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			atSite(t, time.Duration(random.IntN(2))*within, func(s *site) {
				l := &life{site: s, random: random, contents: map[ledgerlock.Hash]string{}}
				l.live()
				l.settle()
			})
		})
	}
}

func (l *life) live() {
	l.checkTakes, l.onInstall = time.Duration(l.random.IntN(3))*1700*time.Millisecond, l.checkInstall
	if l.edits = true; l.random.IntN(3) == 0 {
		l.disk.roomy = l.root + "/state"
	}
	l.note("--- the link has %s, the check takes %s, and %q never fills", l.confirmWithin, l.checkTakes, l.disk.roomy)
	l.offer("good")
	l.run(30 * time.Second)
	for range 1 + l.random.IntN(5) {
		var at time.Duration
		for range l.random.IntN(10) {
			at += time.Duration(1+l.random.IntN(5000)) * time.Millisecond
			l.after(at, l.happen)
		}
		if l.random.IntN(2) == 0 {
			l.cuts = map[int]cut{l.moments + 1 + l.random.IntN(200): []cut{killed, losesBytes, losesEtc, losesState}[l.random.IntN(4)]}
		}
		l.run(at + time.Duration(1+l.random.IntN(5000))*time.Millisecond)
		l.cuts = nil
		l.note("--- the agent has stopped")
		for range l.random.IntN(3) {
			l.happen()
		}
		l.note("--- the agent starts")
	}
}

func (l *life) offer(contents string) {
	l.commit(contents)
	l.contents[l.chain[len(l.chain)-1].Hash] = contents
	l.note("--- version %d is %q", len(l.chain), contents)
}

// happen makes one event happen.
func (l *life) happen() {
	l.checkHold()
	defer l.byHand(nil)
	switch n := l.random.IntN(24); {
	case n < 10:
		kinds := []string{"good", "slow", "fails", "slow, fails", "hangs"}
		if l.checkTakes > 0 {
			kinds = append(kinds, "invalid")
		}
		if l.confirmWithin > 0 {
			kinds = append(kinds, "cuts", "cuts soon", "cuts, fails")
		}
		l.offer(fmt.Sprint(kinds[l.random.IntN(len(kinds))], " ", len(l.contents)))
	case n < 11:
		l.offer(string(l.chain[l.random.IntN(len(l.chain))].contents))
	case n < 16:
		l.holdOrRelease()
	case n < 19:
		l.note("--- an edit")
		if l.heldAs = "edited"; n == 18 {
			l.heldAs = noFile
			l.byHand(os.RemoveAll(l.path()))
		} else {
			l.edit(l.heldAs)
		}
	case n < 21:
		l.disk.full = !l.disk.full
		l.note("--- the disk is full: %t", l.disk.full)
	case n < 22:
		l.note("--- an outage")
		l.outage(time.Duration(l.random.IntN(30)) * time.Second)
	case n < 23:
		if Retry(l.path()) == nil {
			l.note("--- a retry")
			for _, o := range l.chain {
				l.pardoned = append(l.pardoned, o.Hash)
			}
		}
	default:
		l.lose(1 + l.random.IntN(len(l.chain)))
		l.hadLosses = true
		l.note("--- a loss leaves version %d", len(l.chain))
	}
}

func (l *life) holdOrRelease() {
	if l.held {
		l.note("--- a release")
		l.release()
		l.held = false
	} else if l.held = Hold(l.path()) == nil; l.held {
		l.note("--- a hold")
		if l.random.IntN(3) > 0 {
			l.note("--- a repair")
			l.edit("repair")
			l.locked(func() { l.linkCut = false })
		}
		l.heldAs, l.heldAt = l.file(), l.starts
	}
}

// require may be called on any goroutine.
func (l *life) require(holds bool, rule string) {
	if !holds && !l.t.Failed() {
		l.t.Errorf("it is not so that %s. The file holds %q, and the report is %q, with %d applied, after:\n%s", rule, l.file(), l.reported(), l.applied(), strings.Join(l.log, "\n"))
	}
}

func (l *life) checkHold() {
	l.require(!l.held || l.file() == l.heldAs && l.starts == l.heldAt, "a held file is left alone")
}

func isBad(contents string) bool {
	return slices.ContainsFunc([]string{"fails", "hangs", "cuts", "invalid"}, func(word string) bool { return strings.Contains(contents, word) })
}

func (l *life) isLost(v version) bool {
	return !slices.ContainsFunc(l.chain, func(o offer) bool { return o.Head == v.Head })
}

// isRejected goes by the report.
func (l *life) isRejected(v version) bool {
	return slices.ContainsFunc(fleet.ParseReport(l.report, "config"), func(o fleet.Outcome) bool { return o.Hash == v.Hash && o.RolledBack })
}

func (l *life) checkInstall(installed Version) {
	v := installed.version
	l.mu.Lock()
	defer l.mu.Unlock()
	contents := l.contents[v.Hash]
	l.note("the file is given version %d", v.Version)
	l.require(l.file() == contents && !strings.Contains(contents, "invalid"), "only what has passed the check is installed")
	if v.Head != l.last.Head {
		l.require(v.isAfter(l.last) || !isBad(contents) || l.hadLosses, "the agent goes back only to a good version")
		l.require(!l.isRejected(v) || slices.Contains(l.pardoned, v.Hash), "a rejected version is tried again only on request")
		l.require(!l.isLost(v) || l.told < l.epoch, "no version is installed once its loss is known")
	}
	l.last = v
}

// settle ends every fault, and checks where the appliance comes to rest.
func (l *life) settle() {
	if l.checkHold(); l.held {
		l.holdOrRelease()
	}
	l.disk.full = false
	l.run(4 * time.Minute)
	head, file := l.chain[len(l.chain)-1], l.file()
	if l.hadLosses && isBad(l.contents[l.last.Hash]) { // The loss may have left nothing to go back to.
		return
	}
	if !l.hadLosses || file == l.contents[l.last.Hash] {
		l.require(file == l.contents[l.last.Hash] && !isBad(file), "the file ends with a good version")
		l.require(l.hooks[len(l.hooks)-1] == file, "the hook's last run is on the file")
		l.require(l.applied() == int(l.last.Version), "the report gives the file's version")
		l.require(l.last.Head == head.Head || isBad(string(head.contents)) || l.isRejected(head.version) || l.isLost(l.last), "a good head is installed")
	} else {
		l.require(l.applied() == 0, "the report gives no version for a file that holds none")
	}
	l.offer("last")
	l.run(time.Minute)
	l.require(l.file() == "last" && l.reported() == fmt.Sprint(len(l.chain), " applied"), "the next version is applied")
	l.require(l.litter() == "", "only the mirror is left beside the file: "+l.litter())
}
