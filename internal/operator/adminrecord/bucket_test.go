package adminrecord_test

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
)

func TestSeveralAdminsAndCrashesLeaveOneHistoryInABucket(t *testing.T) {
	t.Parallel()
	s3 := objects.S3For(t)
	adminrecord.RunSeeds(t, 4, func(name string) blob.Store { return must.Get(s3.Open(name)) })
}
