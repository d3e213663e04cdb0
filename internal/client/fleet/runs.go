package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A run may go by other waves than the plan's, and under another name. So before its first commit, it records its terms in a
// hidden object, whose author the cluster attests. Runs of one name on the same terms share a record, so repeats add nothing.

// Terms are what a run goes by. Without Waves, it commits to all of its objects at once.
type Terms struct {
	Waves     []Wave        `json:"waves,omitzero"`
	MaxFailed int           `json:"max_failed,omitzero"`
	MaxSilent *int          `json:"max_silent,omitzero"`
	Watch     time.Duration `json:"watch_ns,omitzero"`
}

func (t Terms) check() error {
	if t.MaxSilent != nil && (*t.MaxSilent < 0 || len(t.Waves) == 0) {
		return errors.New("a limit on silence needs waves, and can't be negative")
	}
	return cmp.Or(checkWaves(t.Waves, t.MaxFailed), checkWatch(t.Waves, t.Watch))
}

// sameLimits reports whether both let as many appliances fail, and stay silent.
func (t Terms) sameLimits(other Terms) bool {
	if t.MaxSilent == nil || other.MaxSilent == nil {
		return t.MaxFailed == other.MaxFailed && t.MaxSilent == other.MaxSilent
	}
	return t.MaxFailed == other.MaxFailed && *t.MaxSilent == *other.MaxSilent
}

// String writes the terms as the flags that give them.
func (t Terms) String() string {
	if len(t.Waves) == 0 {
		return "no waves"
	}
	waves := FormatWaves(t.Waves)
	if strings.Contains(waves, ";") {
		waves = "'" + waves + "'" // No selector has a quote.
	}
	text := fmt.Sprintf("--waves %s --max-failed %d", waves, t.MaxFailed)
	if t.MaxSilent != nil {
		text += fmt.Sprint(" --max-silent ", *t.MaxSilent)
	}
	if t.Watch > 0 {
		text += fmt.Sprint(" --watch ", t.Watch)
	}
	return text
}

// runRecord is the contents of a run's record.
type runRecord struct {
	Terms
	// Objects is how many of the plan's objects the run takes.
	Objects int `json:"objects"`
}

// Run is the runs of a rollout that one name has made on the same terms.
type Run struct {
	Author string
	// Began is when the first of them was recorded, by the cluster's clock.
	Began time.Time
	Terms
	// Objects is how many of the plan's objects it took.
	Objects int
}

// record stores the run's record. It goes without one only where the shard is halted, or has the ID as too old.
func (r *run) record(ctx context.Context) error {
	contents := pack(runRecord{r.terms(), r.counts.Objects})
	key := sha256.Sum256(append(fmt.Appendf(nil, "%q", r.Identity.Name), contents...))
	prefix := r.plan.prefix
	if !r.All {
		prefix = r.widestWritable(r.Objects[0], len(prefix))
	}
	a, err := r.createOnce(ctx, proof.RunRecordName(prefix, r.ID, [8]byte(key[:])), r.ID, contents)
	if fatal(err) != nil {
		return fmt.Errorf("recording the run: %w", err)
	} else if err == nil && a.State != Committed {
		return r.aborts.look(ctx) // The ban of a lost plan closes the ID here too.
	}
	return nil
}

// readRuns returns the runs that some records describe, oldest first. Any writer can make such an object,
// so one counts only if it lies under a prefix of some target.
func (f Fleet) readRuns(ctx context.Context, p *part, records []string) ([]Run, error) {
	records = slices.DeleteFunc(records, p.coversNoTarget(records))
	runs, s := make([]Run, len(records)), f.contentsSweep(nil)
	err := s.run(ctx, len(records), func(ctx context.Context, i int) error {
		stored, err := f.readIfKept(ctx, records[i], 1, s)
		record, unreadable := unpack[runRecord](stored.Contents)
		if err == nil && unreadable == nil && record.check() == nil {
			runs[i] = Run{stored.Author, stored.Time, record.Terms, record.Objects}
		}
		return err
	})
	runs = slices.DeleteFunc(runs, func(r Run) bool { return r.Author == "" })
	slices.SortStableFunc(runs, func(a, b Run) int { return a.Began.Compare(b.Began) })
	return runs, err
}

// coversNoTarget returns a test of the records, which is true of those whose prefix starts the name of none of the part's objects.
func (p *part) coversNoTarget(records []string) func(record string) bool {
	prefixOf := func(record string) string {
		prefix, _, _ := proof.CutRunRecord(record)
		return prefix
	}
	var unseen []string
	for _, record := range records {
		unseen = append(unseen, prefixOf(record))
	}
	slices.Sort(unseen)
	covering := map[string]bool{}
	for e := range p.entries { // The first name that is not below a prefix has it, if any has.
		for ; len(unseen) > 0 && unseen[0] <= e.Object; unseen = unseen[1:] {
			covering[unseen[0]] = strings.HasPrefix(e.Object, unseen[0])
		}
		if len(unseen) == 0 {
			break
		}
	}
	return func(record string) bool { return !covering[prefixOf(record)] }
}
