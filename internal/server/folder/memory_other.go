//go:build !linux

package folder

import (
	"errors"
	"time"
)

func checkMemoryBase(string) error { return errors.New("only Linux has tmpfs") }

// Uptime is not needed where anchors have no memory.
func Uptime() time.Duration { return 0 }
