package intent

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A node that waits for an admin's word asks its clients for their latest proofs, since one from beyond the disks shows
// a rollback. The heads have the proofs of versions. This file keeps those of the other decisions: closures and fences.

// decision is the latest such proof of one shard.
type decision struct {
	epoch    uint32
	index    uint64
	proof    []byte // This is a pb.Proof, without the certificate.
	unlogged bool
}

type decisions struct {
	byShard  map[uint32]*decision
	unlogged bool // Some of them is.
}

// KeepDecision keeps a verified proof with the certificate that it names, if it is the latest of its shard.
func (d *Directory) KeepDecision(s *proof.Statement, p *pb.Proof, certificate []byte) {
	d.addCertificate(p.Signer, certificate)
	encoded, _ := p.MarshalVT() // The message has no field that can fail to encode.
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.state.decisions.keep(s, encoded, true) {
		d.changed()
	}
}

func (all *decisions) keep(s *proof.Statement, encoded []byte, unlogged bool) (kept bool) {
	if old := all.byShard[s.Shard]; old != nil && cmp.Or(cmp.Compare(s.Epoch, old.epoch), cmp.Compare(s.Index, old.index)) <= 0 {
		return false
	}
	if all.byShard == nil {
		all.byShard = map[uint32]*decision{}
	}
	all.byShard[s.Shard], all.unlogged = &decision{s.Epoch, s.Index, encoded, unlogged}, all.unlogged || unlogged
	return true
}

func (d *Directory) applyDecision(fields []byte) {
	if p := new(pb.Proof); p.UnmarshalVT(fields) == nil {
		if s, err := proof.Parse(p.Statement, d.cluster); err == nil {
			d.state.decisions.keep(&s, slices.Clone(fields), false)
		}
	}
}

// appendTo appends the records that the log lacks.
func (all *decisions) appendTo(b []byte) []byte {
	if !all.unlogged {
		return b
	}
	for _, shard := range slices.Sorted(maps.Keys(all.byShard)) {
		if latest := all.byShard[shard]; latest.unlogged {
			b, latest.unlogged = appendRecord(b, kindDecision, "", latest.proof), false
		}
	}
	all.unlogged = false
	return b
}

func (all *decisions) forgetLog() {
	for _, latest := range all.byShard {
		latest.unlogged, all.unlogged = true, true
	}
}

// LastClosure returns an object's closure, if that is the latest decision of its shard.
func (d *Directory) LastClosure(object string) (last proof.Statement, found bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, latest := range d.state.decisions.byShard {
		if p := new(pb.Proof); p.UnmarshalVT(latest.proof) == nil {
			if s, err := proof.Parse(p.Statement, d.cluster); err == nil && s.Kind == proof.Closure && s.Object == object && s.TimeMillis > last.TimeMillis {
				last, found = s, true
			}
		}
	}
	return last, found
}

// LatestProofs returns the latest exported proof of each shard, of any kind. It looks at every head, so it is for rare use.
func (d *Directory) LatestProofs(ctx context.Context) (proofs []*pb.Proof) {
	_ = d.Ready(ctx) // A call that needs the directory reports any error.
	d.mu.Lock()
	latest, heads := decisions{byShard: maps.Clone(d.state.decisions.byShard)}, slices.Clone(d.state.all)
	d.mu.Unlock()
	for _, h := range heads {
		h.mu.Lock()
		if len(h.proof) > 0 {
			if s := h.statementOf(h.proof); latest.keep(s, nil, false) {
				latest.byShard[s.Shard].proof = slices.Clone(h.proof)
			}
		}
		h.mu.Unlock()
	}
	for _, shard := range slices.Sorted(maps.Keys(latest.byShard)) {
		p := new(pb.Proof)
		if p.UnmarshalVT(latest.byShard[shard].proof) != nil {
			continue
		}
		if certificate, ok := d.certificates.Load(p.Signer); ok {
			p.Certificate, p.Format = certificate.([]byte), proof.Format
			proofs = append(proofs, p)
		}
	}
	return proofs
}
