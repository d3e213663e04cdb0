package e2e

import (
	"os"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestMain(m *testing.M) {
	releaseDir = must(os.MkdirTemp("", "ledgerlock-release-"))
	defer func() { _ = os.RemoveAll(releaseDir) }()
	local.WithOwnMemory(m.Run)
}
