// A test adds this file to the command. Each process then has a clock of its own, which is up to an hour wrong, and jumps.
package main

import (
	"hash/maphash"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

type wrongClock struct {
	host.Runtime
	seed maphash.Seed
}

func init() { host.Real = wrongClock{host.Real, maphash.MakeSeed()} }

func (w wrongClock) Now() time.Time {
	const jumpEvery = 10 * time.Second
	offset := time.Duration(maphash.Comparable(w.seed, w.Elapsed()/jumpEvery)%uint64(2*time.Hour)) - time.Hour
	return w.Runtime.Now().Add(offset)
}
