package intent

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const (
	headSize = 8 + len(proof.Hash{})
	// headsSize is that of a record's fields before the proof.
	headsSize = 2*headSize + 4
)

// Heads is what a directory keeps of one object. It has a lock of its own, taken after the directory's,
// so calls on different objects seldom meet.
type Heads struct {
	directory *Directory
	object    string
	size      int         // This was the size of the record when it was last read or written. The directory's lock guards it.
	opens     opens       // The directory's lock guards these too.
	stored    atomic.Bool // This is set if size is not 0.
	used      atomic.Bool // The heads have been used since trim last looked at them.

	mu        sync.Mutex
	attached  any
	proven    proof.Head    // This is the newest head that has a proof.
	proof     []byte        // This is a pb.Proof of that head, without the certificate.
	epoch     uint32        // This is the latest epoch known to have that head. 0 only costs a question.
	vouched   bool          // That epoch may be later than the proof's, and is then stored.
	carried   proof.Version // A shard has found this version in its chain, so no earlier epoch's proof up to it is in question.
	inLog     uint64        // This is the short hash of the last head that was read from the log, or written to it.
	foreign   bool          // The proven head is from the log, and no reply has borne it out since.
	displaced []displaced
	unjudged  []*Unjudged
	learnedIn uint32 // If the first head came from the log, this read brought it.
	keptIn    uint32 // The log with this number in Directory.logs has the proven head, or is about to.
	cursor    proof.Head
	dirty     bool   // The heads differ from the log.
	losses    uint32 // This counts how often the heads have been set back.
}

// Attached returns the one value that the directory's user keeps beside an object's heads. It is never stored.
func Attached[T any](h *Heads) *T {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.attached == nil {
		h.attached = new(T)
	}
	return h.attached.(*T)
}

// Get returns the newest proven head, and the cursor.
func (h *Heads) Get() (proven, cursor proof.Head) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.proven, h.cursor
}

// Seen returns the newest proven head, and the latest epoch that is known to have it.
func (h *Heads) Seen() (proven proof.Head, epoch uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.proven, h.epoch
}

// Prove keeps a statement's head, with its verified proof and the certificate that the proof names, if the head is the newest.
// One of a later epoch could hide a loss, so it replaces only the head that its request named as seen.
// One of an epoch whose end has become known since that request is late: it may be of a lost version, and must not be used.
func (h *Heads) Prove(s *proof.Statement, seen proof.Head, seenEpoch uint32, p *pb.Proof, certificate []byte) (late bool) {
	if s.Head.Version == 0 {
		return false
	}
	h.directory.addCertificate(p.Signer, certificate)
	h.change(func() bool {
		if late = h.epoch > max(s.Epoch, seenEpoch); late {
			return false
		}
		// Once a retention has dropped the version, only the later epoch's proof shows that it came through the loss.
		renews := s.Head == h.proven && s.Epoch >= max(h.epoch, 1) && s.Epoch > h.epochOf(h.proof)
		if s.Head == h.proven {
			h.epoch, h.carried, h.foreign = max(h.epoch, s.Epoch), s.Head.Version, false
		}
		if !renews && s.Head.Version <= h.proven.Version || s.Epoch > h.epoch && h.proven != seen && h.proven.Version > 0 {
			return false
		}
		if s.Epoch > h.epoch {
			h.carried = h.proven.Version
		}
		if h.foreign && h.proven != seen {
			h.displace(h.proven, h.proof, s)
		}
		size := p.SizeVT()
		h.foreign, h.keptIn = false, h.directory.logs.Load()
		h.proven, h.epoch, h.proof = s.Head, s.Epoch, slices.Grow(h.proof[:0], size)[:size]
		_, _ = p.MarshalToSizedBufferVT(h.proof) // The buffer has room, so this can't fail.
		return true
	})
	return late
}

// Vouch notes that an epoch has found a head to be in its chain.
func (h *Heads) Vouch(head proof.Head, epoch uint32) {
	h.change(func() bool {
		if h.proven != head {
			return false
		}
		isNews := epoch > max(h.epoch, h.epochOf(h.proof))
		h.epoch, h.carried, h.vouched = epoch, head.Version, h.vouched || isNews
		return isNews
	})
}

// appendVouched stores that epoch. Once a retention has dropped the version, the older proof alone could show only a possible loss.
func (h *Heads) appendVouched(b []byte) []byte {
	if h.vouched = h.vouched && h.epoch > h.epochOf(h.proof); !h.vouched {
		return b
	}
	return appendRecord(b, kindVouched, h.object, binary.BigEndian.AppendUint32(appendHead(nil, h.proven), h.epoch))
}

func (h *Heads) applyVouched(fields []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if parseHead(fields) == h.proven {
		h.epoch, h.vouched = max(h.epoch, binary.BigEndian.Uint32(fields[headSize:])), true
	}
}

// ProvenBefore reports whether a head is the newest proven one, and its proof is from before an epoch.
func (h *Heads) ProvenBefore(head proof.Head, epoch uint32) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.proven == head && h.epochOf(h.proof) < epoch
}

// Forget clears the heads after an acknowledged loss, unless that has been done.
func (h *Heads) Forget(lost proof.Head) {
	var record []byte
	h.change(func() bool {
		if h.proven != lost {
			return false
		}
		h.proven, h.epoch, h.carried, h.proof, h.cursor = proof.Head{}, 0, 0, nil, proof.Head{}
		h.losses, h.displaced, h.foreign = h.losses+1, nil, false
		record = appendRecord(nil, kindHeads, h.object, binary.BigEndian.AppendUint32(make([]byte, 2*headSize), h.losses))
		return true
	})
	if d := h.directory; record != nil && d.open != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.note(change{record: record})
	}
}

// change runs f with the lock, and has the heads written if it reports that they moved.
func (h *Heads) change(f func() (moved bool)) {
	h.use()
	h.mu.Lock()
	first := f() && !h.dirty && (h.stored.Load() || !h.directory.names.full.Load())
	h.dirty = h.dirty || first && h.directory.open != nil
	h.mu.Unlock()
	if d := h.directory; first && (d.open != nil || !h.stored.Load()) {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.open != nil {
			d.state.dirty = append(d.state.dirty, dirtyHeads{h, d.rt.Elapsed()})
			d.changed()
		}
		if h.size == 0 {
			d.state.count(h, recordOverhead+len(h.object)+headsSize)
			d.names.full.Store(d.limits.Admitted > 0 && len(d.state.all) >= d.limits.Admitted)
			d.trim()
		}
	}
}

// Evidence returns the exported proof of the newest proven head, or nil. It lacks its certificate if damage has taken that.
func (h *Heads) Evidence() *pb.Proof {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.directory.export(h.proof)
}

func (d *Directory) export(stored []byte) *pb.Proof {
	p := new(pb.Proof)
	if len(stored) == 0 || p.UnmarshalVT(stored) != nil {
		return nil
	}
	if certificate, ok := d.certificates.Load(p.Signer); ok {
		p.Certificate = certificate.([]byte)
	}
	p.Format = proof.Format
	return p
}

func (d *Directory) addCertificate(signer uint64, certificate []byte) {
	if _, ok := d.certificates.Load(signer); !ok {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.noteCertificate(signer, certificate, false)
	}
}

func (h *Heads) isDirty() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.dirty
}

// appendTo appends the record of the heads as they stand, which is then all that the log needs.
func (h *Heads) appendTo(b []byte) []byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	var both [headsSize]byte
	h.dirty, h.inLog = false, shortHash(h.proven)
	b = appendRecord(b, kindHeads, h.object, binary.BigEndian.AppendUint32(appendHead(appendHead(both[:0], proof.Head{}), h.proven), h.losses), h.proof)
	return h.appendVouched(h.appendDisplaced(h.appendCursor(b)))
}

// apply takes in a record's fields. Within an epoch heads only rise, so records of them may come in any order.
func (h *Heads) apply(fields []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if losses := binary.BigEndian.Uint32(fields[2*headSize:]); losses < h.losses {
		return
	} else if losses > h.losses {
		h.keepUnjudged()
		h.proven, h.carried, h.proof, h.cursor, h.displaced, h.losses = proof.Head{}, 0, nil, proof.Head{}, nil, losses
	}
	logged, itsProof := parseHead(fields[headSize:]), fields[headsSize:]
	log := h.directory.logs.Load()
	if h.meet(logged, itsProof); h.yieldsTo(logged, itsProof) {
		if h.proven.Version == 0 {
			h.learnedIn = h.directory.log.reads
		} else if h.keptIn != log && logged != h.proven && (!h.foreign || h.epochOf(itsProof) != h.epochOf(h.proof)) {
			h.keepUnjudged()
		}
		h.proven, h.epoch, h.proof, h.foreign = logged, 0, append(h.proof[:0], itsProof...), true
	}
	if logged == h.proven {
		h.keptIn = log
	}
}

// yieldsTo reports whether a head of the log replaces the proven one. The higher does, unless it is of a later epoch, and the
// process that got it can't have known the other. The shard has then not been asked about that one, which may have been lost.
func (h *Heads) yieldsTo(logged proof.Head, itsProof []byte) bool {
	if logged.Version > h.proven.Version {
		return !h.dirty || h.proven.Version == 0 || h.epochOf(itsProof) <= h.epochOf(h.proof)
	}
	if logged == h.proven && logged.Version > 0 {
		return !bytes.Equal(itsProof, h.proof) && h.epochOf(itsProof) > h.epochOf(h.proof)
	}
	return logged != h.proven && logged.Version > h.carried && h.epochOf(itsProof) < h.epochOf(h.proof)
}

// epochOf returns the epoch in which a stored proof was made.
func (h *Heads) epochOf(stored []byte) uint32 { return h.statementOf(stored).Epoch }

func appendHead(b []byte, h proof.Head) []byte {
	return append(binary.BigEndian.AppendUint64(b, uint64(h.Version)), h.Hash[:]...)
}

func parseHead(b []byte) proof.Head {
	return proof.Head{Version: proof.Version(binary.BigEndian.Uint64(b)), Hash: proof.Hash(b[8:])}
}
