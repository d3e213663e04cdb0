package e2e

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/local"
)

func TestMain(m *testing.M) { local.WithOwnMemory(m.Run) }
