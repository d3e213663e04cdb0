package link

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

var gcK = func() float64 {
	if v, err := strconv.ParseFloat(os.Getenv("GC"), 64); err == nil {
		return v
	}
	return 3
}()
var dbgMu sync.Mutex
var dbgM = map[string]int{}
var dbgOn = os.Getenv("GDBG") != ""

func dbg(k string, n int) {
	if dbgOn {
		dbgMu.Lock()
		dbgM[k] += n
		dbgMu.Unlock()
	}
}
func dbgSend(w *Call) {
	if dbgOn {
		dbg(">"+strings.TrimPrefix(fmt.Sprintf("%T", w.request.Call), "*pb.Request_"), 1)
	}
}
func dbgReply(r *pb.Reply, w *Call, now time.Duration) {
	switch {
	case !dbgOn:
		return
	case r.Tag == 0:
		dbg("notice", 1)
	case w == nil:
		dbg("late"+r.Status.String(), 1)
	default:
		dbg(r.Status.String(), 1)
		dbg("took", int((now - w.sentAt).Milliseconds()))
	}
	if r.QueueMs > 0 {
		dbg("q", int(r.QueueMs))
		dbg("qn", 1)
		dbg("bf", int(r.BusyForMs))
	}
}
func init() {
	if !dbgOn || len(os.Args) < 2 || os.Args[1] != "bench" {
		return
	}
	go func() {
		for range time.Tick(time.Second / 2) {
			dbgMu.Lock()
			m := dbgM
			dbgM = map[string]int{}
			dbgMu.Unlock()
			m["q"] /= max(m["qn"], 1)
			m["bf"] /= max(m["qn"], 1)
			m["took"] /= max(m["OK"]+m["BUSY"], 1)
			fmt.Fprintln(os.Stderr, m)
		}
	}()
}
