package intent

import (
	"context"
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

type acknowledgements []*Acknowledgement

// Acknowledgement returns that of a name.
func (d *Directory) Acknowledgement(name string) *Acknowledgement {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.acknowledgementOf(name)
}

func (d *Directory) acknowledgementOf(name string) *Acknowledgement {
	for _, a := range d.state.acknowledgements {
		if a.name == name {
			return a
		}
	}
	a := &Acknowledgement{directory: d, name: name}
	d.state.acknowledgements = append(d.state.acknowledgements, a)
	return a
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
	a.unlogged, d.queue = true, append(d.queue, change{record: a.appendTo(nil)})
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

func (all acknowledgements) unlogged() bool {
	return slices.ContainsFunc(all, func(a *Acknowledgement) bool { return a.unlogged })
}

func (all acknowledgements) forgetLog() {
	for _, a := range all {
		a.unlogged = a.Get() != nil
	}
}

// appendTo appends the records that the log lacks.
func (all acknowledgements) appendTo(b []byte) []byte {
	for _, a := range all {
		if a.unlogged {
			b, a.unlogged = a.appendTo(b), false
		}
	}
	return b
}
