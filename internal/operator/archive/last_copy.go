package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A new base has only what the cluster can still read. If a version has been damaged on every replica, or has gone
// with a salvage's hole, an old base may have its last copy.

// damagedVersions are those whose contents a base lacks through damage, by their objects' names.
type damagedVersions map[string][]versionRange

type versionRange struct{ first, last proof.Version }

// note takes a page of that base.
func (d damagedVersions) note(p *pb.RecordPage) {
	add := func(object string, first, last proof.Version) {
		d[strings.Clone(object)] = append(d[object], versionRange{first, last})
	}
	for _, gap := range p.Gaps {
		if gap.Cause == pb.RecordPage_Gap_MISSING {
			add(gap.Object, proof.Version(gap.First), proof.Version(gap.Last))
		}
	}
	for _, r := range p.Records {
		if r.Contents == pb.RecordPage_Record_DAMAGED {
			receipt, _ := proof.ParseBody(r.Statement) // A malformed one fails the reading.
			add(receipt.Object, receipt.Head.Version, receipt.Head.Version)
		}
	}
}

// intactIn describes the first of them whose contents a page has, or returns nothing.
func (d damagedVersions) intactIn(p *pb.RecordPage) string {
	for _, r := range p.GetRecords() {
		ranges := d[string(proof.ObjectInBody(r.Statement))]
		if len(ranges) == 0 || len(r.Request) == 0 {
			continue
		}
		receipt, _ := proof.ParseBody(r.Statement) // A malformed one has no version.
		if v := receipt.Head.Version; slices.ContainsFunc(ranges, func(in versionRange) bool { return in.first <= v && v <= in.last }) {
			return fmt.Sprintf("version %d of %q", v, receipt.Object)
		}
	}
	return ""
}

// findLastCopy says why a base may have the last copy of a damaged version. It returns nothing if the base has none of them.
func (s source) findLastCopy(ctx context.Context, base baseID, wanted damagedVersions) (reason string, _ error) {
	if len(wanted) == 0 {
		return "", nil
	}
	for object, err := range s.store.List(ctx, base.prefix(), "") {
		_, number, ok := parseName(object.Name)
		if err != nil {
			return "", err
		} else if !ok {
			continue
		}
		var version string
		found, err := s.findPage(ctx, base, number, nil, func(p page) bool {
			version = wanted.intactIn(p.records)
			return version != ""
		})
		switch {
		case isDamage(err):
			return err.Error(), nil // What can't be read may have them.
		case err != nil:
			return "", err
		case found:
			last, err := lastSegment(ctx, s.store, base)
			return fmt.Sprintf("it has %s: get that with backup extract --up-to %s", version, base.segment(last)), err
		}
	}
	return "", nil
}
