package transport

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// Trial reports whether a trial's switch is on.
func Trial(name string) bool { return strings.Contains(trials, name) }

var trials = os.Getenv("LL_TRIAL")

// Dials in this process.
var DialsBegun, DialsEnded, DialLongest atomic.Int64
var traced atomic.Pointer[tlsListener]
var strains [4]atomic.Int64

func init() {
	dir := os.Getenv("LL_TRACE")
	if dir == "" {
		return
	}
	go func() {
		f, _ := os.Create(fmt.Sprint(dir, "/", os.Getpid(), ".trace"))
		var cpu, full int64
		for {
			time.Sleep(time.Until(time.Now().Truncate(250 * time.Millisecond).Add(250 * time.Millisecond)))
			var u syscall.Rusage
			_ = syscall.Getrusage(0, &u)
			used, at := (u.Utime.Nano()+u.Stime.Nano())/1e6, time.Now().UnixMilli()/250
			if l := traced.Load(); l != nil {
				h := l.Handshakes()
				fmt.Fprintln(f, "N", at, used-cpu, h.Waiting, h.Full+h.Resumed-full, strains[1].Swap(0), strains[2].Swap(0), strains[3].Swap(0))
				full = h.Full + h.Resumed
			} else if os.Args[1] == "bench" {
				fmt.Fprintln(f, "L", at, used-cpu, DialsBegun.Swap(0), DialsEnded.Swap(0), DialLongest.Swap(0)/1e6)
			}
			cpu = used
		}
	}()
}
