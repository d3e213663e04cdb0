package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// An agent of release 0.5 writes an envelope over its file as it is, and says Applied while its trial goes on. So an agent
// counts as old unless it has stated its level, or has shown that it is newer, or an admin has vouched for it with a label.

const (
	// envelopeLevel is that of the first agents that open envelopes, and say Applied only after a trial.
	envelopeLevel = pb.Level4
	// VouchKey and VouchValue are the label by which an admin vouches that a name's agents have that level.
	VouchKey, VouchValue = "agent-release", "0.6"
)

// ErrOldAgent means that a bundle or an approved change was not sent, since an agent may not understand it.
var ErrOldAgent = errors.New("an agent older than release 0.6 would write a bundle or an approved change over its file as it is")

// isNew reports whether a report states the level, or has something that only such an agent writes.
func (r AgentReport) isNew() bool {
	return r.Level >= envelopeLevel || slices.ContainsFunc(r.outcomes(), func(o Outcome) bool {
		return o.ConfirmWithin > 0 || o.Status == Scheduled || o.Repaired != "" || o.KeepsLost || slices.Contains([]string{"unpack", "approval", "when"}, o.Step)
	})
}

// isOld judges an agent by the level of its connection, if the nodes know that, and otherwise by its report.
func (c Contact) isOld(reportIsNew bool) bool {
	if c.level > 0 {
		return c.level < envelopeLevel
	}
	return !reportIsNew
}

// vouchers has the labels, as far as they say for whom an admin has vouched. The zero value covers nobody.
type vouchers struct{ labels *label.Directory }

// readVouchers finds none if the profile may not read the labels.
func readVouchers(ctx context.Context, read func(context.Context) (*label.Directory, error)) (vouchers, error) {
	labels, err := read(ctx)
	if errors.Is(err, link.ErrDenied) {
		return vouchers{new(label.Directory)}, nil
	} else if err != nil {
		return vouchers{}, fmt.Errorf("reading the labels: %w", err)
	}
	return vouchers{labels}, nil
}

func (v vouchers) cover(name string) bool {
	if v.labels == nil {
		return false
	}
	set, _ := v.labels.Of(name)
	return set.Get(VouchKey) == VouchValue
}

// refusedOf returns those of some appliances with OldAgent that are to get no envelope. An admin may have vouched for one. And one of
// an unknown level that runs an envelope already has either opened that, or has no file left to lose.
func (f Fleet) refusedOf(ctx context.Context, old []Appliance) ([]Appliance, error) {
	if len(old) == 0 {
		return nil, nil
	}
	vouched, err := readVouchers(ctx, f.allLabels)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(old, func(a Appliance) bool { return vouched.cover(a.Agent) || f.runsEnvelope(ctx, a) }), nil
}

// runsEnvelope reports false if it can't tell.
func (f Fleet) runsEnvelope(ctx context.Context, a Appliance) bool {
	if a.level > 0 || a.Applied == 0 {
		return false
	}
	contents, err := call(ctx, f, func(ctx context.Context) ([]byte, error) { return f.Client.Read(ctx, a.Object, a.Applied) })
	return err == nil && envelope.Is(contents)
}

// collectOld returns a survey's Each.
func collectOld(old *[]Appliance) func(Appliance) {
	return func(a Appliance) {
		if a.OldAgent {
			*old = append(*old, a)
		}
	}
}

func refusalOf(old []Appliance) error {
	return fmt.Errorf("%w, and %d may be that old, such as %q on %q. fleet status marks them all. Upgrade them, or have an admin vouch for each that is new enough, "+
		"which only an admin's profile or one with --rollouts can see: ledgerlock label NAME %s=%s", ErrOldAgent, len(old), old[0].Agent, old[0].Object, VouchKey, VouchValue)
}

// findRefused returns the refused appliances of some objects under a prefix.
func (f Fleet) findRefused(ctx context.Context, prefix string, only func(object string) bool) ([]Appliance, error) {
	var old []Appliance
	err := f.Survey(ctx, Survey{Prefix: prefix, only: only, Progress: func(string, int, int) {}, Each: collectOld(&old)})
	if err != nil {
		return nil, fmt.Errorf("asking what the agents understand: %w", err)
	}
	return f.refusedOf(ctx, old)
}

// oldAgents is a revert's one survey of them. The job that sets begun makes it, and owns the results until it sets ended.
type oldAgents struct {
	begun, ended atomic.Bool
	refused      []Appliance // These are in the order of their objects.
	err          error
}

// checkEnvelope refuses to put an envelope back in the place of a plain file that an old agent follows.
// If the change was an envelope too, its rollout has made that check.
func (r *revert) checkEnvelope(ctx context.Context, object string, at step, earlier []byte, s *sweep) error {
	if !envelope.Is(earlier) || at.enveloped || at.head > at.version {
		return nil
	}
	change, err := r.readIfKept(ctx, object, at.version, s)
	if envelope.Is(change.Contents) || fatal(err) != nil {
		return fatal(err)
	}
	if old := &r.old; !old.begun.Swap(true) {
		r.Runtime.Go(func() {
			old.refused, old.err = r.findRefused(ctx, r.undone.under, nil)
			old.ended.Store(true)
		})
	}
	for ; !r.old.ended.Load(); s.answered() { // The survey has a time-out of its own.
		if !host.Sleep(ctx, r.Runtime, minPoll) {
			return context.Cause(ctx)
		}
	}
	i, found := slices.BinarySearchFunc(r.old.refused, object, func(a Appliance, name string) int { return strings.Compare(a.Object, name) })
	if found {
		return refusalOf(r.old.refused[i : i+1])
	}
	return r.old.err
}

func (f Fleet) allLabels(ctx context.Context) (labels *label.Directory, err error) {
	err = f.withIdleTimeout(ctx, func(ctx context.Context, answered func()) (err error) {
		labels, err = f.Labels(ctx, "", answered)
		return err
	})
	return labels, err
}

// noteEnvelopes has the run find out which objects get an envelope. It reads all their contents anyway, before its first commit.
func (r *run) noteEnvelopes() {
	contentsOf := r.ContentsOf
	if contentsOf == nil {
		return
	}
	r.enveloped = map[nameKey]bool{}
	r.ContentsOf = func(object string) ([]byte, error) {
		contents, err := contentsOf(object)
		if envelope.Is(contents) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.enveloped[keyOfName(object)] = true
		}
		return contents, err
	}
}

// checkEnvelopes refuses a run that would send an envelope to an old agent.
func (r *run) checkEnvelopes(ctx context.Context) error {
	all := envelope.Is(r.Contents)
	if r.left == 0 || r.PlanOnly || !all && len(r.enveloped) == 0 {
		return nil
	}
	receivers := map[nameKey]bool{}
	for t := range r.rest() {
		if key := keyOfName(t.Object); all || r.enveloped[key] {
			receivers[key] = true
		}
	}
	refused, err := r.findRefused(ctx, r.Prefix, func(object string) bool { return receivers[keyOfName(object)] })
	if len(refused) > 0 {
		return refusalOf(refused)
	}
	return err
}

// mayBeOnTrial reports whether an agent whose report is not new may still go back from the version that it says it has applied.
// It has no trial unless it said Confirming first, and a newer agent then gave the trial's length.
func (t *tally) mayBeOnTrial(ctx context.Context, s source, sweep *sweep) (bool, error) {
	before := Outcome{Status: Applied}
	for version := s.version - 1; before.Status == Applied; version-- {
		if version == 0 {
			return false, nil
		}
		earlier, err := t.Client.ReadAuthored(ctx, s.report, version)
		sweep.holds(earlier.Contents)
		if isGone(err) || s.version-version > proof.Version(maxOutcomes) {
			return true, nil
		} else if err != nil && !errors.Is(err, ErrDeleted) {
			return false, err
		}
		before = s.about.outcomeIn(ParseReport(earlier.Contents, s.object))
	}
	return before.Status == Confirming && before.ConfirmWithin == 0, nil
}
