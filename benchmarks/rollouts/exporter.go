package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var (
	exporter = flag.Duration("exporter", 0, "time only fleet metrics, and commits for this `time` with and without it, in three turns")
	load     = flag.Float64("load", 2000, "with -exporter, the `number` of commits a second")
)

// timeExporter labels every name with one of 1,000 sites and of 10 models, and gives each a report.
func (r rig) timeExporter(ctx context.Context, objects []string, id ledgerlock.ID) {
	table := []byte("name,site,model\n")
	for i, object := range objects {
		table = fmt.Appendf(table, "%s,s%d,m%d\n", strings.TrimPrefix(object, "site/"), i%1000, i%10)
	}
	must.Do(os.WriteFile(filepath.Join(r.dir, "labels.csv"), table, 0o600))
	r.shell(fmt.Sprintf(`export LEDGERLOCK_PROFILE=%q LEDGERLOCK_STATE=state2
"$0" label --list labels.csv --column name --new --timeout 5m; "$0" enroll olga --role operator --out olga.toml`, r.Path("admin.toml")))
	r.report(ctx, id)
	defer r.connect(ctx, objects[:min(*online, len(objects))])()

	r.commitFor(ctx, "to warm up", *exporter/4)
	r.commitFor(ctx, "without it", *exporter/2)
	e := r.startExporter()
	r.commitFor(ctx, "during its first count", *exporter)
	e.stop()
	e = r.startExporter("--rate", "1e6")
	defer e.stop()
	fmt.Printf("the first count, with no limit on its rate, took %.1f s\n", e.await(`known\{.*\} 1`).Seconds())
	for range 3 {
		must.Do(e.Process.Signal(syscall.SIGSTOP))
		r.commitFor(ctx, "while it is paused", *exporter/2)
		must.Do(e.Process.Signal(syscall.SIGCONT))
		r.commitFor(ctx, "while it counts", *exporter)
	}
	failing := objects[len(objects)-1]
	outcome := fleet.Outcome{Status: fleet.Failed, Version: 1, ID: id, Hash: must.Get(r.client.Head(ctx, failing)).Hash}
	requireCommit(r.client.Put(ctx, failing+reportSuffix, fleet.AddToReport(nil, failing, outcome)))
	site := fmt.Sprintf(`label_appliances\{.*state="failed",value="s%d"\} 1`, (len(objects)-1)%1000)
	fmt.Printf("a failure showed, with its site, after %.1f s\n", e.await(site).Seconds())
	e.await(fmt.Sprintf(`fleet_appliances\{.*state="current"\} %s\n`, regexp.QuoteMeta(strconv.FormatFloat(float64(len(objects)-1), 'g', -1, 64))))
	fmt.Printf("%s\n%s\nthe slowest of %d scrapes took %s, and the last had %d series\n", regexp.MustCompile(`(?m)^ledgerlock_fleet_count_duration.*`).FindString(e.last),
		regexp.MustCompile(`VmHWM.*`).Find(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/status", e.Process.Pid)))), e.scrapes, e.slowest, strings.Count(e.last, "\nledgerlock_"))
	must.Do(e.Process.Signal(syscall.SIGSTOP))
	r.time("status --select --by", "failed", 1, "fleet status site/ --template site/{name} --select site --by site --counts")
}

// scraped is a running exporter.
type scraped struct {
	*exec.Cmd
	url, last string
	scrapes   int
	slowest   time.Duration
}

func (r rig) startExporter(flags ...string) *scraped {
	free := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	must.Do(free.Close())
	args := []string{"fleet", "metrics", "site/", "--template", "site/{name}", "--profile", "olga.toml", "--state", "olga", "--listen", free.Addr().String()}
	e := &scraped{Cmd: exec.Command(r.command, append(args, flags...)...), url: fmt.Sprintf("http://%s/metrics", free.Addr())}
	e.Dir, e.Stderr = r.dir, os.Stderr
	must.Do(e.Start())
	return e
}

func (e *scraped) stop() {
	must.Do(e.Process.Kill())
	_ = e.Wait() // It has been killed.
}

// await scrapes until a pattern matches, and returns how long that took.
func (e *scraped) await(pattern string) time.Duration {
	for began := time.Now(); time.Since(began) < 10*time.Minute; time.Sleep(100 * time.Millisecond) {
		asked := time.Now()
		if response, err := http.Get(e.url); err == nil {
			e.last = string(must.Get(io.ReadAll(response.Body)))
			must.Do(response.Body.Close())
			e.scrapes, e.slowest = e.scrapes+1, max(e.slowest, time.Since(asked))
		}
		if regexp.MustCompile(pattern).MatchString(e.last) {
			return time.Since(began)
		}
	}
	panic("the exporter never served " + pattern)
}

// commitFor commits 1 KiB at random times, and prints the latencies from those to the verified verdicts.
func (r rig) commitFor(ctx context.Context, title string, d time.Duration) {
	var mu sync.Mutex
	var latencies []time.Duration
	pipeline, began, served := r.client.Pipeline(ledgerlock.PipelineLimits{}), time.Now(), r.serverTime()
	for i, due := 0, began; due.Sub(began) < d; i, due = i+1, due.Add(time.Duration(mathrand.ExpFloat64()/(*load)*float64(time.Second))) {
		time.Sleep(time.Until(due))
		must.Do(pipeline.Put(ctx, fmt.Sprint("load/", i%4000), text(), func(v ledgerlock.Verdict, err error) {
			requireCommit(v, err)
			mu.Lock()
			defer mu.Unlock()
			latencies = append(latencies, time.Since(due))
		}))
	}
	pipeline.Wait()
	slices.Sort(latencies)
	at := func(share float64) float64 { return latencies[int(share*float64(len(latencies)))].Seconds() * 1000 }
	fmt.Printf("commits %-24s p50 %5.1f ms, p99 %5.1f ms, %.2f cores of the servers\n", title, at(0.5), at(0.99), (r.serverTime()-served).Seconds()/d.Seconds())
}
