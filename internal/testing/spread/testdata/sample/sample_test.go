package sample

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/spread"
)

var meeting = flag.String("meeting", "", "a directory in which two tests wait for each other")

func TestMain(m *testing.M) {
	spread.StartEarly("TestDies")
	spread.Main(m, "TestFails")
}

func meet(t *testing.T, other string) {
	if err := os.WriteFile(filepath.Join(*meeting, t.Name()), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for ; ; time.Sleep(time.Millisecond) {
		if _, err := os.Stat(filepath.Join(*meeting, other)); err == nil {
			return
		}
	}
}

func TestParts(t *testing.T) {
	spread.Run(t, "passes (once)", TestPasses)
	spread.Run(t, "skips", TestSkips)
	spread.Run(t, "dies", TestDies)
	spread.Run(t, "fails", TestFails)
}

func TestMeetsLeft(t *testing.T)  { meet(t, "TestMeetsRight") }
func TestMeetsRight(t *testing.T) { meet(t, "TestMeetsLeft") }
func TestPasses(t *testing.T)     { t.Run("inner", func(*testing.T) {}) }
func TestSkips(t *testing.T)      { t.Skip() }
func TestDies(*testing.T)         { os.Exit(3) }
func TestHangs(*testing.T)        { time.Sleep(time.Hour) }
func TestFails(t *testing.T)      { t.Error("as it should") }
