package rescue

import (
	"context"
	"errors"
	"io"
	"math"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// WriteSeeds is a source's Verify, and in the same reading writes each part as the seed of a new epoch, under the part's name.
// So a distant source is not read again, and can't change after it was verified. If it fails, none of the files may be used.
func (p Pass) WriteSeeds(ctx context.Context, from Source, to host.Dir) (_ []Census, err error) {
	seeds := make([]seedWriter, len(p.Parts))
	for i, part := range p.Parts {
		seeds[i] = seedWriter{dir: to, name: backup.PartName(part.Shard.Id)}
		p.visitors = append(p.visitors, seeds[i].write)
	}
	censuses, err := from.Verify(ctx, p)
	for i := range seeds {
		err = errors.Join(err, seeds[i].close())
	}
	return censuses, err
}

// ThinSeeds takes out of the seeds that WriteSeeds has written the contents that the cluster had dropped.
// It takes a census for each of the pass's parts, and gives it the digest of its new seed.
func (p Pass) ThinSeeds(ctx context.Context, seeds backup.Place, censuses []*Census) error {
	return p.run(ctx, seeds, "leaving out the contents that were dropped", 1, func(seeds backup.Place, i int) (err error) {
		censuses[i].Seed, err = rewriteSeed(seeds, backup.PartName(p.Parts[i].Shard.Id), (*pb.Part).CloneVT, func(frame *pb.Transfer) error {
			frame.Rows = censuses[i].thinner.Apply(frame.Rows)
			return nil
		})
		return err
	})
}

// rewriteSeed replaces a seed with one whose header and frames have passed through two functions, and returns its digest.
func rewriteSeed(seeds backup.Place, name string, editHeader func(*pb.Part) *pb.Part, edit func(*pb.Transfer) error) (digest []byte, _ error) {
	r, header, err := backup.OpenPart(seeds, name)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	header = editHeader(header)
	sum, read := backup.NewSeedDigest(header), editing(r, edit)
	_, err = backup.SavePart(seeds, name, header, func(frame *pb.Transfer) error {
		if err := read(frame); err != nil {
			return err
		}
		sum.Add(frame)
		return nil
	})
	return sum.Sum(), err
}

// seedReader turns a part's frames into those of a new epoch's seed, and passes them on.
type seedReader struct {
	next   Visitor
	digest *backup.SeedDigest
	sum    []byte // This is set by the last frame.
}

func (s *seedReader) visit(header *pb.Part, frame *pb.Transfer) error {
	if s.digest == nil {
		s.digest = backup.NewSeedDigest(header)
	}
	store.Disinherit(frame.Rows, math.MaxUint32)
	if s.digest.Add(frame); frame.End {
		s.sum = s.digest.Sum()
	}
	return s.next(header, frame)
}

type seedWriter struct {
	dir    host.Dir
	name   string
	file   host.File // This is open from the first frame to the last.
	frames *backup.Writer
}

func (s *seedWriter) write(header *pb.Part, frame *pb.Transfer) error {
	if s.file == nil {
		file, err := s.dir.Create(s.name)
		if err != nil {
			return err
		}
		s.file = file
		if s.frames, err = backup.BeginPart(io.NewOffsetWriter(file, 0), header); err != nil {
			return err
		}
	}
	if err := s.frames.Write(frame); err != nil || !frame.End {
		return err
	}
	return errors.Join(s.file.Sync(), s.close())
}

func (s *seedWriter) close() (err error) {
	if s.file != nil {
		err = s.file.Close()
	}
	s.file, s.frames = nil, nil
	return err
}
