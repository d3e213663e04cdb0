package topology

import (
	"testing"
	"time"
)

func TestTopologyTakesDays(t *testing.T) {
	got, err := load(t, "history_retention = \"400d\"\n"+sample(t))
	if err != nil || got.HistoryRetention.Duration != 400*24*time.Hour {
		t.Errorf("got %+v, %v", got, err)
	}
}
