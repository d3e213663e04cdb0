package e2e

import (
	"bytes"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
)

func TestAURLIsRefusedInPlaceOfAPath(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	sh, good := c.admin(), t.TempDir()
	const url, unknownURL = "s3://bucket/monday", "gs://bucket/monday"
	sh.run(ok, "backup", "create", good)
	for _, line := range [][]string{
		{"backup", "create", unknownURL},
		{"backup", "verify", unknownURL},
		{"backup", "verify", "s3:/bucket/monday"},
		{"backup", "verify", "s3:bucket/monday"},
		{"backup", "verify", " " + url},
		{"backup", "combine", unknownURL, good, good},
		{"backup", "combine", t.TempDir(), good, unknownURL},
		{"backup", "seed", good, url},
		{"accept-loss", "1", "--from", unknownURL},
		{"restore", "--from", good, "--dir", url, "--root-keys", "root-keys"},
		{"init", "--dir", url},
		{"enroll", "reader", "--read", "site/", "--out", url},
		{"audit", "site/a", "--export", url},
		{"get", "site/a", "--state", url},
		{"commit", "site/a", url},
		{"renew", good, url},
	} {
		sh.run(usage, line...).says("is a URL")
	}
	if made := must(filepath.Glob("*:")); len(made) > 0 {
		t.Errorf("a command has made the directory %s", made[0])
	}
	sh.run(failed, "get", url).says("no version") // An object's name may be anything.
}

func TestEveryCommandTakesABackupInABucket(t *testing.T) {
	t.Parallel()
	s3, c := objects.S3For(t), start(t, local.Options{})
	admin, keys := c.admin(), c.Path("node-1/root-keys")
	admin.env = s3.Env()
	const monday, salvage, both = objects.Bucket + "/backups/monday", objects.Bucket + "/backups/monday-salvage/", objects.Bucket + "/both"
	s3.Inject(objects.Flaky(0.1))
	admin.put("config", "kept")
	admin.run(ok, "backup", "create", monday).says("is intact")
	admin.run(failed, "backup", "create", monday).says("is not empty")
	admin.run(ok, "backup", "create", salvage, "--salvage")
	admin.run(ok, "backup", "combine", both, salvage, monday)
	admin.run(ok, "backup", "verify", both).says("is intact")
	admin.run(failed, "backup", "verify", objects.Bucket+"/backups").says("not a finished backup")
	admin.run(failed, "backup", "verify", "s3://another").says("bucket does not exist")
	admin.run(ok, "backup", "extract", both, "config", "--root-keys", keys).says("kept")
	admin.run(ok, "backup", "seed", both, c.Path("node-1")).says("Seeded 2 shards")
	admin.run(failed, "accept-loss", "1", "--from", both).says("shard 1 serves")
	admin.restored("--from", both, "--root-keys", keys, "--rehearsal").admin().holds("config", "kept")

	s3.Inject(func(*http.Request) objects.Fault { return objects.Unconditional })
	admin.run(failed, "backup", "create", objects.Bucket+"/tuesday").says("does not honour conditional writes")
	s3.Inject(nil)
	admin.env = append(admin.env, "AWS_SECRET_ACCESS_KEY=mistyped")
	admin.run(failed, "backup", "verify", monday).says("permission denied")
}

func TestTheCommandHasNoCodeThatAsksAMetadataService(t *testing.T) {
	t.Parallel()
	program := must(os.ReadFile(must(local.Binary())))
	for _, trace := range []string{"credentials.(*IAM)", "/latest/meta-data"} {
		if bytes.Contains(program, []byte(trace)) {
			t.Errorf("the program contains %q", trace)
		}
	}
}

func TestABucketThatHangsEndsAVerificationAtItsTimeout(t *testing.T) {
	t.Parallel()
	silent := must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	s := newShell(t, "")
	s.env = []string{"AWS_ACCESS_KEY_ID=a", "AWS_SECRET_ACCESS_KEY=b", "AWS_REGION=us-east-1", "AWS_ENDPOINT_URL_S3=http://" + silent.Addr().String()}
	s.run(failed, "backup", "verify", "s3://bucket/a", "--timeout", "200ms").says("has not answered in 200ms")
}
