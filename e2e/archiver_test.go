package e2e

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
)

func (c cluster) archiver() shell {
	profile := filepath.Join(c.t.TempDir(), "archiver.toml")
	c.admin().run(ok, "enroll", "archiver", "--role", "archiver", "--out", profile)
	return newShell(c.t, profile)
}

// archiving is a running "backup follow".
type archiving struct {
	*command
	url string
}

func (s shell) archiveTo(dest string, flags ...string) archiving {
	c := s.spawn(append([]string{"backup", "follow", dest, "--metrics", "127.0.0.1:0"}, flags...)...)
	eventually(s.t, "the archiver's metrics", func() bool { return c.said("/metrics") })
	return archiving{c, regexp.MustCompile(`http://\S+/metrics`).FindString(c.stderr.String())}
}

func (a archiving) metrics() string {
	response := must(http.DefaultClient.Do(must(http.NewRequestWithContext(a.t.Context(), http.MethodGet, a.url, nil))))
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body)))
}

func (a archiving) metric(name string) float64 {
	return must(strconv.ParseFloat(regexp.MustCompile(`(?m)^` + name + `\{.*\} (\S+)`).FindStringSubmatch(a.metrics())[1], 64))
}

// catchesUp waits until the archive has all that has been decided so far.
func (a archiving) catchesUp() {
	now := float64(time.Now().UnixMilli()) / 1000
	eventually(a.t, "a current archive", func() bool {
		return a.metric("ledgerlock_archive_whole_until_timestamp_seconds") > 0 && float64(time.Now().UnixMilli())/1000-a.metric("ledgerlock_archive_lag_seconds") > now
	})
}

func TestAnArchiverFollowsIntoADirectoryAndCanDoNothingElse(t *testing.T) {
	t.Parallel()
	c, dest := start(t, local.Options{}), filepath.Join(t.TempDir(), "archive")
	archiver := c.archiver()
	c.admin().put("config", "the plain text")
	first := archiver.archiveTo(dest)
	first.catchesUp()
	for _, problem := range must(promlint.New(strings.NewReader(first.metrics())).Lint()) {
		t.Error(problem)
	}
	for _, used := range regexp.MustCompile(`ledgerlock_archive_\w+`).FindAllString(string(must(os.ReadFile("../packaging/alerts.yml"))), -1) {
		first.metric(used)
	}
	check(t, first.cmd.Process.Signal(syscall.SIGTERM))
	first.exits(ok).says("the base is ready")
	second := archiver.archiveTo(dest, "--new-base")
	eventually(t, "a second base", func() bool { return second.said(`"the base is ready" base=epoch-0000000000/base-000002`) })

	for _, line := range [][]string{{"get", "config"}, {"status"}, {"revoke", "somebody"}, {"backup", "create", t.TempDir()}} {
		archiver.run(failed, line...).says("may not")
	}
	start(t, local.Options{}).admin().run(failed, "backup", "follow", dest).says("another cluster")
	c.admin().run(ok, "revoke", "archiver")
	second.exits(failed).says("revoked")
}

func TestAnArchiveGoesOnUnderANewCA(t *testing.T) {
	t.Parallel()
	c, dest := start(t, local.Options{}), t.TempDir()
	archiver := c.archiver()
	a := archiver.archiveTo(dest)
	a.catchesUp()
	c.admin().run(ok, "keys", "ca", "rotate")
	c.admin().run(ok, "backup", "verify", dest)
	c.admin().run(ok, "enroll", "archiver", "--role", "archiver", "--out", archiver.profile)
	eventually(t, "a new base", func() bool { return a.said("the CA has been replaced") })
	a.catchesUp()
	c.admin().run(ok, "backup", "verify", dest)
}

func TestAnArchiverOutlastsItsBucketAndRefusesOneWithoutConditions(t *testing.T) {
	t.Parallel()
	s3, c := objects.S3For(t), start(t, local.Options{})
	archiver := c.archiver()
	archiver.env = s3.Env()
	s3.Inject(func(*http.Request) objects.Fault { return objects.Unconditional })
	archiver.run(failed, "backup", "follow", objects.Bucket+"/archive").says("conditional writes")
	s3.Inject(objects.Flaky(0.2))
	a := archiver.archiveTo(objects.Bucket + "/archive")
	a.catchesUp()
	s3.Inject(objects.Outage)
	c.admin().put("config", "one")
	eventually(t, "a lag", func() bool { return a.metric("ledgerlock_archive_lag_seconds") > 3 })
	s3.Inject(nil)
	a.catchesUp()
}
