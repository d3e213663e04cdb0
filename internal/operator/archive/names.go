package archive

import (
	"context"
	"fmt"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
)

// A segment's name is epoch-0000000000/base-000001/000000/001. Names sort in the order in which the objects were made.

const (
	epochPrefix  = "epoch-"
	perDirectory = 1000
)

// baseID names a base. The numbers start again in each epoch.
type baseID struct{ epoch, number uint32 }

func (b baseID) String() string {
	return fmt.Sprintf("%s%010d/base-%06d", epochPrefix, b.epoch, b.number)
}

func (b baseID) prefix() string { return b.String() + "/" }

// end sorts after the name of each of the base's segments, since a letter follows every digit.
func (b baseID) end() string { return b.prefix() + "a" }

func (b baseID) segment(number uint64) string {
	return fmt.Sprintf("%s/%06d/%03d", b, number/perDirectory, number%perDirectory)
}

// afterAnnexes sorts between those of a segment and the next segment.
func (b baseID) afterAnnexes(number uint64) string { return b.segment(number) + "a" }

// annexName starts with the name of its segment. Two followers may write annexes for the same one, so each uses a number of its own.
func annexName(segment string, writer, number uint64) string {
	return fmt.Sprintf("%s.%016x.%09d", segment, writer, number)
}

// parseAnnex takes apart an annex's name.
func parseAnnex(name string) (segment, writer uint64, ok bool) {
	var number uint64
	segmentName, rest, _ := strings.Cut(name, ".")
	_, segment, ok = parseName(segmentName)
	_, err := fmt.Sscanf(rest, "%x.%d", &writer, &number)
	return segment, writer, ok && err == nil && name == annexName(segmentName, writer, number)
}

// parseName takes apart a segment's name. Objects that are neither segments nor annexes are no part of the archive.
func parseName(name string) (base baseID, number uint64, ok bool) {
	var directory uint64
	_, err := fmt.Sscanf(name, epochPrefix+"%d/base-%d/%d/%d", &base.epoch, &base.number, &directory, &number)
	number += directory * perDirectory
	return base, number, err == nil && number > 0 && name == base.segment(number)
}

// firstAfter finds the first segment with a prefix that follows a name. Its number is 0 if there is none.
func firstAfter(ctx context.Context, store backup.Store, prefix, after string) (baseID, uint64, error) {
	for object, err := range store.List(ctx, prefix, after) {
		if base, number, ok := parseName(object.Name); ok || err != nil {
			return base, number, err
		}
	}
	return baseID{}, 0, nil
}

// listBases returns the oldest first, with one request for each.
func listBases(ctx context.Context, store backup.Store) (bases []baseID, _ error) {
	for after := ""; ; {
		base, number, err := firstAfter(ctx, store, epochPrefix, after)
		if number == 0 || err != nil {
			return bases, err
		}
		bases, after = append(bases, base), base.end()
	}
}

// lastSegment returns the highest number in a base, or 0. It lists only a few thousand names, however many there are.
func lastSegment(ctx context.Context, store backup.Store, base baseID) (last uint64, _ error) {
	for step, growing := uint64(perDirectory), true; step >= perDirectory; {
		_, number, err := firstAfter(ctx, store, base.prefix(), base.segment(last+step))
		if err != nil {
			return 0, err
		}
		if growing, last = growing && number > last, max(last, number); growing {
			step *= 2
		} else {
			step /= 2
		}
	}
	for object, err := range store.List(ctx, base.prefix(), base.segment(last)) {
		if err != nil {
			return 0, err
		}
		if _, number, ok := parseName(object.Name); ok {
			last = max(last, number)
		}
	}
	return last, nil
}
