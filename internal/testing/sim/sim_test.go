package sim

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/spread"
)

var (
	seeds  = flag.Uint64("seeds", 0, "how many seeds TestSeeds runs (default: about a minute's worth)")
	first  = flag.Uint64("first", 1, "the first seed of TestSeeds")
	replay = flag.Uint64("seed", 0, "the seed that TestReplay runs, with logs")
	worker = flag.Bool("worker", false, "run the seeds in this process; TestSeeds sets it")
)

func run(t *testing.T, seed uint64) (result Result) {
	t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) { result = Run(t, seed, nil) })
	return result
}

func add(total, counts map[string]int) {
	for name, n := range counts {
		total[name] += n
	}
}

// rareEvents must all stay within the reach of random seeds, or a fault or a watcher has stopped doing its work.
var rareEvents = []string{
	"good disks returned", "exit: superseded", "exit: failed write", "followers told that they are behind the log",
	"aimed at: rows sent", "stated: key_retired", "calls: reused", "stores compared", "fault: restore of every node and anchor",
	"segments damaged", "disks of replaced anchors struck", "reshape: anchor set added", "reshape: a node stays down",
	"invitations to move", "provisional requests overtaken", "writes that an Open has overtaken", "reads that wrote nothing", "broken links named",
	"contents read compressed", "compressed contents read plain", "contents read as differences",
	"anchors that filled themselves", "words given", "anchors' newest disks returned", "fault: anchor twin",
	"acknowledgements relayed", "reads relayed", "fault: node site lost",
	"proofs sent by datagram", "datagrams that came again after their answer", "datagrams of revoked clients", "datagrams that were not authentic", "tickets refused",
	"datagrams answered: needs more padding", "datagrams answered: wrong date", "datagrams answered: a credit", "old requests sent with a new ticket",
	"handovers by leaders that were slow", "handovers by leaders that were busy",
	"clients told to wait for a credit", "credits sent by themselves", "calls that ended without a credit",
	"tables of heads damaged", "tables of records damaged", "tables of values damaged", "heads compared with records", "records read", "gaps in the records: dropped",
	"archived shards compared", "changes judged by a site's loss", "evidence judged", "omissions from listings checked", "calls of revoked clients",
	"versions applied", "versions followed", "versions watched", "commits over a quota", "root keys given up", "replicas deleted", "joins", "renewals",
}

// Each change of the code gives every seed another run, so the usual seeds may miss a rare event by chance. A run of at least
// leastForRare seeds therefore goes on, in rounds, until it has reached them all. It fails only if mostForRare more do not.
const leastForRare, roundForRare, mostForRare = 250, 200, 4000

// reached starts the name of a count of the seeds that have reached a rare event.
const reached = "seeds that reached: "

// TestSeeds shares the seeds among processes, since crypto/rand can follow only one seed in each.
func TestSeeds(t *testing.T) {
	total := map[string]int{}
	if *worker {
		for seed := *first; seed < *first+*seeds; seed++ {
			fmt.Println(startMark, seed)
			counts := run(t, seed).Counts
			add(total, counts)
			for _, rare := range rareEvents {
				total[reached+rare] += min(counts[rare], 1)
			}
		}
		counts, _ := json.Marshal(total)
		fmt.Println(countsMark, string(counts))
		return
	}
	asked := cmp.Or(*seeds, uint64(min(spread.Width(), 8))*seedsPerProcessor)
	missed := func() []string {
		return slices.DeleteFunc(slices.Clone(rareEvents), func(rare string) bool { return asked < leastForRare || total[rare] > 0 })
	}
	count := asked
	runSeeds(t, total, *first, count)
	for ; len(missed()) > 0 && count < asked+mostForRare && !t.Failed(); count += roundForRare {
		t.Logf("%d seeds have not reached %q", count, missed())
		runSeeds(t, total, *first+count, roundForRare)
	}
	for _, name := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%12d  %s", total[name], name)
	}
	if t.Failed() {
		return
	}
	if total["runs"] != int(count) || total["versions"] == 0 {
		t.Errorf("%d of %d seeds ran, and committed %d versions", total["runs"], count, total["versions"])
	}
	if len(missed()) > 0 {
		t.Errorf("%d seeds never reached %q", count, missed())
	}
}

// runSeeds adds the counts of some consecutive seeds to a total.
func runSeeds(t *testing.T, total map[string]int, start, count uint64) {
	processes := spread.Width()
	batch, end := min(20, count/uint64(4*processes)+1), start+count
	var next atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	next.Store(start)
	for range processes {
		workers.Go(func() {
			for from := next.Add(batch) - batch; from < end && !stopsEarly(t); from = next.Add(batch) - batch {
				counts := runWorker(t, from, min(batch, end-from))
				mu.Lock()
				add(total, counts)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
}

// stopsEarly lets -failfast end a run of seeds.
func stopsEarly(t *testing.T) bool {
	return t.Failed() && flag.Lookup("test.failfast").Value.String() == "true"
}

const startMark, countsMark = "#seed", "#counts"

func runWorker(t *testing.T, from, n uint64) (counts map[string]int) {
	cmd := spread.Command(t.Context(), "-test.run=^TestSeeds$", "-test.timeout=1h", "-worker", fmt.Sprint("-first=", from), fmt.Sprint("-seeds=", n))
	if dir := flag.Lookup("test.gocoverdir").Value.String(); dir != "" {
		cmd.Args = append(cmd.Args, "-test.gocoverdir="+dir)
	}
	out, err := cmd.CombinedOutput()
	var last string
	var rest bytes.Buffer
	for line := range strings.Lines(string(out)) {
		if seed, ok := strings.CutPrefix(line, startMark); ok {
			last = strings.TrimSpace(seed)
		} else if encoded, ok := strings.CutPrefix(line, countsMark); !ok || json.Unmarshal([]byte(encoded), &counts) != nil {
			rest.WriteString(line)
		}
	}
	if counts == nil {
		t.Errorf("the process died in seed %s: %v\n%s", last, err, &rest)
	} else if err != nil {
		t.Errorf("%s\nreplay a seed with: go test ./internal/testing/sim -run Replay -seed N", &rest)
	}
	return counts
}

func TestReplay(t *testing.T) {
	if *replay == 0 {
		t.Skip("name a seed with -seed")
	}
	t.Logf("trace %016x", Run(t, *replay, os.Stdout).Trace)
}

func TestASeedGivesTheSameRunTwice(t *testing.T) {
	traces := map[uint64]bool{}
	count := max(*seeds, seedsPerProcessor/10, 1)
	for seed := *first; seed < *first+count; seed++ {
		a, b := run(t, seed), run(t, seed)
		if a.Trace != b.Trace || !maps.Equal(a.Counts, b.Counts) {
			t.Errorf("seed %d gave trace %016x, and then %016x", seed, a.Trace, b.Trace)
		}
		traces[a.Trace] = true
	}
	if len(traces) != int(count) {
		t.Errorf("%d seeds gave only %d traces", count, len(traces))
	}
}
