package intent

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Damage may hide an intent's drop, or its mark. That intent would then pass for one that ended untold, and be given
// to a later change with the same contents. So it counts as shown.

// maxTorn is more than the size of any record.
const maxTorn = 2 * proof.MaxContents

// checksumSize is how much of a record's start tells it from any other.
const checksumSize = 4

// scanPastDamage is scan, and marks the intents whose drop or label may be among the bytes that are skipped.
func (d *Directory) scanPastDamage(data []byte, apply func(kind, string, []byte)) (end int) {
	scan(data, func(k kind, object string, fields []byte) {
		start := cap(data) - cap(fields) - len(object) - recordOverhead
		d.doubt(data[end:start], false)
		unlabelled := k == kindIntent && start > end && len(fields) > idSize
		if apply(k, object, fields); unlabelled { // Its label would have come just before it.
			d.state.leave(key{object, proof.ID(fields)}, label{shown: true})
		}
		end = start + recordOverhead + len(object) + len(fields)
	})
	d.doubt(data[end:], true)
	d.doubtBegunDrop(data[end:])
	return end
}

// doubtBegunDrop marks the intent whose drop a torn end begins, even if that is cut before its ID.
func (d *Directory) doubtBegunDrop(torn []byte) {
	if len(torn) < checksumSize {
		return
	}
	var drop []byte
	for k := range d.state.intents {
		if drop = appendRecord(drop[:0], kindSettled, k.object, k.id[:]); bytes.HasPrefix(drop, torn) && d.calls.open[k] == 0 {
			d.state.leave(k, label{shown: true})
		}
	}
}

// doubt takes skipped bytes. They may hide anything, unless they look like one record, or at the log's end like
// the start of one, as a write leaves that was cut short or is under way. That record's kind, size and ID then tell.
func (d *Directory) doubt(skipped []byte, last bool) {
	if len(skipped) < recordOverhead {
		return
	}
	size, its := 8+int64(binary.BigEndian.Uint32(skipped[4:])), kind(skipped[8])
	single := size == int64(len(skipped))
	cutShort := last && size > int64(len(skipped)) && its >= kindIntent && its <= kindDisplaced &&
		size <= maxTorn && binary.BigEndian.Uint16(skipped[9:]) <= proof.MaxObjectName
	ends := its == kindSettled || its == kindLeft
	for k, v := range d.state.intents {
		named := bytes.Contains(skipped, k.id[:])
		resent := k == d.state.announced.key && d.state.announced.shown // The new label is intact, and the intent after it is not.
		rest := len(skipped) - recordOverhead - len(k.object) - idSize
		fits := rest == 0 || rest == labelSize
		if d.calls.open[k] == 0 && (resent || single && (ends || named || fits) || cutShort && ends && named || !single && !cutShort) {
			v.shown = true
			d.state.intents[k] = v
		}
	}
	if !cutShort {
		d.keepAnnounced()
	}
}

// keepAnnounced is for damage that follows a label. That still names an ID which may have been sent, so it stays as an intent.
// The cluster's ID stands in for its request, which no release can parse, and so none will send.
func (d *Directory) keepAnnounced() {
	c := d.state.announced
	if _, found := d.state.intents[c.key]; c.key != (key{}) && !found {
		d.state.save(c.key, saved{request: d.cluster[:], label: c.label})
	}
	d.state.announced = change{}
}

// doubtAside adds a mark for each intent to the records that were set aside, if one of their files is damaged.
// The marks must reach the log with them, since the file is then removed. It comes after a read of the log.
func (d *Directory) doubtAside() {
	a := &d.log.aside
	if !a.damaged {
		return
	}
	for _, k := range slices.SortedFunc(maps.Keys(d.state.intents), compareKeys) {
		if d.calls.open[k] == 0 {
			a.records = change{key: k, saved: saved{label: label{shown: true}}, left: true}.appendTo(a.records)
		}
	}
}
