package intent

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A rewrite needs room for a second log, which only the rewrite would free. So the log is rewritten early on a disk
// that is filling. If the disk is full all the same, the end of the log is cut off to make that room.
// The rewrite may still fail, so the heads are first written at the cut, over what is to go. On a copy-on-write
// file system even that takes room, and they are written after the cut.

// roomSlack is for the records that the state's size leaves out, and for the disk's blocks.
const roomSlack = 32 << 10

// rewriteRoom is enough for a new log.
func (d *Directory) rewriteRoom() int64 { return int64(d.state.size())*3/2 + roomSlack }

// crowdsTheDisk reports whether the log is mostly garbage, and takes more room than the disk has left.
func (d *Directory) crowdsTheDisk() bool {
	if d.log.end < 2*d.rewriteRoom() {
		return false
	}
	free, known := host.FreeSpace(d.log.dir)
	return known && free < d.log.end
}

// makeRoom follows a write that ran out of space. It cuts off whatever follows the intact records, and reports whether
// the log can then be appended to. If it has cut off records too, the log must be rewritten, and there is room for that.
func (d *Directory) makeRoom() (sound, rewrite bool) {
	l := &d.log
	if l.closeFile(); l.edition == 0 {
		return false, false
	}
	data, err := host.ReadFile(l.dir, fileName)
	if err != nil || int64(len(data)) < l.end {
		return false, false
	}
	if edition, _ := parseHeader((*[headerSize]byte)(data), d.cluster); edition != l.edition {
		return false, false
	}
	if l.file, err = l.dir.Open(fileName); err != nil {
		l.file = nil
		return false, false
	}
	end := d.state.cutPoint(data[:l.end], l.end-d.rewriteRoom()-int64(d.state.headBytes))
	if end == int64(len(data)) {
		return true, false
	}
	file, can := l.file.(interface{ Truncate(int64) error })
	if !can {
		return false, false
	}
	rewrite = end < l.end
	var heads []byte
	if rewrite {
		heads = d.state.appendAllHeads(nil)
	}
	keep := func() error {
		if _, err := l.file.WriteAt(heads, end); err != nil {
			return err
		}
		return l.file.Sync()
	}
	if err = keep(); host.NoRoom(err) && file.Truncate(end) == nil {
		l.end = end
		err = keep()
	}
	if end += int64(len(heads)); err != nil || file.Truncate(end) != nil {
		return false, false
	}
	// Another process may have read beyond the new end, so it must start again.
	l.end, l.last, l.torn, l.edition = end, nil, false, host.Random()|1
	if _, err := l.file.WriteAt(appendHeader(nil, Format, d.cluster, l.edition), 0); err != nil {
		l.edition = 0
	}
	return l.edition != 0, rewrite
}

// appendAllHeads appends what a cut must not take.
func (s *state) appendAllHeads(b []byte) []byte {
	for _, h := range s.all {
		if h.size > 0 {
			b = s.appendHeads(b, h)
		}
	}
	s.forgetShared()
	return s.appendDirty(b, 0)
}

// cutPoint returns the last end of a record, up to a limit, at which the log has the same intents as it has in whole,
// less those that have been dropped since. If there is none, it is the log's end.
func (s *state) cutPoint(log []byte, limit int64) int64 {
	cut, open, dropped := int64(headerSize), map[key]bool{}, 0
	scan(log[headerSize:], func(k kind, object string, fields []byte) {
		end := int64(cap(log) - cap(fields) + len(fields))
		if (k == kindSender || k == kindIntent || k == kindSettled) && len(fields) >= idSize {
			intent := key{object, [idSize]byte(fields)}
			if _, kept := s.intents[intent]; kept {
				cut = 0
			} else if k != kindSettled && !open[intent] {
				open[intent], dropped = true, dropped+1
			} else if k == kindSettled && open[intent] {
				open[intent], dropped = false, dropped-1
			}
		}
		if dropped == 0 && end <= limit {
			cut = end
		}
	})
	if cut == 0 || cut > limit {
		return int64(len(log))
	}
	return cut
}
