package fleet

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A comparison reads one window of targets while it passes on the window before. A window holds up to about MaxBytes of contents.

// compared is what an object holds, and what it would get.
type compared struct {
	object        string
	before, after []byte
}

// compareAll passes on, in order, what each target that would change holds, and what it would get.
func (r *run) compareAll(ctx context.Context) (err error) {
	if r.Compare == nil {
		return nil
	}
	var ready []compared
	width := widthFor(2 * proof.MaxContents)
	for _, batch := range batches(r.rest(), batchSize) {
		for len(batch) > 0 {
			var next []compared
			var largest int
			reading := host.NewGroup(r.Runtime)
			reading.Go(func() { next, largest, err = r.readWindow(ctx, batch[:min(width, len(batch))]) })
			r.passOn(ready)
			if reading.Wait(); err != nil {
				return err
			}
			ready, batch, width = next, batch[len(next):], min(2*width, widthFor(largest))
		}
	}
	r.passOn(ready)
	return nil
}

// readWindow returns the first targets' contents, as many as there is room for and at least one's, and the size of the largest pair.
func (r *run) readWindow(ctx context.Context, targets []target) (window []compared, largest int, _ error) {
	window = make([]compared, len(targets))
	sizes := make([]int, len(targets))
	var held atomic.Int64
	err := r.sweep(len(targets), nil).run(ctx, len(targets), func(ctx context.Context, i int) error {
		c, err := r.readPair(ctx, targets[i])
		if sizes[i] = len(c.before) + len(c.after); held.Add(int64(sizes[i])) <= MaxBytes || i == 0 {
			window[i] = c
		}
		return err
	})
	if dropped := slices.IndexFunc(window, func(c compared) bool { return c.object == "" }); dropped >= 0 {
		window = slices.Delete(window, dropped, len(window))
	}
	return window, slices.Max(sizes), err
}

func (r *run) readPair(ctx context.Context, t target) (c compared, err error) {
	if c.object = t.Object; t.Start > 0 {
		if c.before, err = r.Client.Read(ctx, t.Object, t.Start); err != nil && !errors.Is(err, ErrDeleted) {
			return c, &ObjectError{t.Object, err}
		}
	}
	c.after, err = r.plannedContents(t.entry)
	return c, err
}

func (r *run) passOn(window []compared) {
	for _, c := range window {
		r.Compare(c.object, c.before, c.after)
	}
}
