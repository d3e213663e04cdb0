package daemon

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

func TestOnlyAnAddressOfAnotherHostPointsToTheFolder(t *testing.T) {
	for cause, want := range map[syscall.Errno]bool{syscall.EADDRNOTAVAIL: true, syscall.EADDRINUSE: false} {
		if err := explainListen(fmt.Errorf("bind: %w", cause), "node-1"); strings.Contains(err.Error(), folder.ConfigFile) != want {
			t.Errorf("got %v", err)
		}
	}
}
