package load

import (
	"context"
	"testing"
	"time"
)

func TestAnAlarmIsNeverEarlyAndEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	sleepUntil, free := newAlarm(ctx)
	defer free()
	for _, wait := range []time.Duration{-time.Second, 0, 300 * time.Microsecond} {
		if due := time.Now().Add(wait); !sleepUntil(due) || time.Now().Before(due) {
			t.Errorf("a sleep of %v ended early", wait)
		}
	}
	if cancel(); sleepUntil(time.Now().Add(time.Hour)) {
		t.Error("a sleep outlasted its context")
	}
}
