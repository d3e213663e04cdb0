package e2e

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
)

// monitored is a cluster whose machines serve their metrics, and log all that they can, as JSON.
type monitored struct {
	cluster
	addresses map[string]string
}

func startMonitored(t *testing.T) monitored {
	c := monitored{start(t, local.Options{}), map[string]string{}}
	ports := must(topology.ReservePorts(len(c.Machines())))
	t.Cleanup(ports.Release)
	for i, name := range c.Machines() {
		c.addresses[name] = ports.Addresses[i]
		check(t, c.Kill(name))
		check(t, os.Remove(c.LogPath(name)))
	}
	c.each(c.Machines(), c.restart)
	check(t, c.WaitHealthy(patient(t)))
	return c
}

func (c monitored) restart(name string) error {
	return c.Restart(name, "env", "LEDGERLOCK_METRICS="+c.addresses[name],
		"sh", "-c", `binary=$1; shift 2; exec "$binary" serve --log-level debug --log-format json "$@"`, "sh")
}

// fetch returns code 0 if nothing answers.
func fetch(url string) (code int, body string) {
	response, err := http.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func (c monitored) get(name, path string) (int, string) {
	return fetch("http://" + c.addresses[name] + path)
}

// sum adds up a metric over the running machines, for the series that have all the labels, such as shard="1".
func (c monitored) sum(metric string, labels ...string) (total float64) {
	for _, name := range c.Machines() {
		code, body := c.get(name, "/metrics")
		if code == 0 {
			continue
		}
		parser := expfmt.NewTextParser(model.LegacyValidation)
		for _, family := range must(parser.TextToMetricFamilies(strings.NewReader(body))) {
			for _, sample := range must(expfmt.ExtractSamples(new(expfmt.DecodeOptions), family)) {
				series := sample.Metric.String()
				lacks := func(label string) bool { return !strings.Contains(series, label) }
				if strings.HasPrefix(series, "ledgerlock_"+metric+"{") && !slices.ContainsFunc(labels, lacks) {
					total += float64(sample.Value)
				}
			}
		}
	}
	return total
}

func (c monitored) reaches(want float64, metric string, labels ...string) {
	c.t.Helper()
	eventually(c.t, fmt.Sprint(metric, labels, " is ", want), func() bool { return c.sum(metric, labels...) == want })
}

func (c monitored) answers(name, path string, want int, phrase string) {
	c.t.Helper()
	eventually(c.t, fmt.Sprintf("%s%s gives %d %s", name, path, want, phrase), func() bool {
		code, body := c.get(name, path)
		return code == want && strings.Contains(body, phrase)
	})
}

func (c monitored) logs(name, message string) {
	c.t.Helper()
	eventually(c.t, name+" logs "+message, func() bool { return strings.Contains(c.Log(name), `"msg":"`+message+`"`) })
}

func TestMetricsCountEachDecisionOnce(t *testing.T) {
	t.Parallel()
	c := startMonitored(t)
	sh := c.admin()
	// A request that is sent again, as after an election, may be timed again, and its answer is a repeat.
	const commits = 12
	var last verdict
	for i := range commits {
		last = sh.with("one").run(ok, "commit", fmt.Sprint("object-", i), "-", "--json").verdict("committed")
	}
	c.admin().with("one").run(ok, "commit", last.Object, "-", "--id", last.ID)
	sh.with("two").run(closed, "commit", last.Object, "-", "--expect", "7")
	sh.run(ok, "get", last.Object)

	id := sh.newID()
	sh.run(unknown, "lookup", "a", id).says("may still commit", "ledgerlock resolve a "+id)
	c.reaches(0, "closures_total", `reason="resolved"`)
	sh.run(closed, "resolve", "a", id)
	sh.run(closed, "lookup", "a", id, "--json").verdict("closed")
	sh.run(ok, "lookup", last.Object, last.ID, "--json").verdict("committed")

	c.reaches(3*commits, "shard_commits_total")
	c.reaches(1, "closures_total", `reason="head_moved"`)
	c.reaches(1, "closures_total", `reason="resolved"`)
	for metric, least := range map[string]float64{
		"commit_duration_seconds_count": commits + 2, "repeats_total": 3, "reads_total": 1,
		"durable_duration_seconds_count": commits, "disk_free_bytes": 1,
	} {
		if got := c.sum(metric); got < least {
			t.Errorf("%s is %v, want at least %v", metric, got, least)
		}
	}
	for _, name := range []string{"node-1", "anchor-1"} {
		if c.sum("sync_duration_seconds_sum", `machine="`+name+`"`) <= 0 {
			t.Errorf("%s has timed no sync", name)
		}
	}
	expiring := filepath.Join(t.TempDir(), "expiring.toml")
	sh.run(ok, "enroll", "expiring", "--read", "", "--valid-for", "2d", "--out", expiring)
	must(newClient(t, must(ledgerlock.LoadProfile(expiring))).Head(patient(t), last.Object))
	sh.run(ok, "status").says(`The certificate of "expiring", which is connected, expires`)
	sh.run(ok, "keys", "rotate")
	c.reaches(3*2, "key_retired_below")
	c.reaches(6*2, "replica_key_generation")

	// The manual lists exactly these metrics, and the alert rules use no others.
	must(c.client().Admin().Status(patient(t))) // it stays connected
	var all string
	for _, name := range c.Machines() {
		_, body := c.get(name, "/metrics")
		for _, problem := range must(promlint.New(strings.NewReader(body)).Lint()) {
			t.Error(problem)
		}
		all += body
	}
	names := func(pattern, text string) (found []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
			found = append(found, match[1])
		}
		slices.Sort(found)
		return slices.Compact(found)
	}
	served := names(`# TYPE ledgerlock_(\w+)`, all)
	if listed := names("(?m)^\\| `([a-z_]+)(\\{.*\\})?` \\|", string(must(os.ReadFile("../docs/metrics.md")))); !slices.Equal(served, listed) {
		t.Errorf("served: %v\nin docs/metrics.md: %v", served, listed)
	}
	rules := string(must(os.ReadFile("../packaging/alerts.yml")))
	for _, used := range names(`ledgerlock_(\w+?)(_bucket|_count)?\b`, rules) {
		if !slices.Contains(served, used) && !strings.HasPrefix(used, "archive_") { // The archiver's test checks those.
			t.Errorf("an alert rule uses %s, which no machine serves", used)
		}
	}
	if alerts, sections := names(`alert: (\w+)`, rules), names(`(?m)^### (Ledgerlock\w+)`, string(must(os.ReadFile("../docs/operations.md")))); !slices.Equal(alerts, sections) {
		t.Errorf("alerts: %v\nin docs/operations.md: %v", alerts, sections)
	}
}

func TestMonitoringShowsTrouble(t *testing.T) {
	t.Parallel()
	c := startMonitored(t)
	for _, name := range c.Machines() {
		c.answers(name, "/readyz", http.StatusOK, "ready")
	}

	c.each([]string{"anchor-1"}, c.Kill)
	c.reaches(0, "anchor_usable", `anchor="anchor-1"`)
	c.logs("node-1", "anchor is lost")
	c.answers("node-1", "/readyz", http.StatusOK, "ready")
	c.admin().run(ok, "status", "--wait", "1m")
	c.admin().run(failed, "status", "--strict").says("anchor-1: ")
	c.each([]string{"anchor-2"}, c.Kill)
	c.answers("node-1", "/readyz", http.StatusServiceUnavailable, "anchors")
	c.answers("node-1", "/healthz", http.StatusOK, "ok")
	c.each([]string{"anchor-1", "anchor-2"}, c.restart)
	c.reaches(9, "anchor_usable")
	c.logs("node-1", "anchor is no longer lost")
	c.reaches(6, "ready")
	c.admin().run(ok, "status", "--wait", "1m", "--strict")

	c.each([]string{"node-3"}, c.Kill)
	c.reaches(2, "link_broken", `to="node-3"`)
	c.logs("node-1", "link is broken")
	c.each([]string{"node-3"}, c.restart)
	c.reaches(0, "link_broken")
	c.logs("node-1", "link is no longer broken")
	c.admin().run(ok, "status", "--wait", "1m", "--strict")

	// A node that could not start again must hold up a rolling restart.
	rootKeys := filepath.Join(c.Path("node-3"), "root-keys")
	kept := read(rootKeys)
	check(t, os.WriteFile(rootKeys, []byte(c.admin().run(ok, "keys", "root", "new").stdout.String()), 0o600))
	c.reaches(1, "missing_root_keys")
	c.admin().run(failed, "status", "--strict").says("node-3: it serves, but could not start again")
	check(t, os.WriteFile(rootKeys, kept, 0o600))

	// Every copy of a commit is lost, so its shard refuses, until one good disk returns.
	c.admin().with("one").run(ok, "commit", "a", "-")
	c.each(c.Nodes(), c.Kill)
	saved := map[string]string{}
	for _, name := range c.Nodes() {
		saved[name] = must(c.SaveData(name))
	}
	c.each(c.Nodes(), c.Wipe)
	c.each(c.Nodes(), c.restart)
	c.logs("node-2", "replica is out of its group")
	c.reaches(0, "replica_joined")
	c.reaches(0, "replica_leader")
	for _, name := range c.Nodes() {
		check(t, c.Kill(name))
		check(t, c.RestoreData(name, saved[name]))
		check(t, c.restart(name))
	}
	c.reaches(9, "replica_joined")
	c.reaches(3, "replica_leader")
}

// spellings are the ways in which a careless log line or error would show bytes.
func spellings(secret []byte) []string {
	secret = secret[:12]
	return []string{
		string(secret), hex.EncodeToString(secret), base64.StdEncoding.EncodeToString(secret), strings.Trim(fmt.Sprintf("%d", secret), "[]"),
		strings.Trim(string(must(json.Marshal(string(secret)))), `"`),
	}
}

func TestLogsAndMetricsHoldNoSecrets(t *testing.T) {
	t.Parallel()
	c := startMonitored(t)
	const object, contents, appliance = "private-object/7", "private contents of the object", "private-appliance"
	path := filepath.Join(t.TempDir(), "appliance.toml")
	c.admin().run(ok, "enroll", appliance, "--write", "private-object/", "--out", path)
	sh := newShell(t, path)
	committed := sh.with(contents).run(ok, "commit", object, "-", "--json").verdict("committed")
	sh.with("other "+contents).run(reused, "commit", object, "-", "--id", committed.ID)
	sh.run(failed, "get", "private-other")
	sh.run(failed, "status")
	c.admin().run(ok, "keys", "rotate", "--emergency")
	// A connection without TLS, a repair, and a start that fails.
	fetch("http://" + c.AdminProfile().Addresses[0])
	c.each([]string{"node-2"}, c.Kill)
	c.each([]string{"node-2"}, c.Wipe)
	c.each([]string{"node-2"}, c.restart)
	check(t, c.WaitHealthy(patient(t)))
	sh.run(ok, "get", object).says(contents)
	c.logs("node-2", "adopted a log")
	c.logs("node-1", "handshake failed")
	logs := sh.run(failed, "serve", c.Path("node-1"), "--log-format", "json").says("in use by another process").stderr.String()

	secrets := [][]byte{[]byte(object), []byte(contents), must(ledgerlock.LoadProfile(path)).Credentials.Key.(ed25519.PrivateKey), c.AdminProfile().Credentials.Key.(ed25519.PrivateKey)}
	var public string
	for _, name := range c.Machines() {
		logs += c.Log(name)
		for _, endpoint := range []string{"/metrics", "/healthz", "/readyz"} {
			_, body := c.get(name, endpoint)
			public += body
		}
		for _, file := range must(filepath.Glob(filepath.Join(c.Path(name), "*key.pem"))) {
			text := must(os.ReadFile(file))
			secrets = append(secrets, must(profile.ParseKey(text)), bytes.Split(text, []byte("\n"))[1][32:])
		}
		c.answers(name, "/debug/pprof/", http.StatusNotFound, "")
	}
	rootKey := regexp.MustCompile(`[0-9a-f]{64}`).Find(must(os.ReadFile(filepath.Join(c.Path("node-1"), "root-keys"))))
	secrets = append(secrets, must(hex.DecodeString(string(rootKey))))

	for line := range strings.Lines(logs) {
		var record struct{ Time, Level, Msg string }
		if err := json.Unmarshal([]byte(line), &record); err != nil || record.Time == "" || record.Level == "" || record.Msg == "" {
			t.Errorf("a log line is not structured: %s", line)
		}
	}
	for i, secret := range secrets {
		for _, spelling := range spellings(secret) {
			if strings.Contains(logs+public, spelling) {
				t.Errorf("secret %d shows as %q", i, spelling)
			}
		}
	}
	if strings.Contains(public, appliance) {
		t.Error("the metrics name a client")
	}
}

func TestProfilesAndMetricsAreOffUnlessAskedFor(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1, Anchors: 1})
	if log := c.Log("node-1"); strings.Contains(log, "http://") {
		t.Errorf("a plain serve has a web port:\n%s", log)
	}
	check(t, c.Stop("node-1"))
	sh := c.admin()
	sh.run(failed, "serve", c.Path("node-1"), "--pprof", ":0").says("--pprof", "not a loopback address")
	sh.run(failed, "serve", c.Path("node-1"), "--metrics", "7410").says("cannot serve metrics", "missing port")
	sh.run(usage, "serve", c.Path("node-1"), "--log-format", "xml").says("text or json")
	sh.run(failed, "page", "--listen", ":0").says("--listen", "not a loopback address")

	node := sh.spawn("serve", c.Path("node-1"), "--pprof", "127.0.0.1:0")
	eventually(t, "the node serves profiles", func() bool { return node.said("listening") })
	if code, body := fetch(regexp.MustCompile(`http://\S+`).FindString(node.stderr.String()) + "goroutine?debug=1"); !strings.Contains(body, "goroutine profile") {
		t.Errorf("got %d: %s", code, body)
	}

	path := filepath.Join(t.TempDir(), "appliance.toml")
	sh.run(ok, "enroll", "appliance", "--read", "", "--out", path)
	newShell(t, path).run(failed, "page").says("may not administer")
}
