package intent

import (
	"bytes"
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// UseForCommand makes this process move the command's cursors, and leave a program's alone. It comes before any other use.
func (d *Directory) UseForCommand() { d.command = true }

// Hold makes Settle keep each intent until Release. If the process ends before that, the next one finds them unsettled.
func (d *Directory) Hold() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.holding = true
}

// Release drops the intents that have been settled since Hold. One that stayed would make a later commit of the
// same contents look like a repeat, so Close waits longer for the lock than it does for a hint, and says if that fails.
func (d *Directory) Release() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.released = d.released || len(d.held) > 0
	for _, k := range d.held {
		d.settle(k)
	}
	d.holding, d.held = false, nil
}

// ObjectsOf returns, in order, the objects on which the ID has an intent, or made the newest proven head.
func (d *Directory) ObjectsOf(ctx context.Context, id proof.ID) (objects []string, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	err = d.refresh(ctx)
	for k := range d.state.intents {
		if k.id == id {
			objects = append(objects, k.object)
		}
	}
	for _, h := range d.state.all {
		if h.isProvenBy(id) {
			objects = append(objects, h.object)
		}
	}
	slices.Sort(objects)
	return slices.Compact(objects), err
}

// isProvenBy need not parse the proof: a receipt holds its ID as it is, and 16 bytes don't match by chance.
func (h *Heads) isProvenBy(id proof.ID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return bytes.Contains(h.proof, id[:])
}
