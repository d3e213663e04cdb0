package faults

import (
	"os/exec"
	"strconv"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// needTracer skips a test unless strace is there, and may attach to a process that is not its child.
func needTracer(t *testing.T) {
	other, err := local.Spawn(exec.Command("sleep", "1"))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = other.Kill() }()
	if err := exec.Command("strace", "-qq", "-o", "/dev/null", "-p", strconv.Itoa(other.PID())).Run(); err != nil {
		t.Skip("a slow disk needs strace, and the right to attach it:", err)
	}
}
