package fleet

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A count of a large fleet takes seconds: it lists everything, and reads each report that has changed. This file reads
// reports before a count, so that it comes at the right time and has less to do. Nothing here decides anything, so errors
// are dropped. A count still lists everything, and uses an early reading only if that is of the very version that it lists.

// sampleSize is how many reports are polled to tell whether many agents have reported.
const sampleSize = 64

// readAhead reads the reports on a wave's commits while later ones are made.
type readAhead struct {
	*waves
	ctx    context.Context
	cancel context.CancelFunc
	taken  int // This counts the run's commits whose reports are not to be read again.

	// The reader's goroutine owns sources and readings while busy is set.
	reader   *host.Group
	busy     atomic.Bool
	sources  []source
	readings []interpretation // One is zero unless its source has been read.
}

func (w *waves) newReadAhead(ctx context.Context) *readAhead {
	ctx, cancel := context.WithCancel(ctx)
	return &readAhead{waves: w, ctx: ctx, cancel: cancel, taken: len(w.committed), reader: host.NewGroup(w.Runtime)}
}

// advance starts on the next commits, unless the last are still being read. Nothing else of the run may be under way.
func (a *readAhead) advance() {
	if a.busy.Load() || a.taken == len(a.committed) {
		return
	}
	a.keep()
	commits := a.committed[a.taken:min(a.taken+batchSize, len(a.committed))]
	a.taken += len(commits)
	a.sources = slices.AppendSeq(a.sources[:0], a.tally.sourcesOf(a.listed, commits))
	a.readings = make([]interpretation, len(a.sources))
	a.busy.Store(true)
	a.reader.Go(func() {
		defer a.busy.Store(false)
		a.readOnceReported()
	})
}

// stop ends the reading, and keeps what has been read.
func (a *readAhead) stop() {
	a.cancel()
	a.reader.Wait()
	a.keep()
}

func (a *readAhead) keep() {
	for i, read := range a.readings {
		if read != (interpretation{}) {
			a.sources[i].note(read)
		}
	}
}

// readOnceReported waits until nearly all of a sample have reported, so that few reports have to be read twice.
func (a *readAhead) readOnceReported() {
	var sample []source
	for i := 0; i < len(a.sources); i += len(a.sources)/sampleSize + 1 {
		if a.sources[i].absence == inTouch {
			sample = append(sample, a.sources[i])
		}
	}
	for few := len(sample) / 8; ; {
		if sample = a.unreported(a.ctx, sample, 0); len(sample) <= few {
			break
		} else if a.pause(a.ctx, minPoll) != nil {
			return
		}
	}
	sweep := a.contentsSweep(nil)
	sweep.width = maxCalls / 2
	_ = sweep.run(a.ctx, len(a.sources), func(ctx context.Context, i int) error {
		if read, err := a.tally.readHead(ctx, &a.sources[i], sweep); err == nil {
			a.readings[i] = read
		}
		return nil
	})
}

// readHead is read for the report's newest version, which may be later than the listed one. It sets the source's heads to that.
func (t *tally) readHead(ctx context.Context, s *source, sweep *sweep) (interpretation, error) {
	report, err := t.Client.ReadAuthored(ctx, s.report, 0)
	if sweep.holds(report.Contents); err != nil {
		return interpretation{}, err
	}
	s.version, s.hash = report.Head.Version, shortHash(report.Head.Hash[:])
	return t.interpret(ctx, *s, report, sweep)
}

// unreported returns those of the reports that are not found to have a later version than the listed one. A patience of 0 has no limit.
func (f Fleet) unreported(ctx context.Context, reports []source, patience time.Duration) (same []source) {
	changed, sweep := make([]bool, len(reports)), f.contentsSweep(nil)
	sweep.idleTimeout = patience
	_ = sweep.run(ctx, len(reports), func(ctx context.Context, i int) error {
		report, err := f.Client.ReadAuthored(ctx, reports[i].report, 0)
		sweep.holds(report.Contents)
		changed[i] = err == nil && report.Head.Version > reports[i].version
		return nil
	})
	for i, s := range reports {
		if !changed[i] {
			same = append(same, s)
		}
	}
	return same
}

// pauseForReports comes before each count of a wave. Counted means that one has found reports still to come.
// Where a listing takes longer than minPoll, the pause is as long as that, unless the last agents that owe a report make it sooner.
func (w *waves) pauseForReports(ctx context.Context, counted bool) error {
	end := w.Runtime.Elapsed() + max(minPoll, w.pollTook)
	var owing []source
	if w.pollTook > minPoll {
		owing = w.lastOwing()
	}
	if len(owing) == 0 && counted {
		return w.pause(ctx, end-w.Runtime.Elapsed())
	}
	for len(owing) > 0 && w.Runtime.Elapsed() < end {
		if err := w.pause(ctx, minPoll); err != nil {
			return err
		}
		owing = w.unreported(ctx, owing, max(minPoll, end-w.Runtime.Elapsed()))
	}
	return nil
}

// lastOwing returns a sample of the agents that are in touch and have yet to report. They are those of the last commits.
func (w *waves) lastOwing() (owing []source) {
	for i := len(w.committed); i > 0 && len(owing) < sampleSize; i-- {
		for s := range w.tally.sourcesOf(w.listed, w.committed[i-1:i]) {
			if weight, _, _ := s.weigh(); s.absence == inTouch && (weight == noAgent || weight == agentAwaited) {
				owing = append(owing, s)
			}
		}
	}
	return owing[:min(len(owing), sampleSize)]
}
