package rescue

import (
	"context"
	"io"
	"runtime"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Copy calls a function that reads a part once, for each part. It stops at the first error.
func (p Pass) Copy(ctx context.Context, from backup.Place, copyPart func(from backup.Place, part *pb.Part) error) error {
	return p.run(ctx, from, "copying", 1, func(from backup.Place, i int) error { return copyPart(from, p.Parts[i]) })
}

// run does a job for each part, which reads that about so many times. The place that it is given fails once the work is to end.
func (p Pass) run(ctx context.Context, from backup.Place, verb string, reads int64, job func(from backup.Place, i int) error) error {
	var mu sync.Mutex
	var read, total int64
	for _, part := range p.Parts {
		total += part.Bytes
	}
	report := p.meter(verb)
	count := func(n int) {
		mu.Lock()
		defer mu.Unlock()
		read += int64(n)
		report(read/reads, total)
	}
	width := min(2*runtime.GOMAXPROCS(0), partsAtOnce) // Half of them may be waiting for the disk.
	return inParallel(ctx, p.Runtime, width, len(p.Parts), func(ctx context.Context, i int) error {
		return job(watchedPlace{from, func(n int) error { count(n); return context.Cause(ctx) }}, i)
	})
}

// watchedPlace tells a function of each read, and fails the read if that does.
type watchedPlace struct {
	backup.Place
	onRead func(bytes int) error
}

func (p watchedPlace) Read(name string) (io.ReadCloser, error) {
	file, err := p.Place.Read(name)
	return watchedFile{file, p.onRead}, err
}

type watchedFile struct {
	io.ReadCloser
	onRead func(bytes int) error
}

func (f watchedFile) Read(b []byte) (int, error) {
	n, err := f.ReadCloser.Read(b)
	if ended := f.onRead(n); ended != nil {
		return 0, ended
	}
	return n, err
}
