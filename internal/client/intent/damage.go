package intent

import (
	"bytes"
	"encoding/binary"
)

// Damage may hide an intent's drop, or its mark. That intent would then pass for one that ended untold, and be given
// to a later change with the same contents. So it counts as shown.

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

// doubt takes skipped bytes. Damage to one record leaves its kind or its ID. Wider damage may hide anything,
// except at the log's end, where it is taken for a write that was cut short.
func (d *Directory) doubt(skipped []byte, last bool) {
	if len(skipped) < recordOverhead {
		return
	}
	single := 8+int64(binary.BigEndian.Uint32(skipped[4:])) == int64(len(skipped))
	ends := kind(skipped[8]) == kindSettled || kind(skipped[8]) == kindLeft
	for k, v := range d.state.intents {
		named := bytes.Contains(skipped, k.id[:])
		if d.calls.open[k] == 0 && (single && (ends || named) || !single && (!last || ends && named)) {
			v.shown = true
			d.state.intents[k] = v
		}
	}
}
