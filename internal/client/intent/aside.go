package intent

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A process that can't write its drops to the log, as while another keeps the lock, sets them aside in a file of their own.
// That has records and no header, and never changes. Every reader applies those files after the log. The next process
// to write moves their records to the log, and removes the files once that is durable.
const (
	asidePrefix = "settled-"
	asideSuffix = ".log"
)

// aside is what those files held when they were last read.
type aside struct {
	names   []string
	records []byte
}

// readAside comes before a read of the log, which has the records of any file that has been removed by then.
func readAside(dir host.Dir) (a aside, _ error) {
	names, err := dir.List()
	for _, name := range names {
		if !strings.HasPrefix(name, asidePrefix) || !strings.HasSuffix(name, asideSuffix) {
			continue
		}
		records, err := host.ReadFile(readOnlyDir{dir}, name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return aside{}, err
		}
		scan(records, func(k kind, object string, fields []byte) {
			if k == kindSettled || k == kindLeft || k == kindHeads {
				a.records = appendRecord(a.records, k, object, fields)
			}
		})
		a.names = append(a.names, name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return a, err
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
	if err != nil {
		return err
	}
	for i := range covered {
		d.queue[i].aside = true
	}
	return nil
}

// owed reports whether the change is a drop, or the like, that nothing on the disk has.
func (c change) owed() bool { return c.request == nil && !c.aside }
