package intent

import (
	"bytes"
	"encoding/binary"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Damage may hide an intent's drop, or its mark. That intent would then pass for one that ended untold, and be given
// to a later change with the same contents. So it counts as shown.

// maxTorn is more than the size of any record.
const maxTorn = 2 * proof.MaxContents

// scanPastDamage is scan, and marks the intents whose drop may be among the bytes that are skipped.
func (d *Directory) scanPastDamage(data []byte, apply func(kind, string, []byte)) (end int) {
	scan(data, func(k kind, object string, fields []byte) {
		start := cap(data) - cap(fields) - len(object) - recordOverhead
		d.doubt(data[end:start], false)
		apply(k, object, fields)
		end = start + recordOverhead + len(object) + len(fields)
	})
	d.doubt(data[end:], true)
	return end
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
		rest := len(skipped) - recordOverhead - len(k.object) - idSize
		fits := rest == 0 || rest == labelSize
		if d.calls.open[k] == 0 && (single && (ends || named || fits) || cutShort && ends && named || !single && !cutShort) {
			v.shown = true
			d.state.intents[k] = v
		}
	}
}
