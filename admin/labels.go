package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// LabelChange sets some of a name's labels, such as site=ber, and removes others by their keys. The rest stay.
type LabelChange struct {
	Name   string
	Set    map[string]string
	Remove []string
}

// LabelOptions are those of [Client.Label].
type LabelOptions struct {
	// New allows names that the register lacks, which then have their labels when they join or are enrolled.
	New bool
	// Progress, if set, is called before the first call to the cluster, and after each few thousand names have been checked or labelled.
	Progress func(labelled int)
}

// ErrUnknownName means that the register lacks a name, which may be misspelt.
var ErrUnknownName = errors.New("the register lacks the name")

// LabelError says which change has been refused. Nothing has changed then.
type LabelError struct {
	Index int // Index is the change's place in the call.
	Name  string
	Err   error
}

func (e *LabelError) Error() string { return fmt.Sprintf("%.100q: %v", e.Name, e.Err) }
func (e *LabelError) Unwrap() error { return e.Err }

// Labels returns the names that start with a prefix, with their labels.
// It calls progress, unless that is nil, after each page.
func (c *Client) Labels(ctx context.Context, prefix string, progress func()) (*label.Directory, error) {
	return manage.Labels(ctx, c.pool, prefix, progress)
}

// labelling is a LabelChange that has been checked.
type labelling struct {
	name   string
	set    label.Set
	remove []string
}

// labelsAtOnce is how many names are looked up in one step.
const labelsAtOnce = 4096

// Label changes labels, and returns how many names had other labels before. It checks all changes before it makes any, and refuses
// a bad one with a [LabelError]. After any other error it may have made some, and can be repeated. See also [ErrNotRecorded].
func (c *Client) Label(ctx context.Context, changes []LabelChange, options LabelOptions) (changed int, _ error) {
	if options.Progress == nil {
		options.Progress = func(int) {}
	}
	all, seen := make([]labelling, len(changes)), make(map[string]bool, len(changes))
	for i, change := range changes {
		var err error
		if all[i], err = checkLabelChange(change); err == nil && seen[change.Name] {
			err = errors.New("the name has two changes")
		}
		if err != nil {
			return 0, &LabelError{i, change.Name, fmt.Errorf("%w: %w", link.ErrInvalid, err)}
		}
		seen[change.Name] = true
	}
	options.Progress(0)
	for first := 0; first < len(all); first += labelsAtOnce {
		if err := c.checkLabelled(ctx, all[first:min(first+labelsAtOnce, len(all))], first, options.New); err != nil {
			return 0, err
		}
		options.Progress(0)
	}
	done := 0
	for some := range slices.Chunk(all, labelsAtOnce) {
		count, err := c.relabel(ctx, some)
		changed += count
		if err != nil && changed > 0 && !errors.Is(err, ErrMayBeChanged) {
			err = fmt.Errorf("%w: %w", ErrMayBeChanged, err)
		}
		if err != nil {
			return changed, err
		}
		done += len(some)
		options.Progress(done)
	}
	return changed, c.recorded(ctx, nil)
}

func checkLabelChange(change LabelChange) (labelling, error) {
	set, err := label.SetOf(change.Set)
	if err != nil {
		return labelling{}, err
	}
	if i := slices.IndexFunc(change.Remove, set.Has); i >= 0 {
		return labelling{}, fmt.Errorf("the label %s is both set and removed", change.Remove[i])
	}
	return labelling{change.Name, set, change.Remove}, register.CheckLabelling(&pb.Labelling{Names: []string{change.Name}, Remove: change.Remove})
}

// checkLabelled compares some changes, of which the first has an index, with what their names have.
func (c *Client) checkLabelled(ctx context.Context, some []labelling, first int, allowNew bool) error {
	before, _, err := c.labelsOf(ctx, some)
	if err != nil {
		return err
	}
	for i, l := range some {
		switch own, known := before.Of(l.name); {
		case !known && !allowNew:
			return &LabelError{first + i, l.name, ErrUnknownName}
		case own.Len()+l.set.Len() > label.MaxLabels && own.With(l.set, l.remove...).Len() > max(own.Len(), label.MaxLabels):
			return &LabelError{first + i, l.name, fmt.Errorf("%w: it would have more than %d labels", link.ErrInvalid, label.MaxLabels)}
		}
	}
	return nil
}

func (c *Client) labelsOf(ctx context.Context, some []labelling) (_ *label.Directory, seen uint64, _ error) {
	names := make([]string, len(some))
	for i, l := range some {
		names[i] = l.name
	}
	return manage.LabelsOf(ctx, c.pool, names)
}

// relabel makes the changes that would have an effect. It looks at the labels again whenever another change has come between.
func (c *Client) relabel(ctx context.Context, some []labelling) (changed int, _ error) {
	for first := true; len(some) > 0; first = false {
		before, seen, err := c.labelsOf(ctx, some)
		if err != nil {
			return changed, err
		}
		some = slices.DeleteFunc(some, func(l labelling) bool {
			own, _ := before.Of(l.name)
			return own.With(l.set, l.remove...) == own
		})
		if first {
			changed = len(some)
		}
		for len(some) > 0 {
			call, count := relabelCall(some, seen)
			reply, err := manage.ChangeAccess(ctx, c.pool, &pb.AccessCall{Call: &pb.AccessCall_Relabel{Relabel: call}})
			if err != nil {
				return changed, err
			} else if reply.Overtaken {
				break
			}
			some = some[count:]
		}
	}
	return changed, nil
}

// relabelCall takes as many of the first changes as fit. It lists each once, with the names that get it.
func relabelCall(some []labelling, seen uint64) (call *pb.Relabel, count int) {
	const perField = 4
	call = &pb.Relabel{Seen: seen}
	alike := map[string]*pb.Labelling{}
	for size := 0; count < len(some) && size < register.MaxChange; count++ {
		l := some[count]
		key := string(l.set) + " " + strings.Join(l.remove, " ")
		if alike[key] == nil {
			alike[key] = &pb.Labelling{Set: string(l.set), Remove: l.remove}
			call.Labels, size = append(call.Labels, alike[key]), size+alike[key].SizeVT()+perField
		}
		alike[key].Names, size = append(alike[key].Names, l.name), size+len(l.name)+perField
	}
	return call, count
}
