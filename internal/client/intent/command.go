package intent

import (
	"bytes"
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// UseForCommand says that this process is the ledgerlock command. It comes before any other use.
func (d *Directory) UseForCommand() { d.command = true }

// IsCommand reports whether UseForCommand has been called.
func (d *Directory) IsCommand() bool { return d.command }

// Hold makes Settle keep each intent until Release. If the process ends before that, the next one finds them unsettled.
func (d *Directory) Hold() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.holding = true
}

// Release drops the intents that have been settled since Hold.
func (d *Directory) Release() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.held {
		d.note(c)
	}
	d.holding, d.held = false, nil
}

// ObjectsOf returns, in order, the objects on which the ID has an intent, or made the newest proven head.
func (d *Directory) ObjectsOf(ctx context.Context, id proof.ID) (objects []string, err error) {
	d.mu.Lock()
	if d.open != nil {
		err = d.refresh(ctx)
	}
	for k := range d.state.intents {
		if k.id == id {
			objects = append(objects, k.object)
		}
	}
	heads := slices.Clone(d.state.all)
	d.mu.Unlock()
	for _, h := range heads {
		if h.isProvenBy(id) {
			objects = append(objects, h.object)
		}
	}
	slices.Sort(objects)
	return slices.Compact(objects), err
}

// HasManyHeads reports whether ObjectsOf takes longer than a round trip to a node may.
func (d *Directory) HasManyHeads() bool {
	const many = 1024
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.state.all) > many
}

// isProvenBy need not parse the proof: a receipt holds its ID as it is, and 16 bytes don't match by chance.
func (h *Heads) isProvenBy(id proof.ID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return bytes.Contains(h.proof, id[:])
}
