//go:build !linux

package daemon

// RestartWithTimerSlack does nothing, since only Linux has that setting.
func RestartWithTimerSlack() {}
