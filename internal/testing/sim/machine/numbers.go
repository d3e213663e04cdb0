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
	if locked, _ := d.IsNumberLocked(beside, n); locked {
		return nil, fmt.Errorf("%s: %w", d, host.ErrLocked)
	}
	if d.disk.numbers == nil {
		d.disk.numbers = map[numberLock]*Process{}
	}
	d.disk.numbers[l] = d.process
	return heldNumber{d, l}, nil
}

func (d dir) IsNumberLocked(beside string, n uint64) (bool, error) {
	holder := d.disk.numbers[numberLock{beside, n}]
	return holder != nil && !holder.dead, nil
}

func (d dir) IsAnyNumberLocked(beside string, first, last uint64) (bool, error) {
	for l, holder := range d.disk.numbers {
		if l.beside == beside && first <= l.number && l.number <= last && !holder.dead {
			return true, nil
		}
	}
	return false, nil
}

func (d dir) Identity(string) uint64 {
	if d.disk.identity == 0 && !d.disk.Full {
		d.disk.identity = host.Random() | 1
	}
	return d.disk.identity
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
