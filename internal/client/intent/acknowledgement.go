package intent

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Acknowledgement is the last loss that one name has acknowledged in this directory. If it is lost, that name is only told again.
type Acknowledgement struct {
	directory *Directory
	name      string
	latest    atomic.Pointer[pb.OwnAcknowledgement] // The message is never changed, only replaced.
	unlogged  bool                                  // The directory's lock guards it.
}

// acknowledgements may be those of thousands of names, so a write of intents must not pass over them.
type acknowledgements struct {
	byName   map[string]*Acknowledgement
	unlogged []*Acknowledgement // Invariant: these are the ones that have unlogged set, once each.
}

// Acknowledgement returns that of a name.
func (d *Directory) Acknowledgement(name string) *Acknowledgement {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.acknowledgementOf(name)
}

func (d *Directory) acknowledgementOf(name string) *Acknowledgement {
	all := &d.state.acknowledgements
	if all.byName == nil {
		all.byName = map[string]*Acknowledgement{}
	}
	if all.byName[name] == nil {
		all.byName[name] = &Acknowledgement{directory: d, name: name}
	}
	return all.byName[name]
}

// Get returns nil if nothing has been acknowledged. It does not wait for the log to be read.
func (a *Acknowledgement) Get() *pb.OwnAcknowledgement { return a.latest.Load() }

// Keep makes what the cluster has answered durable. On a full or read-only disk, it lasts until the directory is closed.
func (a *Acknowledgement) Keep(ctx context.Context, own *pb.OwnAcknowledgement) error {
	d := a.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return d.refusal
	}
	if a.yieldsTo(own) {
		a.latest.Store(own)
	}
	if d.open == nil {
		return nil
	}
	d.state.acknowledgements.markUnlogged(a)
	d.queue = append(d.queue, change{record: a.appendTo(nil)})
	if err := d.await(ctx, &d.savers); !isUnwritable(err) {
		return err
	}
	return nil
}

func (a *Acknowledgement) appendTo(b []byte) []byte {
	fields, _ := a.Get().MarshalVT() // The message has no field that can fail to encode.
	return appendRecord(b, kindAcknowledgement, a.name, fields)
}

func (a *Acknowledgement) yieldsTo(other *pb.OwnAcknowledgement) bool {
	own := a.Get()
	return other.Restore != own.GetRestore() || other.Epoch >= own.GetEpoch()
}

// apply takes in a record, unless this process has a newer acknowledgement to write.
func (a *Acknowledgement) apply(fields []byte) {
	if logged := new(pb.OwnAcknowledgement); logged.UnmarshalVT(fields) == nil && !a.unlogged && a.yieldsTo(logged) {
		a.latest.Store(logged)
	}
}

func (all *acknowledgements) markUnlogged(a *Acknowledgement) {
	if !a.unlogged {
		a.unlogged = true
		all.unlogged = append(all.unlogged, a)
	}
}

func (all *acknowledgements) forgetLog() {
	for _, name := range slices.Sorted(maps.Keys(all.byName)) {
		if a := all.byName[name]; a.Get() != nil {
			all.markUnlogged(a)
		}
	}
}

// appendTo appends the records that the log lacks.
func (all *acknowledgements) appendTo(b []byte) []byte {
	for _, a := range all.unlogged {
		b = a.appendTo(b)
		a.unlogged = false
	}
	all.unlogged = nil
	return b
}
