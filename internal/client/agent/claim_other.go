//go:build !linux

package agent

import "os"

// isSharedByte can't tell here: a process would lose its lock each time that it synced the directory.
func isSharedByte(*os.File, int64) bool { return false }
func isLockedByte(*os.File, int64) bool { return false }
