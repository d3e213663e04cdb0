package rescue

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Pass is work on many of a backup's parts, side by side.
type Pass struct {
	Runtime host.Runtime
	From    backup.Place
	Parts   []*pb.Part
	// Progress is called whenever the work has moved on, by one goroutine at a time. It may be nil.
	Progress func(step string)
}

// Verify verifies every part, and returns a census for each. Its error names all that fail.
func (p Pass) Verify(ctx context.Context) ([]Census, error) {
	censuses, errs := make([]Census, len(p.Parts)), make([]error, len(p.Parts))
	err := p.run(ctx, "verifying", 2, func(from backup.Place, i int) error {
		censuses[i], errs[i] = Verify(from, p.Parts[i])
		return context.Cause(ctx)
	})
	if err != nil {
		return nil, err
	}
	return censuses, errors.Join(errs...)
}

// Copy calls a function that reads a part once, for each part. It stops at the first error.
func (p Pass) Copy(ctx context.Context, copyPart func(from backup.Place, part *pb.Part) error) error {
	return p.run(ctx, "copying", 1, func(from backup.Place, i int) error { return copyPart(from, p.Parts[i]) })
}

// run does a job for each part, which reads that about so many times. The place that it is given fails once the work is to end.
func (p Pass) run(ctx context.Context, verb string, reads int64, job func(from backup.Place, i int) error) error {
	var mu sync.Mutex
	var read, total int64
	for _, part := range p.Parts {
		total += part.Bytes
	}
	count := func(n int) {
		mu.Lock()
		defer mu.Unlock()
		if read += int64(n); p.Progress != nil {
			p.Progress(fmt.Sprintf("%s: %d of %d MiB", verb, min(read/reads, total)>>20, total>>20))
		}
	}
	width := min(2*runtime.GOMAXPROCS(0), partsAtOnce) // Half of them may be waiting for the disk.
	return inParallel(ctx, p.Runtime, width, len(p.Parts), func(ctx context.Context, i int) error {
		return job(watchedPlace{p.From, func(n int) error { count(n); return context.Cause(ctx) }}, i)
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
