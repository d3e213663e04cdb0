package intent

import "encoding/binary"

// change is an intent that was saved or, without a request, settled.
type change struct {
	key
	saved
	// record stands in for both if the change is the acknowledgement of a loss.
	record []byte
	// opened and news stand in for them if the change is about an object's Opens.
	opened *Heads
	news   openNews
}

// senderSize is that of a sender's field: two bytes that are not read, and the number.
const senderSize = 2 + 8

// withdrawn is set if the saver has been told that no log will ever have the intent.
func (c change) withdrawn() bool { return c.by != nil && c.by.withdrawn }

// owed reports whether the change must be written though nobody waits for it: it is a drop, or an acknowledgement.
func (c change) owed() bool { return c.request == nil && c.needsSync() }

func (c change) needsSync() bool { return c.opened == nil }

// appendTo appends the change's records. The sender comes first, so that no reader finds the intent without it.
func (c change) appendTo(b []byte) []byte {
	switch {
	case c.record != nil:
		return append(b, c.record...)
	case c.opened != nil:
		return c.news.appendTo(b, c.opened.object)
	case c.request == nil:
		return appendRecord(b, kindSettled, c.object, c.id[:])
	case c.sender != 0:
		var field [senderSize]byte
		binary.BigEndian.PutUint64(field[2:], c.sender)
		b = appendRecord(b, kindSender, c.object, c.id[:], field[:])
	}
	return appendRecord(b, kindIntent, c.object, c.id[:], c.request)
}

// make applies a change, and reports whether it had any effect.
func (s *state) make(c change) (found bool) {
	switch {
	case c.record != nil:
		return true
	case c.opened != nil:
		s.noteOpen(c.opened, c.news)
		return true
	case c.request == nil:
		return s.settle(c.key)
	}
	s.save(c.key, c.saved)
	return true
}
