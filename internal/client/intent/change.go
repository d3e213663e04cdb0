package intent

import "encoding/binary"

// change is an intent that was saved or, without a request, settled or left behind.
type change struct {
	key
	saved
	left  bool // The intent stays, and the label says who has left it.
	aside bool // It has been set aside, unless it is a save.
	// record stands in for all the above if the change is the acknowledgement of a loss, which is no more a hint than a drop is.
	record []byte
}

// label says whose an intent is. One that an older release has saved, or copied to a new log, has none.
type label struct {
	owner Owner
	// listed is set once a caller who is not the owner has been given the verdict, and need not be given it again.
	listed bool
	// shown is set once the verdict has gone to a caller who may or may not be the sender, or who may not have got it.
	shown bool
	// sender names the lock that a process holds for as long as it may still tell the verdict, unless it is 0.
	sender uint64
}

const labelSize = 1 + 1 + 8

// These are the bits of a label's second byte.
const (
	listedBit = 1 << iota
	shownBit
)

func (l label) encode() []byte {
	b := [labelSize]byte{byte(l.owner)}
	if l.listed {
		b[1] |= listedBit
	}
	if l.shown {
		b[1] |= shownBit
	}
	return binary.BigEndian.AppendUint64(b[:2], l.sender)
}

func parseLabel(b []byte) label {
	return label{Owner(b[0]), b[1]&listedBit != 0, b[1]&shownBit != 0, binary.BigEndian.Uint64(b[2:])}
}

// withdrawn is set if the saver has been told that no log will ever have the intent.
func (c change) withdrawn() bool { return c.by != nil && c.by.withdrawn }

// appendTo appends the change's records. The label comes first, so that no reader finds the intent without it.
func (c change) appendTo(b []byte) []byte {
	switch {
	case c.record != nil:
		return append(b, c.record...)
	case c.left:
		return appendRecord(b, kindLeft, c.object, c.id[:], c.encode())
	case c.request == nil:
		return appendRecord(b, kindSettled, c.object, c.id[:])
	case c.label != label{}:
		b = appendRecord(b, kindOwner, c.object, c.id[:], c.encode())
	}
	return appendRecord(b, kindIntent, c.object, c.id[:], c.request)
}

// make applies a change, and reports whether there was an intent for it.
func (s *state) make(c change) (found bool) {
	switch {
	case c.record != nil:
		return true
	case c.left:
		return s.leave(c.key, c.label)
	case c.request == nil:
		return s.settle(c.key)
	}
	s.save(c.key, c.saved)
	return true
}

// leave notes that a sender has left an intent behind. Another may have taken it up meanwhile.
func (s *state) leave(k key, l label) (found bool) {
	v, found := s.intents[k]
	if found {
		if v.listed, v.shown = v.listed || l.listed, v.shown || l.shown; v.sender == l.sender {
			v.sender = 0
		}
		s.intents[k] = v
	}
	return found
}
