package rescue

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// rowReader returns a part's rows one at a time.
type rowReader struct {
	file   *backup.Reader
	header *pb.Part
	entry  func(*pb.Transfer_Entry) error // This may be nil.
	// A frame is visited once its rows have been returned. The last one is left to the caller.
	visit Visitor

	frame *pb.Transfer
	rows  []*pb.Transfer_Row // These are the frame's that have yet to be returned.
	index uint64             // This is the index of the last entry so far.

	// If reading is set, it has the file and the next two fields until it has been waited for.
	reading *host.Group
	ahead   *pb.Transfer
	failure error
}

// openRows returns a reader that must be closed. It reads a frame ahead, unless the runtime is nil.
func openRows(rt host.Runtime, dir backup.Place, part *pb.Part, hash io.Writer) (*rowReader, error) {
	file, header, err := backup.OpenHashedPart(dir, backup.PartName(part.GetShard().GetId()), hash)
	if err != nil {
		return nil, err
	}
	r := &rowReader{file: file, header: header, frame: new(pb.Transfer), index: part.Log.GetStoreIndex()}
	if rt != nil {
		r.reading = host.NewGroup(rt)
		r.reading.Go(r.read)
	}
	return r, nil
}

func (r *rowReader) read() {
	r.ahead = new(pb.Transfer)
	r.failure = r.file.Read(r.ahead)
}

// next returns io.EOF after the last row.
func (r *rowReader) next() (*pb.Transfer_Row, error) {
	for {
		for len(r.rows) > 0 {
			row := r.rows[0]
			if r.rows = r.rows[1:]; !holdsRetiredKeys(row) {
				return row, nil
			}
		}
		if r.frame.End {
			return nil, io.EOF
		}
		if err := r.nextFrame(); err != nil {
			return nil, err
		}
	}
}

func (r *rowReader) nextFrame() error {
	if err := r.visit(r.header, r.frame); err != nil {
		return err
	}
	if r.reading == nil {
		r.read()
	} else {
		r.reading.Wait()
	}
	if r.failure != nil {
		return r.failure
	}
	if r.frame, r.rows = r.ahead, r.ahead.Rows; r.reading != nil && !r.frame.End {
		r.reading.Go(r.read)
	}
	for _, e := range r.frame.Entries {
		if r.index++; e.Index != r.index {
			return fmt.Errorf("it lacks entry %d", r.index)
		}
		if r.entry == nil {
			continue
		}
		if err := r.entry(e); err != nil {
			return err
		}
	}
	return nil
}

// pastContents passes over a part's contents, which the visitor stores. It returns the other rows, and the contents as they are read back.
func (r *rowReader) pastContents(readBack func() (store.Rows, error)) (others, contents store.Rows, _ error) {
	isOther := func(row *pb.Transfer_Row) bool {
		_, isContents := store.EntryOfContents(row)
		return !isContents
	}
	for !r.frame.End && !slices.ContainsFunc(r.rows, isOther) {
		if err := r.nextFrame(); err != nil {
			return nil, nil, err
		}
	}
	stored, err := readBack()
	unvisited, drained := slices.DeleteFunc(slices.Clone(r.rows), isOther), false
	return r.next, func() (row *pb.Transfer_Row, err error) {
		if !drained {
			if row, err = stored(); !errors.Is(err, io.EOF) {
				return row, err
			}
			drained = true
		}
		if len(unvisited) == 0 {
			return nil, io.EOF
		}
		row, unvisited = unvisited[0], unvisited[1:]
		return row, nil
	}, err
}

// finish reads the file to its end.
func (r *rowReader) finish() error {
	for !r.frame.End {
		if err := r.nextFrame(); err != nil {
			return err
		}
	}
	return r.file.SkipRest()
}

func (r *rowReader) close() {
	if r.reading != nil {
		r.reading.Wait()
	}
	_ = r.file.Close() // It was only read.
}
