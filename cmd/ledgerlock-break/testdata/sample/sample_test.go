package sample

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

func TestShapes(t *testing.T) {
	n, err := named(10)
	set(&err)
	saved := false
	func() {
		defer rescue(&saved)
		panic("saved")
	}()
	got := fmt.Sprintln(limit, AtStart, box[int]{}.unnamed(0, 1), generic[int, bool](0, 1, 2), n, err, saved)
	if got != "3 started unnamed 2 11 unsupported operation true\n" {
		t.Error(got)
	}
}

func TestCommand(t *testing.T) {
	if out, _ := exec.Command("go", "run", "./cmd").CombinedOutput(); string(out) != "hello" {
		t.Errorf("%s", out)
	}
}

func TestAlwaysFails(t *testing.T) { t.Error("always") }

func TestSkips(t *testing.T) { t.Skip() }

func TestStarvedOnce(t *testing.T) {
	if os.Getenv("LEDGERLOCK_BROKEN_RULE") != "" && os.Mkdir(os.Getenv("ONCE"), 0o700) == nil {
		t.Error("starved")
	}
}

func TestIsKilled(*testing.T) {
	self, _ := os.FindProcess(os.Getpid())
	_ = self.Kill()
	select {}
}
