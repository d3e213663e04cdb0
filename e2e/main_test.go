package e2e

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestMain(m *testing.M) { local.WithOwnMemory(m.Run) }
