package machine

import (
	"fmt"
	"io"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

type numberLock struct {
	beside string
	number uint64
}

func (d dir) LockNumber(beside string, n uint64) (io.Closer, error) {
	l := numberLock{beside, n}
	if holder := d.disk.numbers[l]; holder != nil && !holder.dead {
		return nil, fmt.Errorf("%s: %w", d, host.ErrLocked)
	}
	if d.disk.numbers == nil {
		d.disk.numbers = map[numberLock]*Process{}
	}
	d.disk.numbers[l] = d.process
	return heldNumber{d, l}, nil
}

type heldNumber struct {
	dir
	lock numberLock
}

func (h heldNumber) Close() error {
	if h.disk.numbers[h.lock] == h.process {
		delete(h.disk.numbers, h.lock)
	}
	return nil
}
