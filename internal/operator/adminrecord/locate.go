package adminrecord

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const (
	// Variable is the environment variable that names the place for a cluster whose map names none yet.
	Variable = "LEDGERLOCK_RECORD"
	// DevelopmentDir is a development cluster's default place, beside its first admin's profile.
	DevelopmentDir = "record"
	maxPlace       = 4096
	// HowToName ends the error for a cluster that needs a place.
	HowToName = "Name a bucket or a shared directory that all admins can write and that outlasts the cluster, " +
		"with --record s3://bucket/prefix or " + Variable
)

// For opens the record that a cluster's or a backup's map names, and requires that map's mark. A place that the admin has given
// goes before the named one, and the environment's comes last. The map may be nil.
func For(admin *profile.Profile, m *pb.ClusterMap, given string, timeout time.Duration) (_ *Record, err error) {
	where := given
	if where == "" {
		if where, err = Named(admin, m); err != nil {
			return nil, err
		}
	}
	if where, err = Resolve(cmp.Or(where, os.Getenv(Variable))); err != nil {
		return nil, err
	}
	r, err := Open(where, admin.Credentials.Current(), timeout)
	if err == nil && m != nil {
		r.Require(m.RecordMark())
	}
	return r, err
}

// Named returns the place where the record must be, or nothing. For a map of release 0.5, that is where this admin's old files have gone.
func Named(admin *profile.Profile, m *pb.ClusterMap) (string, error) {
	if where := placeOf(admin, m); where != "" {
		return where, nil
	}
	return placeOfImport(admin)
}

// placeOf returns the place that a map names. A development cluster's directory may have been moved or copied, with its record.
func placeOf(admin *profile.Profile, m *pb.ClusterMap) string {
	if m == nil {
		return ""
	}
	if m.GetSettings().GetDevelopment() && admin.Path != "" && filepath.Base(m.RecordPlace()) == DevelopmentDir {
		beside := filepath.Join(filepath.Dir(admin.Path), DevelopmentDir)
		if _, err := os.Stat(filepath.Join(beside, admin.Credentials.CA.FileTag())); err == nil {
			return beside
		}
	}
	return m.RecordPlace()
}

// Resolve checks a place as an admin has written it, and returns it as a map names it. It fails with ErrUnnamed for the empty one.
func Resolve(where string) (string, error) {
	switch {
	case where == "":
		return "", ErrUnnamed
	case len(where) > maxPlace:
		return "", fmt.Errorf("the record's place has %d bytes, over the limit of %d", len(where), maxPlace)
	case place.IsBucket(where):
		return strings.TrimRight(where, "/"), nil
	case place.LooksRemote(where):
		return "", fmt.Errorf("%q is a URL or another machine's path, but the record is in a directory that is mounted here, or at s3://bucket/prefix", where)
	case place.LooksUnexpanded(where):
		return "", fmt.Errorf("the record's place %q begins with a ~, which only a shell replaces: write the whole path", where)
	}
	return host.Abs(where)
}
