//go:build !linux

package host

import "time"

func queuedTime() time.Duration { return 0 }
