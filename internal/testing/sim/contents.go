package sim

import (
	"crypto/rand"
	"slices"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// drawTemplate gives half of the runs contents that resemble each other. In most of those they can be compressed too.
func (s *sim) drawTemplate() {
	if s.Chance(0.5) {
		return
	}
	s.template = make([]byte, s.maxContents)
	rand.Read(s.template)
	const line = 64
	for at, blank := 0, pick(s, 0, line/4, line/2, line/2, line); at+line <= len(s.template); at += line {
		clear(s.template[at:][:blank])
	}
}

// contents returns random ones, or else the start of the template with a few random edits.
func (s *sim) contents() []byte {
	b := make([]byte, s.minContents+s.Rand.IntN(1+(s.maxContents-s.minContents)/pick(s, 1, 8)))
	const edit = 16
	if s.template == nil || len(b) <= edit || s.Chance(0.1) {
		rand.Read(b)
		return b
	}
	copy(b, s.template)
	for range pick(s, 1, 1, 3) {
		rand.Read(b[s.Rand.IntN(len(b)-edit):][:edit])
	}
	return b
}

// countCompression sees a commit that a client sends.
func (s *sim) countCompression(t *pb.Transaction) {
	if seal.IsCompressed(t) {
		s.counts["compressed requests"]++
	}
}

// countForms counts the forms in which a reply brings contents.
func (s *sim) countForms(reply *pb.Reply) {
	for _, sealed := range reply.Contents {
		switch {
		case sealed.Difference != nil:
			s.counts["contents read as differences"]++
		case seal.IsCompressed(sealed.Transaction):
			s.counts["contents read compressed"]++
		case len(sealed.Transaction.GetChange()) > len(proof.Hash{}):
			s.counts["compressed contents read plain"]++
		}
	}
}

// baseFor returns some version of an object that has been read, with contents that are sometimes not that version's.
func (s *sim) baseFor(object string) (ledgerlock.Head, []byte) {
	return s.values[object].Head(), s.mayCorrupt(s.values[object].Contents)
}

func (s *sim) mayCorrupt(contents []byte) []byte {
	if len(contents) > 0 && s.Chance(0.2) {
		contents = slices.Clone(contents)
		contents[s.Rand.IntN(len(contents))]++
	}
	return contents
}
