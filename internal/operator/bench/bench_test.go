package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func short(t *testing.T) Config {
	c := Defaults()
	c.Rate, c.Objects, c.Connections, c.StateDir = new(200.0), 20, 2, t.TempDir()
	c.Warmup, c.Duration = 0, 300*time.Millisecond
	return c
}

// The subtests share their objects, so each also shows that a run continues what another left.
func TestRun(t *testing.T) {
	admin := local.StartTest(t, local.Options{RotateEvery: time.Second}).AdminProfile()
	limited, err := enrolment.Enroll(admin, "site", nil, []string{"site/"})
	if err != nil {
		t.Fatal(err)
	}
	observer, err := ledgerlock.New(admin, ledgerlock.WithStateDir(t.TempDir()))
	if err != nil {
		t.Fatal(err)
	}
	defer observer.Close()

	for name, c := range map[string]struct {
		profile *ledgerlock.Profile
		change  func(*Config)
		first   string // the first object's name
		kinds   int
	}{
		"sessions":              {admin, func(*Config) {}, "bench/0000000", 0},
		"saturation":            {admin, func(c *Config) { c.Rate = new(0.0) }, "bench/0000000", 0},
		"Put":                   {admin, func(c *Config) { c.Call = Put }, "bench/0000000", 0},
		"Update":                {admin, func(c *Config) { c.Call = Update }, "bench/0000000", 0},
		"a fleet":               {admin, func(c *Config) { c.Fleet = true }, "bench/0000000", 0},
		"a cold fleet over TLS": {admin, func(c *Config) { c.Fleet, c.Cold, c.TLSOnly = true, true, true }, "bench/0000000", 0},
		"an overload of text": {admin, func(c *Config) {
			c.Fleet, c.Isolated, c.Text, c.Overload, c.ObjectsEach = true, true, true, true, 3
			c.Changes = []load.RateChange{{At: 100 * time.Millisecond, Rate: 5000}}
		}, "bench/0000000-2", 0},
		"a limited profile": {limited, func(*Config) {}, "site/bench/0000000", 0},
		"a mixed load":      {admin, func(c *Config) { c.HeavyTail, c.ReadRate, c.Contenders = true, new(200.0), 2 }, "bench/0000000", 4},
	} {
		t.Run(name, func(t *testing.T) {
			config := short(t)
			c.change(&config)
			before, err := observer.Head(t.Context(), c.first)
			if err != nil {
				t.Fatal(err)
			}
			report, err := Run(t.Context(), c.profile, config)
			if err != nil {
				t.Fatal(err)
			}
			if report.Void() != nil || report.Max == 0 || report.Unknown+report.Errors > 0 || len(report.Kinds) != c.kinds {
				t.Errorf("the report is:\n%v", report)
			}
			if config.Cold && report.Dials == 0 || config.TLSOnly && report.ByDatagram > 0 {
				t.Errorf("the calls went the wrong way:\n%v", report)
			}
			if after, err := observer.Head(t.Context(), c.first); err != nil || after.Version <= before.Version {
				t.Errorf("%s went from version %d to %d: %v", c.first, before.Version, after.Version, err)
			}
		})
	}

	t.Run("objects stay only on request", func(t *testing.T) {
		for _, want := range []int{0, 21, 0} {
			config := short(t)
			config.Prefix, config.Contenders, config.Keep = "kept/", 2, want > 0
			if report, err := Run(t.Context(), admin, config); err != nil || report.Void() != nil {
				t.Fatal(report, err)
			}
			left := 0
			for _, err := range observer.List(t.Context(), config.Prefix) {
				if left++; err != nil {
					t.Fatal(err)
				}
			}
			if left != want {
				t.Errorf("%d objects are left, not %d", left, want)
			}
		}
	})

	// To a run, a version that it has no receipt for looks like one that the cluster made up.
	for _, stage := range []string{"measuring", "checking"} {
		t.Run("a foreign version before "+stage, func(t *testing.T) {
			config := short(t)
			config.Progress = func(now string) {
				if !strings.HasPrefix(now, stage) {
					return
				}
				if v, err := observer.Put(t.Context(), "bench/0000000", nil); v.Outcome != ledgerlock.Committed {
					t.Fatal(v, err)
				}
			}
			report, err := Run(t.Context(), admin, config)
			if err != nil || report.Wrong == 0 || report.Void() == nil {
				t.Errorf("it went unnoticed: %v, %v", report, err)
			}
		})
	}

	t.Run("a prefix outside the profile", func(t *testing.T) {
		config := short(t)
		config.Prefix = "other/"
		if _, err := Run(t.Context(), limited, config); err == nil || !strings.Contains(err.Error(), `"other/"`) {
			t.Errorf("the error is %v", err)
		}
	})
}

func TestAReceiptMustFollowTheHead(t *testing.T) {
	head := ledgerlock.Head{Version: 4, Hash: ledgerlock.Hash{4}}
	for name, c := range map[string]struct {
		receipt ledgerlock.Receipt
		want    load.Outcome
	}{
		"the next version":   {ledgerlock.Receipt{Version: 5, Previous: head.Hash}, load.Done},
		"a skipped version":  {ledgerlock.Receipt{Version: 6, Previous: head.Hash}, load.Wrong},
		"a repeated version": {ledgerlock.Receipt{Version: 4, Previous: head.Hash}, load.Wrong},
		"a fork":             {ledgerlock.Receipt{Version: 5, Previous: ledgerlock.Hash{9}}, load.Wrong},
	} {
		o := &object{name: "a", head: head}
		if got, err := o.accept(ledgerlock.Verdict{Outcome: ledgerlock.Committed, Object: "a", Receipt: &c.receipt}, 0); got != c.want {
			t.Errorf("%s: the outcome is %d (%v), want %d", name, got, err, c.want)
		}
	}
}

func TestPartsDivideTheObjects(t *testing.T) {
	c, names := Config{Objects: 100, Parts: 7}, map[string]int{}
	for c.Part = 1; c.Part <= c.Parts; c.Part++ {
		for i := range c.share(c.Objects) {
			names[c.objectName(i)]++
		}
	}
	whole := Config{Part: 1, Parts: 1}
	for i := range c.Objects {
		if n := names[whole.objectName(i)]; n != 1 || len(names) != c.Objects {
			t.Fatalf("object %d is in %d parts, which have %d objects in all", i, n, len(names))
		}
	}
}

func TestALightRunUsesNoMoreObjectsThanItMakesCalls(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Config)
		want   int
	}{
		"light":           {func(c *Config) { c.Rate, c.Duration = new(10.0), time.Second }, 20},
		"light reads too": {func(c *Config) { c.Rate, c.ReadRate, c.Duration = new(10.0), new(100.0), time.Second }, 220},
		"contenders only": {func(c *Config) { c.Contenders = 4 }, 16},
		"heavy":           {func(c *Config) { c.Rate = new(20_000.0) }, 60_000},
		"saturation":      {func(c *Config) { c.Rate, c.ReadRate = new(1.0), new(0.0) }, 60_000},
		"a fleet":         {func(c *Config) { c.Rate, c.Fleet = new(1.0), true }, 60_000},
	} {
		config := Defaults()
		c.change(&config)
		if config.FitObjects(); config.Objects != c.want {
			t.Errorf("%s: %d objects, want %d", name, config.Objects, c.want)
		}
	}
}
