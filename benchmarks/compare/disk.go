package main

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// burstBytes is how much a virtual machine's disk takes beyond its sustained rate, before it slows to that rate.
const burstBytes = 20e9

// recovery is how long the disk needs to earn back what a run wrote beyond the sustained bytes a second.
func recovery(written float64, run time.Duration, sustained float64) time.Duration {
	if sustained <= 0 {
		return 0
	}
	debt := min(max(0, written-sustained*run.Seconds()), burstBytes)
	return time.Duration(debt / sustained * float64(time.Second))
}

// bytesWritten is what this machine has written to its disks since it started.
func bytesWritten() (float64, error) {
	text, err := os.ReadFile("/proc/vmstat")
	if err != nil {
		return 0, err
	}
	_, rest, _ := strings.Cut(string(text), "\npgpgout ")
	var kib float64
	if _, err := fmt.Sscan(rest, &kib); err != nil {
		return 0, fmt.Errorf("pgpgout in /proc/vmstat: %w", err)
	}
	return kib * 1024, nil
}
