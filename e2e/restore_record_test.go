package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
)

func TestAConfirmedRestoreRefusesAClientThatAnotherAdminRevoked(t *testing.T) {
	t.Parallel()
	c, backup := start(t, local.Options{Nodes: 1}), t.TempDir()
	admin := c.admin()
	stolen, alice := admin.enroll("a1", "--write", "a1/"), admin.enroll("alice", "--role", "admin")
	admin.run(ok, "backup", "create", backup)
	alice.run(ok, "revoke", "a1")
	c.each(c.Machines(), c.Kill)

	restored := admin.restoredAsItIs("--from", backup, "--root-keys", c.Path("node-1/root-keys"), "--nodes", "1")
	restored.confirmAccess()
	stolen.at(restored).isRevoked("a1/x")
}

func TestARestoreWithoutItsRecordNeedsTheAdminsWordAndSaysWhatIsUnknown(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin := c.admin()
	client := admin.enroll("a1", "--write", "a1/")
	restore := c.restoreArgs()
	c.each(c.Nodes(), c.Kill)
	confirmed := append(restore, "--confirm", admin.token(restore...))
	c.loseRecord()
	admin.run(failed, confirmed...).says("is not there", recordIsLost)
	admin.run(failed, append(restore, recordIsLost)...).says("UNKNOWN: Without the record", "a name was revoked")
	admin.run(ok, append(confirmed, recordIsLost)...).says("UNKNOWN: Without the record", "serves only admin.toml")
	restored := launch(t, restore[len(restore)-1])
	client.at(restored).run(failed, "get", "a1/x", "--timeout", "3s").says("clients --confirm")
	restored.confirmAccess()
	restored.admin().run(ok, "revoke", "a1") // The record has been begun again.
}

func TestARestoreTakesNoForgedBackup(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, restore := c.admin(), c.restoreArgs()
	client, place := must(profile.Load(admin.enroll("a1", "--write", "a1/").profile)), backup.InDir(host.DirAt(restore[2]))
	c.each(c.Nodes(), c.Kill)
	if plan := admin.run(failed, restore...).says("is signed by", "add --confirm"); plan.said("genuine") {
		t.Errorf("a signed backup is doubted: %s", plan)
	}
	path, manifest := filepath.Join(restore[2], backup.Manifest), must(rescue.Load(place))
	signed, combined := read(path), t.TempDir()
	admin.run(ok, "backup", "combine", combined, restore[2], restore[2]).says("is signed by")

	check(t, backup.SaveManifest(place, manifest, nil))
	signature := signed[len(read(path)):]
	manifest.Map.Settings.HistoryRetentionMs = 1
	check(t, backup.SaveManifest(place, manifest, nil))
	check(t, os.WriteFile(path, append(read(path), signature...), 0o600))
	admin.run(failed, restore...).says("has been altered")
	admin.run(failed, "backup", "verify", restore[2]).says("has been altered")

	manifest.Map.SetRecord("", nil) // It poses as a backup of release 0.5.
	stranger := must(must(pki.NewIssuer(time.Now())).Issue(pki.Identity{Role: pki.Admin, Name: pki.FirstAdminName}, time.Now()))
	for _, forger := range []*pki.Credentials{nil, client.Credentials, stranger} {
		check(t, backup.SaveManifest(place, manifest, forger))
		admin.run(failed, restore...).says("may be forged", "--trust-unsigned")
		admin.run(ok, "backup", "combine", t.TempDir(), restore[2], combined).says("is not signed")
	}
	admin.run(failed, append(restore, "--trust-unsigned")...).says("UNKNOWN: It is unknown whether the source is genuine", "add --confirm")
}

func TestARestoreThatCannotWriteTheRecordLeavesTheOldClusterAsItWas(t *testing.T) {
	t.Parallel()
	s3, c := objects.S3For(t), start(t, local.Options{Nodes: 1})
	admin := c.admin()
	admin.wrapper = append([]string{"env"}, s3.Env()...)
	admin.run(ok, "record", "move", objects.Bucket+"/records/")
	restore := c.restoreArgs()
	admin.put("config", "after the backup")
	c.each(c.Nodes(), c.Kill)
	admin.run(failed, restore...).says("The record at", "ends with entry", "by admin")
	s3.Inject(func(r *http.Request) objects.Fault {
		if r.Method == http.MethodPut {
			return objects.Busy
		}
		return objects.None
	})
	admin.run(failed, append(restore, "--timeout", "8s", "--confirm", admin.token(restore...))...).says("left the old cluster as it was")
	c.each(c.Nodes(), c.restart)
	admin.holds("config", "after the backup")
}

// The later backup's mark is of a series that the first restore knew nothing of, so that one's record looks like an old copy.
func TestARestoreWithoutItsRecordFindsAClusterThatAnotherHasMadeInThatPlace(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin := c.admin()
	earlier := c.restoreArgs()
	for range 2 {
		admin.run(ok, "record", "restart", "--force")
	}
	later := c.restoreArgs()
	c.each(c.Machines(), c.PowerOff)
	c.loseRecord()
	admin.restored(slices.Concat(sourceIn(earlier), []string{recordIsLost})...)
	admin.run(failed, append(later, oldClusterIsOff, recordIsLost)...).says("machines of the old cluster still run")
}

// sourceIn returns the flags that name the source and its root keys, of those that restoreArgs has returned.
func sourceIn(restore []string) []string { return restore[1:slices.Index(restore, "--dir")] }
