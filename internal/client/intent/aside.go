package intent

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A process that can't write its drops to the log, as while another keeps the lock, sets them aside in a file of their own.
// That has records and no header, and never changes. Every reader applies those files after the log. The next process
// to write moves their records to the log, and removes the files once that is durable.
//
// A full disk usually still takes an empty file. So there each record is spelled in the name of one: its kind,
// its object's hash and its fields, in hexadecimal. Readers find the object among the intents.
const (
	asidePrefix = "settled-"
	asideSuffix = ".log"
	emptySuffix = ".name"
)

// aside is what those files held when they were last read.
type aside struct {
	names   []string
	records []byte
	damaged bool // A file is written whole and is never empty, so none can be torn.
}

// readAside comes before a read of the log, which has the records of any file that has been removed by then.
func readAside(dir host.Dir) (a aside, _ error) {
	names, err := dir.List()
	for _, name := range names {
		if strings.HasPrefix(name, asidePrefix) && strings.HasSuffix(name, emptySuffix) {
			a.names = append(a.names, name)
		}
		if !strings.HasPrefix(name, asidePrefix) || !strings.HasSuffix(name, asideSuffix) {
			continue
		}
		records, err := host.ReadFile(readOnlyDir{dir}, name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return aside{}, err
		}
		intact := 0
		scan(records, func(k kind, object string, fields []byte) {
			intact += recordOverhead + len(object) + len(fields)
			if k == kindSettled || k == kindLeft || k == kindHeads {
				a.records = appendRecord(a.records, k, object, fields)
			}
		})
		a.names, a.damaged = append(a.names, name), a.damaged || intact == 0 || intact < len(records)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return a, err
}

// spell returns the name of the empty file that stands for a drop, or for an intent that is left behind.
func (c change) spell() string {
	if c.left {
		return fmt.Sprintf("%s%02x%016x%x%x%s", asidePrefix, kindLeft, proof.Locate(c.object), c.id[:], c.encode(), emptySuffix)
	}
	return fmt.Sprintf("%s%02x%016x%x%s", asidePrefix, kindSettled, proof.Locate(c.object), c.id[:], emptySuffix)
}

// addSpelled adds the empty files' records to the others. It comes after a read of the log. Once a drop has been applied
// the state no longer has its object, so each record is remembered for as long as its file is there.
func (d *Directory) addSpelled() {
	l, known := &d.log, d.log.spelled
	l.spelled = nil
	var objects map[spelledKey]string
	for _, name := range l.aside.names {
		digits, isEmpty := strings.CutSuffix(strings.TrimPrefix(name, asidePrefix), emptySuffix)
		b, err := hex.DecodeString(digits)
		if !isEmpty || err != nil || len(b) < 1+8+idSize || kind(b[0]) != kindSettled && kind(b[0]) != kindLeft {
			continue
		}
		record, found := known[name]
		if !found {
			if objects == nil {
				objects = map[spelledKey]string{}
				for k := range d.state.intents {
					objects[spelledKey{proof.Locate(k.object), k.id}] = k.object
				}
			}
			object, found := objects[spelledKey{binary.BigEndian.Uint64(b[1:]), proof.ID(b[9:])}]
			if !found {
				continue
			}
			record = appendRecord(nil, kind(b[0]), object, b[9:])
		}
		l.remember(name, record)
		l.aside.records = append(l.aside.records, record...)
	}
}

type spelledKey struct {
	object uint64
	id     proof.ID
}

func (l *logFile) remember(name string, record []byte) {
	if l.spelled == nil {
		l.spelled = map[string][]byte{}
	}
	l.spelled[name] = record
}

type readOnlyDir struct{ host.Dir }

func (d readOnlyDir) Open(name string) (host.File, error) { return host.OpenReadOnly(d.Dir, name) }

// removeAside is for the writer, once the log has the files' records.
func (l *logFile) removeAside() {
	for _, name := range l.aside.names {
		_ = l.dir.Remove(name) // A file that stays is applied again, to no effect.
	}
	l.aside = aside{}
}

// setAside copies the queue's drops to a new file. Only the writer takes anything out of the queue, so that holds still.
func (d *Directory) setAside() error {
	var records []byte
	covered := len(d.queue)
	for _, c := range d.queue {
		if c.owed() {
			records = c.appendTo(records)
		}
	}
	if records == nil {
		return nil
	} else if err := d.unlocked(d.openDir); err != nil {
		return err
	}
	name := fmt.Sprintf("%s%016x%s", asidePrefix, host.Random(), asideSuffix)
	err := d.unlocked(func() error {
		return host.Replace(d.log.dir, name, name+".tmp", func(f host.File) error {
			host.LeaveToOwner(d.log.dir, f, fileName)
			_, err := f.WriteAt(records, 0)
			return err
		})
	})
	if noSpace(err) {
		err = d.setAsideInNames(slices.Clone(d.queue[:covered]))
	}
	if err != nil {
		return err
	}
	for i := range covered {
		d.queue[i].aside = true
	}
	return nil
}

func (d *Directory) setAsideInNames(changes []change) error {
	return d.unlocked(func() error {
		for _, c := range changes {
			if !c.owed() || c.record != nil || c.isHint() {
				continue
			}
			f, err := d.log.dir.Create(c.spell())
			if err != nil {
				return err
			}
			d.log.remember(c.spell(), c.appendTo(nil))
			if err := f.Close(); err != nil {
				return err
			}
		}
		if err := d.log.dir.SyncDir(); err != nil || !slices.ContainsFunc(changes, func(c change) bool { return c.owed() && c.record != nil }) {
			return err
		}
		return syscall.ENOSPC // The acknowledgement of a loss has no intent to give its object.
	})
}

// owed reports whether the change is a drop, or the like, that nothing on the disk has.
func (c change) owed() bool { return c.request == nil && !c.aside }

// isHint reports whether no caller can get a wrong answer if the change is lost.
func (c change) isHint() bool { return c.left && !c.shown }
