//go:build !linux

package load

import (
	"context"
	"time"
)

func newAlarm(ctx context.Context) (sleepUntil func(time.Time) bool, free func()) {
	return goAlarm(ctx)
}
