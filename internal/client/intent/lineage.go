package intent

import (
	"encoding/binary"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A restore can take a mark (opens.go) out of the log before a paused process has read it. So each Open also changes the
// directory's stamp, which no restore puts back, and logs the new stamp together with the lineage of the old one.
// A stamp that the log does not name begins a lineage of its own.
//
// Invariant: a process that finds the same lineage twice has read every mark that was made in between.

// lineage is a run of stamps, which goes by its first.
type lineage struct {
	first uint64
	at    OpenCount // This process counted it as an Open when it met it, which brought the count to this.
}

// lineages is what this process knows of them.
type lineages struct {
	current  lineage
	earlier  []lineage // These came just before it, oldest first.
	logged   loggedStamp
	reliedOn bool // A write has begun, or a watcher has. Until then a new lineage puts nothing in doubt.
	begun    bool // An Open of this process has been the first in its lineage.
}

// maxEarlier is above the number of stamps that one Open passes through.
const maxEarlier = 8

// loggedStamp is the stamp that the log's last Open left, the one before, and the first of their lineage. It is zero if there is none.
type loggedStamp struct{ stamp, before, first uint64 }

func (l loggedStamp) appendTo(b []byte) []byte {
	if l.stamp == 0 {
		return b
	}
	return appendRecord(b, kindStamp, "", binary.BigEndian.AppendUint64(nil, l.stamp), binary.BigEndian.AppendUint64(nil, l.before), binary.BigEndian.AppendUint64(nil, l.first))
}

// apply takes in a record. A reader without the lock may have met its stamp, or one on the way to that, a moment before it was written.
func (l *lineages) apply(logged loggedStamp) {
	l.logged = logged
	for l.current.first != logged.first && (l.current.first == logged.stamp || logged.before < l.current.first && l.current.first < logged.stamp) {
		if last := len(l.earlier) - 1; last >= 0 {
			l.current, l.earlier = l.earlier[last], l.earlier[:last]
		} else {
			l.current.first = logged.first
		}
	}
}

// readStamp notes the directory's lineage. It needs the directory's mutex.
func (d *Directory) readStamp() {
	if d.log.dir == nil {
		return
	}
	l, first := &d.state.lineages, d.log.dir.Stamp(fileName)
	if first == l.logged.stamp {
		first = l.logged.first
	}
	if !l.reliedOn {
		l.current.first = first
	} else if first != l.current.first {
		d.state.opens++
		l.earlier = append(l.earlier[max(len(l.earlier)+1-maxEarlier, 0):], l.current)
		l.current = lineage{first, d.state.opens}
	}
}

// restamp is for the writer, once the log has a new mark.
func (d *Directory) restamp() error {
	dir, l := d.log.dir, &d.state.lineages
	lock, err := dir.LockNumber(fileName, host.Random()|1) // There is a stamp only once there has been a lock.
	if err != nil {
		return err
	}
	defer lock.Close()
	before := dir.Stamp(fileName)
	d.readStamp()
	next := loggedStamp{before: before, first: l.current.first}
	l.begun = l.begun || next.first != l.logged.first
	if err := d.unlocked(func() error { return dir.Restamp(fileName) }); err != nil {
		return err
	}
	next.stamp = dir.Stamp(fileName)
	l.apply(next)
	return d.write([]change{{stamp: &next}}, false)
}
