// Command rollouts times the commands that change a fleet, on a cluster that it starts on this machine.
// It checks the counts that each prints, and gives its peak memory.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var (
	objects  = flag.Int("objects", 60000, "the `number` of appliances")
	binary   = flag.String("binary", "", "the ledgerlock `command` (default: build it)")
	shards   = flag.Int("shards", 0, "the `number` of shards (default: as for init)")
	nodes    = flag.Int("nodes", 3, "the `number` of nodes")
	kinds    = flag.Int("kinds", 0, "with -approved, make only this `number` of directories, and link the objects to those, which takes far less disk")
	brief    = flag.Bool("brief", false, "leave out the diff and show, and stop after the first revert, which takes half the disk")
	reports  = flag.Bool("reports", true, "give each appliance a report")
	online   = flag.Int("online", 60000, "with -reports, the most `agents` that are connected")
	waves    = flag.String("waves", "", "time only a rollout in these `waves`, which the connected agents apply while the others are off")
	approved = flag.Bool("approved", false, "time approving bundles, and rolling those out; with -brief, leave out one file for all")
	again    = flag.String("again", "", "with -waves, time one more such rollout for each of these `commands`, which commas separate")
)

type rig struct {
	*local.Cluster
	dir            string
	command        string // This is the program to time.
	client         *ledgerlock.Client
	markerContents setup.MarkerContents
}

func main() {
	flag.Parse()
	if *binary == "" {
		*binary = must.Get(local.Binary())
	}
	ctx := context.Background()
	r := rig{command: *binary, Cluster: must.Get(local.Start(ctx, local.Options{Binary: *binary, Shards: *shards, Nodes: *nodes})), dir: must.Get(os.MkdirTemp("", "rollouts-"))}
	defer func() { must.Do(r.Close()); must.Do(os.RemoveAll(r.dir)) }()
	r.client = must.Get(ledgerlock.New(r.AdminProfile(), ledgerlock.WithStateDir(filepath.Join(r.dir, "state")), func(s *setup.Client) {
		s.OnMarkers = func(m setup.MarkerContents) { r.markerContents = m }
	}))
	defer r.client.Close()
	newID := func() ledgerlock.ID { return must.Get(r.client.NewID(ctx)) }

	var names []string
	must.Do(os.MkdirAll(filepath.Join(r.dir, "out", "site"), 0o700))
	for i := range *objects {
		names = append(names, fmt.Sprintf("site/%05d", i))
	}
	must.Do(os.WriteFile(filepath.Join(r.dir, "one"), text(), 0o600))
	must.Do(os.WriteFile(filepath.Join(r.dir, "names"), []byte(strings.Join(names, "\n")), 0o600))
	must.Do(os.WriteFile(filepath.Join(r.dir, "canaries"), []byte(strings.Join(names[:*objects/100], "\n")), 0o600))

	r.time("rollout, creating", "committed", *objects, "rollout one --objects names --create --id", newID())
	if *labelled {
		r.timeLabels(ctx, names, newID)
		return
	}
	if *waves != "" {
		r.timeWaves(ctx, names[:min(*online, *objects)], newID)
		return
	}
	if *exporter > 0 {
		r.timeExporter(ctx, names, newID())
		return
	}
	if *approved {
		r.timeApproved(names, newID)
		return
	}
	for _, name := range names {
		must.Do(os.WriteFile(filepath.Join(r.dir, "out", name), text(), 0o600))
	}
	r.time("audit", "versions", *objects, "audit site/")
	if !*brief {
		r.time("--dry-run --diff", "unsent", *objects, "rollout --from out --dry-run --diff --id", newID())
	}
	id, counted := newID(), "committed"
	r.time("rollout --from", "committed", *objects, "rollout --from out --id", id)
	if *reports {
		r.report(ctx, id)
		connected := names[:min(*online, *objects)]
		leave := r.connect(ctx, connected)
		r.time("fleet status", "online", len(connected), "fleet status site/")
		leave()
		counted = "applied"
	}
	if !*brief {
		r.time("rollouts show", counted, *objects, "rollouts show", id)
	}
	r.time("rollouts revert", "reverted", *objects, "rollouts revert", id, "--id", newID())
	if *reports {
		r.time("fleet status, behind", "behind", *objects, "fleet status site/")
	}
	if *brief {
		return
	}
	r.time("rollout --from, again", "committed", *objects, "rollout --from out --id", newID())
	id = newID()
	r.time("rollout of 1%", "committed", *objects/100, "rollout one --objects canaries --id", id)
	r.time("rollouts abort", "closed", *objects-*objects/100, "rollouts abort", id)
	id = newID()
	r.time("rollout of one file", "committed", *objects, "rollout one --id", id)
	r.time("its revert", "reverted", *objects, "rollouts revert", id, "--id", newID())
}

func (r rig) timeWaves(ctx context.Context, connected []string, newID func() ledgerlock.ID) {
	r.report(ctx, newID())
	defer r.connect(ctx, connected)()
	r.time("fleet status", "online", len(connected), "fleet status site/")
	for r.command = range strings.FieldsFuncSeq(*binary+","+*again, func(c rune) bool { return c == ',' }) {
		wait := r.applyNext(ctx, connected)
		r.time("rollout in waves", "committed", *objects, "rollout one --waves", *waves, "--id", newID())
		wait()
	}
}

// text returns 1 KiB in 16 lines, which differ from those of any other call, and compress little.
func text() []byte {
	random := make([]byte, 768)
	rand.Read(random)
	lines := base64.StdEncoding.AppendEncode(nil, random)
	for end := 63; end < len(lines); end += 64 {
		lines[end] = '\n'
	}
	return lines
}

// lastLine keeps the last line that is written to it.
type lastLine []byte

func (l *lastLine) Write(b []byte) (int, error) {
	*l = append(*l, b...)
	*l = slices.Delete(*l, 0, bytes.LastIndexByte(bytes.TrimSuffix(*l, []byte("\n")), '\n')+1)
	return len(b), nil
}

// serverTime is the processor time that the nodes and anchors have used.
func (r rig) serverTime() (total time.Duration) {
	for _, name := range r.Machines() {
		fields := strings.Fields(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/stat", r.Process(name).PID())))))
		total += time.Duration(must.Get(strconv.Atoi(fields[13]))+must.Get(strconv.Atoi(fields[14]))) * 10 * time.Millisecond
	}
	return total
}

// time runs a command from an empty state directory, and requires one of its counts. With a count of -1 it is a review, which exits 1, and must have that field.
func (r rig) time(title, field string, want int, words ...any) {
	state := filepath.Join(r.dir, "command-state")
	must.Do(os.RemoveAll(state))
	args := append(strings.Fields(fmt.Sprintln(words...)), "--json")
	if args[0] == "rollout" || args[0] == "rollouts" {
		args = append(args, "--prefix", "site/")
	}
	cmd, notes := exec.Command(r.command, args...), new(bytes.Buffer)
	var out lastLine
	cmd.Dir, cmd.Stdout, cmd.Stderr = r.dir, &out, notes
	cmd.Env = append(os.Environ(), "LEDGERLOCK_PROFILE="+r.Path("admin.toml"), "LEDGERLOCK_STATE="+state, "LEDGERLOCK_TRUST=trust")
	began, served := time.Now(), r.serverTime()
	peak, err := runMeasured(cmd)
	took := time.Since(began)
	var counts map[string]any
	if json.Unmarshal(out, &counts) != nil || counts[field] == nil || want >= 0 && (err != nil || counts[field] != float64(want)) {
		panic(fmt.Sprintf("%s: want %d %s: %v: %s%s", title, want, field, err, out, notes))
	}
	cpu := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	fmt.Printf("%-23s %5.1f s, %5.1f s of its own CPU, %5.1f s of the servers', %4d MB\n", title, took.Seconds(), cpu.Seconds(), (r.serverTime() - served).Seconds(), peak>>10)
}

// runMeasured runs a command, and returns its peak memory in KiB. The peak that its exit reports may be this program's, from before the exec.
func runMeasured(cmd *exec.Cmd) (peak int, err error) {
	must.Do(cmd.Start())
	ended := make(chan error)
	go func() { ended <- cmd.Wait() }()
	for {
		select {
		case err := <-ended:
			return peak, err
		case <-time.After(10 * time.Millisecond):
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", cmd.Process.Pid)) // It may have just ended.
			if _, rest, ok := strings.Cut(string(status), "VmHWM:"); ok {
				peak = must.Get(strconv.Atoi(strings.Fields(rest)[0]))
			}
		}
	}
}
