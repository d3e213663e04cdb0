package e2e

import (
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestMain(m *testing.M) {
	// Under nohup, children would inherit that SIGHUP is ignored. With a handler here, they start with the default.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	releaseDir = must(os.MkdirTemp("", "ledgerlock-release-"))
	defer func() { _ = os.RemoveAll(releaseDir) }()
	local.WithOwnMemory(m.Run)
}
