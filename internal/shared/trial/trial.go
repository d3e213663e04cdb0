// Package trial holds the switches of a trial build. They come from $X, and from the file $X_FILE while the process runs.
package trial

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var all = map[string]*atomic.Int64{}

func v(name string) *atomic.Int64 { all[name] = new(atomic.Int64); return all[name] }

var (
	Huge, Room, Inline, ClientInline, Loops, Direct, Timer = v("huge"), v("room"), v("inline"), v("cinline"), v("loops"), v("direct"), v("timer")
	Crowd, Entries, AllAnchors, Round, Cubic, Checkpoint   = v("crowd"), v("entries"), v("all"), v("round"), v("cubic"), v("checkpoint")
	Dsync, Yield, Full, Early                              = v("dsync"), v("yield"), v("full"), v("early")
)

var Phase = v("phase")

var Read, Sync, Step = v("read"), v("sync"), v("step")

var events, _ = os.OpenFile(os.Getenv("X_EVENTS"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)

// Note records something that has taken long.
func Note(kind string, took time.Duration) {
	if took > 12*time.Millisecond && events != nil {
		fmt.Fprintln(events, kind, time.Now().UnixMilli(), took.Milliseconds())
	}
}

// Since is Note from a time.
func Since(kind string, began time.Time) { Note(kind, time.Since(began)) }

func set(s string) {
	values := map[string]int{}
	for _, f := range strings.Fields(strings.ReplaceAll(os.Getenv("X")+" "+s, ",", " ")) {
		name, value, ok := strings.Cut(f, "=")
		if values[name], _ = strconv.Atoi(value); !ok {
			values[name] = 1
		}
	}
	for name, v := range all {
		v.Store(int64(values[name]))
	}
}

func init() {
	set("")
	if f := os.Getenv("X_FILE"); f != "" {
		go func() {
			for {
				time.Sleep(time.Until(time.Now().Truncate(time.Second / 2).Add(time.Second / 2)))
				b, _ := os.ReadFile(f)
				set(string(b))
			}
		}()
	}
}
