package main

import (
	"crypto/rand"
	"encoding/binary"
	"flag"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

var (
	edits       = flag.Int("edits", 0, "commit text, which each round changes in so many places, in place of random contents")
	differences = flag.Bool("differences", false, "the watchers ask for differences")
)

var text = sync.OnceValue(func() []byte { return load.NewScratch().Text(max(*size, 8)) })

// nextContents returns contents that begin with the time.
func nextContents() []byte {
	contents := slices.Clone(text())
	if *edits == 0 {
		rand.Read(contents)
	}
	places := max(*edits, 1)
	for n := range places {
		binary.BigEndian.PutUint64(contents[n*(len(contents)-8)/places:], uint64(time.Now().UnixNano()))
	}
	return contents
}
