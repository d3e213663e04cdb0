// Command states sums up what each kind of goroutine did in an execution trace, and what loops did in their long turns.
package main

import (
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/exp/trace"
)

type span struct {
	at   trace.Time
	what string
}

func short(f string) string {
	return strings.NewReplacer("(*", "", ")", "").Replace(path.Base(strings.Split(f, "[")[0]))
}

func main() {
	f, _ := os.Open("/dev/shm/trial.trace")
	r, err := trace.NewReader(f)
	if err != nil {
		panic(err)
	}
	spans, kinds, long := map[trace.GoID][]span{}, map[trace.GoID]string{}, map[string]float64{}
	var turns [][2]trace.Time
	for e, err := r.ReadEvent(); err == nil; e, err = r.ReadEvent() {
		if e.Kind() == trace.EventLog && e.Log().Category == "turn" {
			var took, replies, reads int64
			fmt.Sscan(e.Log().Message, &took, &replies, &reads)
			long["turns"]++
			long["replies"] += float64(replies)
			long["reads"] += float64(reads)
			end, from := e.Time(), e.Time()-trace.Time(took)
			turns = append(turns, [2]trace.Time{from, end})
			for _, s := range slices.Backward(spans[e.Goroutine()]) {
				long[s.what] += float64(end-max(s.at, from)) / 1e6
				if end = s.at; end < from {
					break
				}
			}
		}
		if k := e.Kind(); (k == trace.EventRangeBegin || k == trace.EventRangeEnd) && strings.Contains(e.Range().Name, "assist") {
			spans[e.Goroutine()] = append(spans[e.Goroutine()], span{e.Time(), map[bool]string{true: "assist", false: "Running"}[k == trace.EventRangeBegin]})
		}
		if e.Kind() != trace.EventStateTransition || e.StateTransition().Resource.Kind != trace.ResourceGoroutine {
			continue
		}
		t := e.StateTransition()
		g := t.Resource.Goroutine()
		_, to := t.Goroutine()
		what, at := to.String(), ""
		for f := range t.Stack.Frames() {
			if at == "" && strings.Contains(f.Func, "ledgerlock") {
				at = short(f.Func)
			}
			for k, name := range map[string]string{"(*loop).run": "loop", "(*member).run": "member", "(*Log).Run": "log", "inBackground": "ckpt", "pebble/v2.(*DB).flush": "flush", "(*DB).compact1": "compact", "gcBgMark": "gc", "ReceiveRaft": "recv", "(*Conn).flush": "send", "drainWrite": "sst"} {
				if kinds[g] == "" && strings.Contains(f.Func, k) {
					kinds[g] = name
				}
			}
		}
		if to == trace.GoWaiting {
			if what = t.Reason + "@" + at; t.Reason == "select" || t.Reason == "network" || at == "" {
				what = "idle"
			}
		}
		spans[g] = append(spans[g], span{e.Time(), what})
	}
	show := func(name string, m map[string]float64) {
		fmt.Print(name, ":")
		for _, k := range slices.Sorted(maps.Keys(m)) {
			if m[k] > 15 {
				fmt.Printf(" %s %.0f", strings.NewReplacer("Running", "R", "Runnable", "Q", "Syscall", "S").Replace(k), m[k])
			}
		}
		fmt.Println()
	}
	show("long turns", long)
	all, beside := map[string]map[string]float64{}, map[string]float64{}
	for g, list := range spans {
		if all[kinds[g]] == nil {
			all[kinds[g]] = map[string]float64{}
		}
		for i, s := range list[:len(list)-1] {
			if ms := float64(list[i+1].at-s.at) / 1e6; s.what != "idle" {
				if all[kinds[g]][s.what] += ms; ms > 4 {
					all[kinds[g]][s.what+">4"] += ms
				}
			}
			for _, t := range turns {
				if s.what == "Running" {
					beside[kinds[g]] += float64(max(min(t[1], list[i+1].at)-max(t[0], s.at), 0)) / 1e6
				}
			}
		}
	}
	show("beside them", beside)
	for _, k := range slices.Sorted(maps.Keys(all)) {
		show(k, all[k])
	}
}
