package deploy

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestTopologyTakesDays(t *testing.T) {
	got, err := load(t, "history_retention = \"400d\"\n"+sample(t))
	if err != nil || got.HistoryRetention.Duration != 400*24*time.Hour {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestOnlyAnAddressOfAnotherHostPointsToTheFolder(t *testing.T) {
	for cause, want := range map[syscall.Errno]bool{syscall.EADDRNOTAVAIL: true, syscall.EADDRINUSE: false} {
		if err := explainListen(fmt.Errorf("bind: %w", cause), "node-1"); strings.Contains(err.Error(), configFile) != want {
			t.Errorf("got %v", err)
		}
	}
}
