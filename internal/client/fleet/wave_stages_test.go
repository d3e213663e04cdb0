package fleet

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// largeFleet is a cluster in memory, with enough objects for three stages. Each has an agent that is online, and applies a commit at once.
type largeFleet struct {
	Client
	mu       sync.Mutex
	versions map[string][][]byte
	entered  map[nameKey]bool
	reads    map[string]int // This counts the reads of each report by a count.
	receipts map[string]Answer
	// These are called without the lock.
	beforeCommit func(object string)
	onReadHead   func(report string)
	onContacts   func(markers []string) error
}

const largeFleetSize = 2*stageSize + 1

var largeFleetID = proof.ID{0: 1, 6: 0x70, 8: 0x80}

func siteName(i int) string { return fmt.Sprintf("site/%06d", i) }

func newLargeFleet() *largeFleet {
	f := &largeFleet{
		versions: map[string][][]byte{}, entered: map[nameKey]bool{}, reads: map[string]int{}, receipts: map[string]Answer{},
		beforeCommit: func(string) {}, onReadHead: func(string) {}, onContacts: func([]string) error { return nil },
	}
	for i := range largeFleetSize {
		name := siteName(i)
		f.versions[name], f.versions[ReportMarker(name+".status", name)] = [][]byte{nil}, [][]byte{nil}
	}
	return f
}

func (f *largeFleet) report(object string, status State) {
	contents := AddToReport(nil, object, Outcome{Status: status, Version: 2, ID: largeFleetID, Hash: sha256.Sum256([]byte(object))})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.versions[object+".status"] = append(f.versions[object+".status"], contents)
}

func headOf(versions [][]byte) proof.Head {
	return proof.Head{Version: proof.Version(len(versions)), Hash: sha256.Sum256(versions[len(versions)-1])}
}

func (f *largeFleet) List(context.Context, string) iter.Seq2[Head, error] {
	return func(yield func(Head, error) bool) {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, name := range slices.Sorted(maps.Keys(f.versions)) {
			if head := headOf(f.versions[name]); !yield(Head{Object: name, Version: head.Version, Hash: head.Hash}, nil) {
				return
			}
		}
	}
}

func (f *largeFleet) Read(_ context.Context, object string, version proof.Version) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.reads[object]++; int(version) > len(f.versions[object]) {
		return nil, ErrNotFound
	}
	return f.versions[object][version-1], nil
}

func (f *largeFleet) ReadAuthored(ctx context.Context, object string, version proof.Version) (Authored, error) {
	if version > 0 {
		contents, err := f.Read(ctx, object, version)
		return Authored{Contents: contents}, err
	}
	defer f.onReadHead(object)
	f.mu.Lock()
	defer f.mu.Unlock()
	if all := f.versions[object]; len(all) > 0 {
		return Authored{Contents: all[len(all)-1], Head: headOf(all)}, nil
	}
	return Authored{}, ErrNotFound
}

func (f *largeFleet) Lookup(_ context.Context, object string, _ proof.ID) (Answer, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if receipt, committed := f.receipts[object]; committed {
		return receipt, nil
	} else if all := f.versions[object]; len(all) > 0 && proof.IsRolloutRecord(object) {
		return Answer{State: Committed, Head: 1, Verdict: storedRecord(all[0])}, nil
	}
	return Answer{State: Unknown}, nil
}

func (f *largeFleet) CreateOnce(ctx context.Context, object string, id proof.ID, contents []byte) (Answer, error) {
	record, _ := unpack[waveRecord](contents) // The plan's root is none.
	f.mu.Lock()
	f.versions[object] = [][]byte{contents}
	for _, key := range record.Objects {
		f.entered[key] = true
	}
	f.mu.Unlock()
	return f.Lookup(ctx, object, id)
}

func (f *largeFleet) PutAt(_ context.Context, object string, _ proof.ID, expected proof.Version, contents []byte, done func(Answer, error)) {
	receipt := Answer{State: Committed, Version: expected + 1, Hash: sha256.Sum256([]byte(object))}
	if !proof.IsRolloutRecord(object) {
		f.beforeCommit(object)
		f.mu.Lock()
		entered := f.entered[keyOfName(object)]
		f.receipts[object] = receipt
		f.mu.Unlock()
		if !entered {
			done(Answer{}, errors.New("it was committed to before its record was stored"))
			return
		}
		f.report(object, Applied)
	} else {
		f.mu.Lock()
		f.versions[object] = [][]byte{contents}
		f.mu.Unlock()
	}
	done(receipt, nil)
}

func (f *largeFleet) Contacts(_ context.Context, call *pb.ContactsCall) (*pb.Contacts, error) {
	markers := must.Get(call.Names())
	return &pb.Contacts{Agents: slices.Repeat([]*pb.Contact{{Presence: pb.Contact_ONLINE}}, len(markers))}, f.onContacts(markers)
}

func (*largeFleet) MarkerContents(context.Context, string, string) ([]byte, error) { return nil, nil }

func (*largeFleet) MayHaveLost() bool       { return false }
func (*largeFleet) Settle(string, proof.ID) {}

func (f *largeFleet) rollOut(t *testing.T) string {
	n := must.Get(Fleet{Client: f, Runtime: host.Real, Identity: pki.Identity{Role: pki.Admin}}.Run(t.Context(), Rollout{
		ID: largeFleetID, Prefix: "site/", All: true, Contents: []byte("new"), Waves: []Wave{{Percent: 100}},
		Reported: func(Status) {}, Progress: func(Counts) {}, Each: func(string, Answer, bool) {},
	}))
	must.Equal(t, len(f.receipts), n.Committed)
	return fmt.Sprint(n.Committed, n.Applied, n.Failed, " ", n.Stopped)
}

func TestAReportThatWasReadAheadIsReadAgainOnlyIfItHasChanged(t *testing.T) {
	t.Parallel()
	f, steady, fickle := newLargeFleet(), siteName(1000), siteName(2000)
	var unread sync.WaitGroup
	var read sync.Map
	unread.Add(stageSize)
	f.onReadHead = func(report string) {
		if _, again := read.LoadOrStore(report, true); !again && report < siteName(stageSize) {
			unread.Done()
		}
	}
	f.beforeCommit = func(object string) {
		if object == siteName(largeFleetSize-1) {
			unread.Wait()
			f.report(fickle, Failed)
		}
	}
	must.Equal(t, f.rollOut(t), fmt.Sprint(largeFleetSize, largeFleetSize-1, 1, " failed"))
	must.Equal(t, fmt.Sprint(f.reads[steady+".status"], f.reads[fickle+".status"]), "0 1")
}

func TestAStageThatCannotEnterItsWaveIsNotCommittedTo(t *testing.T) {
	t.Parallel()
	f := newLargeFleet()
	f.onContacts = func(markers []string) error {
		if strings.HasPrefix(markers[0], siteName(stageSize)) {
			return errors.New("no answer")
		}
		return nil
	}
	must.Equal(t, f.rollOut(t), fmt.Sprint(stageSize, 0, 0, " unfinished"))
}

func TestALongPauseEndsOnceTheLastAgentsHaveReported(t *testing.T) {
	t.Parallel()
	f, late := newLargeFleet(), siteName(1)
	r := &run{Fleet: Fleet{Client: f, Runtime: host.Real}, committed: []commit{{object: siteName(0)}, {object: late}}}
	w := &waves{run: r, tally: r.newTally(r.newWaveLog(new(plan))), pollTook: 24 * time.Hour}
	w.listed = must.Get(r.listReports(t.Context(), reportIndex{}, func(Head) {}, nil))
	f.report(siteName(0), Applied)
	polls := 0
	f.onReadHead = func(report string) {
		if report == late+".status" {
			if polls++; polls == 2 {
				f.report(late, Applied)
			}
		}
	}
	must.Do(w.pauseForReports(t.Context(), true))
	must.Equal(t, polls, 3)
}
