package bench

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Skew sends about half of the load to some of a new cluster's equal shards. The zero value sends it anywhere. It is a flag's value.
type Skew struct {
	hot    []uint64
	shards uint64
}

var errSkew = errors.New("it must name some of N shards, but not all, as 2,6/8 does")

// Set parses a value such as 2,6/8.
func (s *Skew) Set(text string) error {
	list, of, _ := strings.Cut(text, "/")
	shards, err := strconv.ParseUint(of, 10, 13)
	if err != nil {
		return errSkew
	}
	var hot []uint64
	for field := range strings.SplitSeq(list, ",") {
		shard, err := strconv.ParseUint(field, 10, 13)
		if hot = append(hot, shard); err != nil || shard == 0 || shard > shards || uint64(len(hot)) >= shards {
			return errSkew
		}
	}
	*s = Skew{hot, shards}
	return nil
}

func (s *Skew) String() string {
	if s.shards == 0 {
		return ""
	}
	return fmt.Sprintf("%s/%d", strings.Trim(strings.ReplaceAll(fmt.Sprint(s.hot), " ", ","), "[]"), s.shards)
}

// Type names the value in a command's help.
func (*Skew) Type() string { return "I,J/N" }

// place lengthens a name until it falls in a hot shard, or in another.
func (s *Skew) place(name string, hot bool) string {
	if s.shards == 0 {
		return name
	}
	for try := 0; ; try++ {
		longer := fmt.Sprint(name, "-", try)
		if before, _ := bits.Mul64(proof.Locate(longer), s.shards); slices.Contains(s.hot, before+1) == hot {
			return longer
		}
	}
}
