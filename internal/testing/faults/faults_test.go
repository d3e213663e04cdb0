package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "fleet" {
		if err := ServeFleet(context.Background(), os.Stdin, os.Stdout); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	// The servers and the load are killed in the end, so only a halt makes their races fail a test.
	if err := os.Setenv("GORACE", "halt_on_error=1 "+os.Getenv("GORACE")); err != nil {
		panic(err)
	}
	local.WithOwnMemory(m.Run)
}

// TestScenarios runs each scenario at a small size.
func TestScenarios(t *testing.T) {
	binary, err := local.Binary()
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range Scenarios {
		if s.Name == "reckless" { // it proves a refusal by waiting out the bound
			continue
		}
		if s.Name == "restore-archive" { // its mixed form has the same script
			continue
		}
		t.Run(s.Name, func(t *testing.T) {
			if t.Parallel(); s.traced {
				needTracer(t)
			}
			if testing.Short() && (s.mixed || s.Name == "collection") && s.Name != "mixed" {
				t.Skip("it takes too long for -short")
			}
			size := Size{Clients: 50, Rate: 150, Duration: 2 * time.Second}
			if s.mixed {
				size.Clients, size.Duration = 20, 15*time.Second
			}
			if slices.Contains([]string{"identity", "reverts", "disaster", "restore-cluster", "restore-archive-mixed", "collection-under-fire"}, s.Name) { // their steps take time of their own
				size.Duration = 4 * time.Second
			}
			var out strings.Builder
			dir := t.TempDir()
			result, err := Run(t.Context(), s, Options{
				Size: size, Seed: 1, Dir: dir, Binary: binary, FleetCommand: []string{os.Args[0], "fleet"},
				Bound: time.Minute, Out: &out,
			})
			defer t.Logf("\n%s%v", &out, result.Report)
			if err != nil {
				t.Error(err)
				logs, _ := filepath.Glob(filepath.Join(dir, "cluster", "*.log"))
				for _, path := range logs {
					log, _ := os.ReadFile(path)
					t.Logf("%s ends:\n%s", filepath.Base(path), log[max(0, len(log)-4000):])
				}
				return
			}
			if result.Report.Versions < size.Clients || len(result.Faults) == 0 {
				t.Errorf("the run did too little: %v, with faults %v", result.Report, result.Faults)
			}
			if (s.Name == "restore-cluster" || s.Name == "restore-archive-mixed") && result.Faults["losses acknowledged"] == 0 {
				t.Error("no appliance was told of the loss")
			}
		})
	}
}

// TestLoadShowsALoss is the whole tool against a real loss: every machine goes back, and the
// clients that could expose it have gone.
func TestLoadShowsALoss(t *testing.T) {
	t.Parallel()
	c := cluster{Cluster: local.StartTest(t, local.Options{})}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(each(c.Machines(), c.Kill))
	empty, err := c.save(c.Machines())
	must(err)
	var records []string
	for round := range 2 {
		must(c.restore(c.Machines(), empty))
		must(c.hideRestore(t.Context()))
		must(c.WaitHealthy(t.Context()))
		records = append(records, filepath.Join(t.TempDir(), "record"))
		_, err := Load(t.Context(), LoadOptions{
			FleetConfig: FleetConfig{
				Profile: c.Path("admin.toml"), Record: records[round], StateDir: t.TempDir(),
				Clients: 5, Seed: uint64(round), Mixed: true, Timeout: 10 * time.Second, Patience: time.Minute,
			},
			Rate: 200, Duration: time.Second, ClientFaultGap: 200 * time.Millisecond,
		})
		must(err)
		report, err := check.Files(records[round:], check.Options{Bound: time.Minute})
		must(err)
		must(report.Err())
	}
	report, err := check.Files(records, check.Options{})
	must(err)
	if report.Broken[check.OneChain] == 0 || report.Broken[check.Linearized] == 0 {
		t.Errorf("the two pasts went unnoticed: %v", report.Err())
	}
}
