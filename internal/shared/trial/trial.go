// Package trial holds the switches of a trial build. They come from $X, and from the file $X_FILE while the process runs.
package trial

import (
	"crypto/sha256"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"runtime/trace"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var values atomic.Pointer[map[string]int]

// Get is a switch's value.
func Get(name string) int { return (*values.Load())[name] }

var events, _ = os.OpenFile(os.Getenv("X_EVENTS"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)

var (
	mu   sync.Mutex
	sums = map[string][2]int64{}
)

// Note records how long something took.
func Note(kind string, took time.Duration) {
	mu.Lock()
	s := sums[kind]
	sums[kind] = [2]int64{s[0] + 1, s[1] + int64(took)}
	mu.Unlock()
	if took > time.Duration(max(Get("slow"), 5))*time.Millisecond && events != nil {
		fmt.Fprintln(events, kind, time.Now().UnixMilli(), took.Milliseconds())
	}
}

// Since is Note from a time.
func Since(kind string, began time.Time) { Note(kind, time.Since(began)) }

func set(s string) {
	m := map[string]int{}
	for _, f := range strings.Fields(strings.ReplaceAll(os.Getenv("X")+" "+s, ",", " ")) {
		name, value, ok := strings.Cut(f, "=")
		if m[name], _ = strconv.Atoi(value); !ok {
			m[name] = 1
		}
	}
	values.Store(&m)
}

func init() {
	set("")
	// Each of the switches in X_VARY is on in a random half of the slots, the same in all processes.
	vary := strings.Fields(os.Getenv("X_VARY"))
	if slot := time.Duration(Get("slot")) * time.Millisecond; len(vary) > 0 {
		go func() {
			for {
				time.Sleep(time.Until(time.Now().Truncate(slot).Add(slot)))
				bits, on := sha256.Sum256(fmt.Append(nil, time.Now().UnixNano()/int64(slot))), ""
				for i, s := range vary {
					if bits[i]&1 == 1 {
						on += " " + s
					}
				}
				if set(on); Get("p") > 0 && len(os.Args) > 2 && strings.Contains(os.Args[2], "node-") {
					runtime.GOMAXPROCS(Get("p"))
				}
			}
		}()
	}
	if f := os.Getenv("X_FILE"); f != "" {
		go func() {
			for {
				time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
				b, _ := os.ReadFile(f)
				if len(vary) == 0 {
					set(string(b))
				}
				if len(os.Args) > 2 && os.Args[1] == "serve" && strings.Contains(os.Args[2], "node-") {
					if p := Get("p"); p > 0 {
						runtime.GOMAXPROCS(p)
					}
					if strings.HasSuffix(os.Args[2], "node-2") && os.Remove(f+".trace") == nil {
						out, _ := os.Create("/dev/shm/trial.trace")
						trace.Start(out)
						time.AfterFunc(8*time.Second, trace.Stop)
					}
					if strings.HasSuffix(os.Args[2], "node-3") && os.Remove(f+".pprof") == nil {
						out, _ := os.Create("/dev/shm/trial.pprof")
						pprof.StartCPUProfile(out)
						time.AfterFunc(8*time.Second, pprof.StopCPUProfile)
					}
				}
				mu.Lock()
				old := sums
				sums = map[string][2]int64{}
				mu.Unlock()
				for kind, s := range old {
					fmt.Fprintln(events, kind, time.Now().Unix()-1, s[0], s[1])
				}
			}
		}()
	}
}
