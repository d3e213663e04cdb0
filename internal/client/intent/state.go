package intent

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const idSize = len(proof.ID{})

// state is what the log's records add up to.
type state struct {
	intents     map[key]saved
	intentBytes int
	sender      sender
	all         []*Heads     // These have something to store. Their order is fixed.
	dirty       []dirtyHeads // These differ from the log. The oldest is first.
	headBytes   int
	signers     []signer
	nodes       nodes
	home        home
	decisions   decisions
	opens       OpenCount
	lastMark    uint64 // This changes with that count. Processes that have read the same mark last agree on it.

	acknowledgements acknowledgements
}

type key struct {
	object string
	id     proof.ID
}

type saved struct {
	request []byte
	sender  uint64  // This is the number of the process that saved it, or 0.
	by      *waiter // This is the call that saved the intent, unless another may rely on it too.
}

type dirtyHeads struct {
	*Heads
	since time.Duration
}

type signer struct {
	certificate []byte
	logged      bool
}

func (s *state) save(k key, v saved) {
	if s.intents == nil {
		s.intents = map[key]saved{}
	}
	old, replaces := s.intents[k]
	if replaces {
		v.by = nil
	}
	s.intentBytes += len(v.request) - len(old.request)
	s.sender.count(old, -1)
	s.sender.count(v, 1)
	s.intents[k] = v
}

func (s *state) settle(k key) (found bool) {
	old, found := s.intents[k]
	s.intentBytes -= len(old.request)
	s.sender.count(old, -1)
	delete(s.intents, k)
	return found
}

// idsOf returns the IDs of an object's intents, in order.
func (s *state) idsOf(object string) (ids []proof.ID) {
	for k := range s.intents {
		if k.object == object {
			ids = append(ids, k.id)
		}
	}
	slices.SortFunc(ids, proof.ID.Compare)
	return ids
}

// count notes the size of an object's latest record.
func (s *state) count(h *Heads, size int) {
	if h.size == 0 {
		s.all = append(s.all, h)
		h.stored.Store(true)
	}
	s.headBytes, h.size = s.headBytes+size-h.size, size
}

func (d *Directory) noteCertificate(id uint64, certificate []byte, logged bool) {
	s := &d.state
	if _, known := d.certificates.LoadOrStore(id, certificate); !known {
		s.signers = append(s.signers, signer{certificate: certificate})
	}
	for i := range s.signers {
		if logged && bytes.Equal(s.signers[i].certificate, certificate) {
			s.signers[i].logged = true
		}
	}
}

// apply takes in one record of the log.
func (d *Directory) apply(k kind, object string, fields []byte) {
	switch s := &d.state; {
	case k == kindIntent && len(fields) > idSize:
		k := key{object, proof.ID(fields)}
		s.save(k, saved{request: bytes.Clone(fields[idSize:]), sender: s.intents[k].sender})
	case k == kindSender && len(fields) == idSize+senderSize:
		// The ID stays unsettled even if damage has taken the next record. The cluster's ID then stands in for the request,
		// which no release can parse, and so none will send.
		k := key{object, proof.ID(fields)}
		v := saved{request: s.intents[k].request, sender: binary.BigEndian.Uint64(fields[idSize+2:])}
		if v.request == nil {
			v.request = d.cluster[:]
		}
		s.save(k, v)
	case k == kindSettled && len(fields) == idSize:
		s.settle(key{object, proof.ID(fields)})
	case k == kindHeads && len(fields) >= headsSize:
		h := d.Heads(object)
		h.apply(fields)
		s.count(h, recordOverhead+len(object)+len(fields))
	case k == kindCursor && len(fields) == headSize+4:
		d.Heads(object).applyCursor(fields)
	case k == kindDisplaced && len(fields) >= headSize+4:
		d.Heads(object).applyDisplaced(fields)
	case k == kindOpened && len(fields) == 8:
		s.noteOpen(d.Heads(object), openNews{mark: binary.BigEndian.Uint64(fields)})
	case k == kindOpenFence && len(fields) == fenceSize:
		s.noteOpen(d.Heads(object), openNews{fence: parseFence(fields)})
	case k == kindOpenStage && len(fields) == openRecordSize:
		s.noteOpen(d.Heads(object), openNews{record: parseOpenRecord(fields)})
	case k == kindVouched && len(fields) == headSize+4:
		d.Heads(object).applyVouched(fields)
	case k == kindCertificate:
		d.noteCertificate(proof.SignerID(fields), bytes.Clone(fields), true)
	case k == kindDecision:
		d.applyDecision(fields)
	case k == kindNodes:
		s.nodes.apply(fields)
	case k == kindAcknowledgement:
		d.acknowledgementOf(object).apply(fields)
	case k == kindHome:
		s.home.apply(object, fields)
	}
}

// forgetLog prepares for reading a log that has replaced the one that was read.
func (s *state) forgetLog() {
	s.intents, s.intentBytes, s.sender.intents = nil, 0, 0
	s.forgetShared()
}

// forgetShared notes that the log lacks the records that belong to no object.
func (s *state) forgetShared() {
	s.nodes.unlogged, s.home.unlogged = s.nodes.list != nil, s.home.address != ""
	s.decisions.forgetLog()
	s.acknowledgements.forgetLog()
	for i := range s.signers {
		s.signers[i].logged = false
	}
}

// appendDirty appends the records of the heads that had moved by some time.
func (s *state) appendDirty(b []byte, by time.Duration) []byte {
	for i := range s.signers {
		if signer := &s.signers[i]; !signer.logged {
			b, signer.logged = appendRecord(b, kindCertificate, "", signer.certificate), true
		}
	}
	b = s.acknowledgements.appendTo(s.decisions.appendTo(s.home.appendTo(s.nodes.appendTo(b))))
	for len(s.dirty) > 0 && s.dirty[0].since <= by {
		if h := shift(&s.dirty).Heads; h.isDirty() { // A rewrite may have copied it.
			b = s.appendHeads(b, h)
		}
	}
	return b
}

func (s *state) appendHeads(b []byte, h *Heads) []byte {
	longer := h.opens.appendTo(h.appendTo(b), h.object)
	s.count(h, len(longer)-len(b))
	return longer
}

func (s *state) appendIntents(b []byte) []byte {
	for _, k := range slices.SortedFunc(maps.Keys(s.intents), compareKeys) {
		b = change{key: k, saved: s.intents[k]}.appendTo(b)
	}
	return b
}

// size is roughly that of a log that has just been rewritten.
func (s *state) size() int { return s.intentBytes + s.headBytes }

func compareKeys(a, b key) int {
	return cmp.Or(a.id.Compare(b.id), strings.Compare(a.object, b.object))
}
