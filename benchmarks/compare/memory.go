package main

import (
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// touchMemory uses a share of the free memory once. A virtual machine's host backs each page only at its first use,
// which took 14 ms for 2 MiB, and spoiled the first runs of whichever system came first.
func touchMemory(share float64) error {
	text, err := os.ReadFile("/proc/meminfo")
	if err != nil {
		return err
	}
	_, rest, _ := strings.Cut(string(text), "MemFree:")
	var freeKiB float64
	if _, err := fmt.Sscan(rest, &freeKiB); err != nil {
		return fmt.Errorf("MemFree in /proc/meminfo: %w", err)
	}
	began, size := time.Now(), int(freeKiB*1024*share)
	log.Printf("touching %d MiB of memory", size>>20)
	pieces := make([][]byte, runtime.NumCPU())
	var touching sync.WaitGroup
	for i := range pieces {
		touching.Go(func() {
			pieces[i] = host.Blocks(size / len(pieces))
			for at := 0; at < len(pieces[i]); at += os.Getpagesize() {
				pieces[i][at] = 1
			}
		})
	}
	touching.Wait()
	clear(pieces)
	debug.FreeOSMemory()
	log.Printf("that took %v", time.Since(began).Round(time.Second))
	return nil
}
