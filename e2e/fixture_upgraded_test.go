package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// From release 0.6 on, each release has a third fixture, with the admins' record of a cluster that was upgraded from 0.5.
// Only such a record begins with the files of that release. The fixture has nothing else but the first admin's profile.
const upgradedFixtures = fixtures + "/upgraded"

func TestUpgradedFixtures(t *testing.T) {
	t.Parallel()
	eachFixture(t, upgradedFixtures, openUpgradedFixture)
}

func TestNewFixtureOfAnUpgradedRecord(t *testing.T) {
	long(t)
	t.Parallel()
	inOwnNetwork(t, func() { makeAndOpen(t, upgradedFixtures, makeUpgradedFixture, openUpgradedFixture) })
}

func makeUpgradedFixture(t *testing.T, archive string) {
	c, _, _ := startFixture(t, filepath.Join(fixtures, "fifth-release.tar.gz"))
	dir, admin := t.TempDir(), c.admin()
	admin.run(ok, "finish-upgrade", "--record", c.Path("first-place"), "--timeout", patience.String())
	admin.run(ok, "revoke", "appliance", "--timeout", patience.String())
	check(t, local.CopyDir(c.Path("first-place"), filepath.Join(dir, "upgraded")))
	check(t, os.RemoveAll(c.Path("first-place")))
	admin.run(ok, "record", "restart", c.Path("second-place"), "--timeout", patience.String())
	check(t, local.CopyDir(c.Path("second-place"), filepath.Join(dir, "restarted")))
	copyFile(t, c.Path(profile.AdminFile), filepath.Join(dir, profile.AdminFile))
	tar(t, "-czf", archive, "--owner=0", "--group=0", "--numeric-owner", "-C", dir, ".")
}

func openUpgradedFixture(t *testing.T, archive string) {
	dir := t.TempDir()
	tar(t, "-xzf", archive, "-C", dir)
	admin := must(profile.Load(filepath.Join(dir, profile.AdminFile))).Credentials
	for place, origin := range map[string]pb.RecordEntry_Origin{"upgraded": pb.RecordEntry_UPGRADE, "restarted": pb.RecordEntry_LOSS} {
		record := must(must(adminrecord.Open(filepath.Join(dir, place), admin, patience)).Read(patient(t)))
		if record.Origin != origin || origin == pb.RecordEntry_UPGRADE && record.OldSettings == nil {
			t.Errorf("the %s record has the origin %v, and the earlier settings %v", place, record.Origin, record.OldSettings)
		}
		if table := tableOf(t, record); table.Lookup("revoked").Revoked == 0 || table.Lookup("appliance").Revoked == 0 {
			t.Errorf("the %s record lacks a revocation", place)
		}
	}
}
