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
	// Timeout is how long a wave waits for the silent. It is 0 if that has no end, and in the records of release 0.6.
	Timeout time.Duration `json:"timeout_ns,omitzero"`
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
	if t.Timeout > 0 {
		text += fmt.Sprint(" --timeout ", t.Timeout)
	}
	return text
}

var errNeedsWaves = errors.New("an earlier run of this rollout went in waves, so this one must too, or it could pass appliances that have failed: " +
	"a single wave of 100% takes all the rest, within the limit on failures")

var errMayNeedWaves = errors.New("a shard is halted or has had a loss, so it is not known whether an earlier run of this rollout went in waves, and stopped: " +
	"a single wave of 100% takes all the rest, within the limit on failures")

// adoptTerms gives a run the recorded terms, wherever it has none of its own. It waits at least as long for the silent as those say.
// They are the plan's, or else those of the first run that gave any.
func (r *run) adoptTerms(ctx context.Context) error {
	r.log = r.newWaveLog(r.plan)
	recorded := r.plan.Terms
	if len(recorded.Waves) == 0 && !r.plan.isNew && !r.plan.aborted {
		if err := r.log.readOn(ctx); err != nil {
			return err
		}
		recorded = r.log.terms
	}
	if len(r.Waves) == 0 {
		r.Waves, r.MaxFailed, r.MaxSilent = recorded.Waves, recorded.MaxFailed, recorded.MaxSilent
	}
	r.Watch = cmp.Or(r.Watch, recorded.Watch)
	if r.Timeout > 0 {
		r.Timeout = max(r.Timeout, recorded.Timeout)
	}
	return nil
}

// markWaves tells later runs that they need waves. Any profile that may run a part of the plan can set the mark.
func (r *run) markWaves(ctx context.Context) error {
	if len(r.plan.Waves) > 0 {
		return nil
	}
	return r.setMark(ctx, r.plan.name+proof.WavesMark, r.ID)
}

// recordTerms stores what the plan and the earlier runs have left open. The waves of a run of some objects are measured by those,
// and say nothing of the rest, so such a run stores only its time-out.
func (r *run) recordTerms(ctx context.Context) error {
	if len(r.plan.Waves) > 0 {
		return nil
	}
	terms := Terms{Timeout: r.Timeout}
	if r.All {
		terms = r.terms()
	}
	return r.log.add(ctx, func() (waveRecord, error) {
		if known := r.log.terms; len(known.Waves) > 0 || !r.All && (known.Timeout > 0 || terms.Timeout == 0) {
			return waveRecord{}, nil
		}
		return waveRecord{Terms: &terms}, nil
	})
}

// checkWavesKept refuses a run without waves after one whose waves are not recorded. Such a run would pass the gate by,
// or call a stopped rollout finished.
func (r *run) checkWavesKept(ctx context.Context) error {
	if len(r.Waves) > 0 || r.plan.name == "" || r.plan.isNew || r.plan.aborted {
		return nil
	}
	a, err := r.ask(ctx, r.Client.Lookup, r.plan.name+proof.WavesMark, r.ID)
	switch {
	case a.State == Closed:
		return errNeedsWaves
	case fatal(err) != nil:
		return err
	case err != nil && (r.left > 0 || r.counts.Unknown == 0): // Any other run neither commits nor succeeds.
		return errMayNeedWaves
	}
	return nil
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
