package intent

import (
	"bytes"
	"errors"
	"io"
	"io/fs"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// read brings the state up to the log. Without the lock, a record that is being written looks torn, and waits for the next read.
func (d *Directory) read() error {
	if d.current { // Nobody else has added to the log.
		return nil
	}
	l, hadLog := &d.log, d.log.edition != 0
	var tail []byte
	var replaced bool
	var side sideFiles
	var unmade error
	err := d.unlocked(func() (err error) {
		if err = d.openDir(); isUnwritable(err) {
			unmade = err
			return nil // A directory that can't be made has nothing to read.
		} else if err == nil && !d.loaded.Load() {
			side, err = readSideFiles(l.dir)
		}
		// Another process may cut the log short between the look at its size and the read, as it does on a full disk.
		for again := err == nil; again; again = (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) && l.lock == nil {
			l.closeFile()
			tail, replaced, err = d.readTail()
		}
		if l.lock == nil || err != nil {
			l.closeFile()
		}
		return err
	})
	if l.unmade = unmade; err != nil {
		return err
	}
	if replaced {
		d.state.forgetLog()
	} else if replaced = hadLog && l.edition == 0; replaced {
		d.forgetOthers()
	}
	if l.reads++; replaced {
		d.logs.Add(1)
	}
	apply := d.apply
	if l.edition == 0 {
		apply = d.recovering
	}
	intact := scan(tail, apply)
	d.trim()
	if replaced || intact > 0 {
		d.sweep()
		for _, c := range d.queue {
			d.state.make(c)
		}
	}
	d.adopt(side)
	l.advance(tail[:intact])
	l.torn = intact < len(tail)
	d.current = l.lock != nil
	d.loaded.Store(true)
	return nil
}

// forgetOthers is for a log that is gone. That may have had the drop of any intent that another process has saved.
func (d *Directory) forgetOthers() {
	for k, v := range d.state.intents {
		if v.sender == 0 || v.sender != d.state.sender.number {
			d.state.settle(k)
		}
	}
}

// readTail opens the log, and returns what follows the part that was read, or all records if the log is another.
// The end moves over any records that it leaves out.
func (d *Directory) readTail() (tail []byte, replaced bool, err error) {
	l := &d.log
	f, err := l.dir.Open(fileName)
	if l.readOnly = nil; host.IsReadOnly(err) {
		l.readOnly = err
		f, err = host.OpenReadOnly(l.dir, fileName)
	}
	if errors.Is(err, fs.ErrNotExist) {
		l.edition = 0
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	l.file = f
	size, err := f.Size()
	var header [headerSize]byte
	if err == nil && size >= int64(headerSize) {
		_, err = f.ReadAt(header[:], 0)
	}
	if err != nil {
		return nil, false, err
	}
	edition, err := parseHeader(&header, d.cluster)
	if err != nil || size < int64(headerSize) {
		l.edition = 0
		return nil, false, err
	}
	from := l.end
	if replaced = edition != 0 && (edition != l.edition || size < l.end || !l.endsAsRead()); replaced || edition == 0 {
		from = int64(headerSize)
	}
	tail, omitted, err := readCondensed(f, span{from, size})
	if err != nil {
		return nil, false, err
	}
	if replaced || edition == 0 {
		l.last = nil
	}
	l.edition, l.end, l.named = edition, from+omitted, l.named && !replaced
	return tail, replaced, nil
}

// lastBytes is how many a reader keeps, to know the log again.
const lastBytes = 64

// advance moves the end over records that the state has.
func (l *logFile) advance(records []byte) {
	if l.end += int64(len(records)); len(records) > 0 {
		l.last = append(l.last[:0], records[max(len(records)-lastBytes, 0):]...)
	}
}

// endsAsRead is false if an older copy of this edition has been put back, though it may have grown again since.
func (l *logFile) endsAsRead() bool {
	found := make([]byte, max(len(l.last), 1))
	_, err := l.file.ReadAt(found, l.end-int64(len(found)))
	return err == nil && bytes.HasPrefix(found, l.last)
}

// isReplaced reports whether the log's name leads to another file than the open one, as after a restore of the directory.
// The lock is then that of a directory which no other process sees.
func (l *logFile) isReplaced(cluster pki.ClusterID) bool {
	f, err := host.OpenReadOnly(l.dir, fileName)
	if err != nil {
		return true
	}
	defer f.Close()
	var header [headerSize]byte
	_, _ = f.ReadAt(header[:], 0) // A header that can't be read has no edition.
	edition, _ := parseHeader(&header, cluster)
	size, _ := f.Size()
	return edition != l.edition || size != l.end || !(&logFile{file: f, end: l.end, last: l.last}).endsAsRead()
}
