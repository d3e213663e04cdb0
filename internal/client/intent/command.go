package intent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// UseForCommand makes this process move the command's cursors, and leave a program's alone. It comes before any other use.
func (d *Directory) UseForCommand() { d.command = true }

// IsCommand reports whether UseForCommand has been called.
func (d *Directory) IsCommand() bool { return d.command }

// Hold makes Settle keep each intent until Release. If the process ends before that, the next one finds them unsettled.
// Meanwhile the process saves and settles intents as their owner Command.
func (d *Directory) Hold() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.holding = true
}

// NoteNamed says that the command's caller has chosen its ID, and so may learn the verdict anywhere. Any intent that it saves is then marked as shown.
func (d *Directory) NoteNamed() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.named = true
}

// Release drops the intents that have been settled since Hold.
func (d *Directory) Release() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.held {
		d.note(c)
	}
	for _, k := range d.ended {
		d.end(k)
	}
	d.holding, d.held, d.ended = false, nil, nil
}

// ReleaseAsShown is Release for a command that could not print its verdict, and tells it by its exit code alone.
// The intents stay, as after NoteShown.
func (d *Directory) ReleaseAsShown() {
	d.mu.Lock()
	for i := range d.held {
		d.held[i].left, d.held[i].shown = true, true
	}
	d.mu.Unlock()
	d.Release()
}

// Keep has Release leave an intent, whose verdict the command will not print after all.
func (d *Directory) Keep(object string, id proof.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held = slices.DeleteFunc(d.held, func(c change) bool { return c.key == key{object, id} })
}

// Claim waits until no other command is resuming intents of the object, and keeps them out until the directory is closed.
// So two repeats never print one verdict. It comes after Doubts has found some, and they must then be looked for again.
func (d *Directory) Claim(ctx context.Context, object string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for {
		lock, err := d.log.dir.LockNumber(fileName, proof.Locate(object))
		switch {
		case err == nil:
			d.claim = lock
			return nil
		case host.IsReadOnly(err): // This process can send nothing, so it can only learn verdicts.
			return nil
		case !errors.Is(err, host.ErrLocked):
			return d.describe(err)
		}
		if d.wait(ctx, d.rt.NewSignal(), host.Jitter(lockPoll)); ctx.Err() != nil {
			return fmt.Errorf("another command is resuming it: %w", context.Cause(ctx))
		}
	}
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
