// Command steal stops processes in short bursts, as a busy host does to a virtual machine. It runs until it is ended.
//
// Its arguments are process IDs. They take turns, so one process at a time loses a share of its time.
package main

import (
	"context"
	"flag"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

var (
	least = flag.Float64("least", 25, "the least `percent` of its time that a process loses in its turn")
	most  = flag.Float64("most", 50, "the most `percent`")
	burst = flag.Duration("burst", 8*time.Millisecond, "the mean length of a stop, which is exponentially distributed")
	turn  = flag.Duration("turn", 5*time.Second, "the length of a turn")
	seed  = flag.Uint64("seed", 1, "the seed of the shares and the bursts")
)

func main() {
	flag.Parse()
	var victims []int
	for _, arg := range flag.Args() {
		pid, err := strconv.Atoi(arg)
		if err != nil || pid <= 0 {
			log.Fatalf("%q is no process ID", arg)
		}
		victims = append(victims, pid)
	}
	if len(victims) == 0 || *least <= 0 || *least > *most || *most >= 100 {
		log.Fatal("usage: steal [flags] PID..., with 0 < least <= most < 100")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, unix.SIGTERM)
	defer stop()
	for i := 0; ctx.Err() == nil; i++ {
		random := rand.New(rand.NewPCG(*seed, uint64(i)))
		victim, share := victims[i%len(victims)], (*least+random.Float64()*(*most-*least))/100
		for end := time.Now().Add(*turn); ctx.Err() == nil && time.Now().Before(end); {
			_ = unix.Kill(victim, unix.SIGSTOP) // A process that has ended loses nothing.
			sleep(random.ExpFloat64() * float64(*burst))
			_ = unix.Kill(victim, unix.SIGCONT)
			sleep(random.ExpFloat64() * float64(*burst) * (1 - share) / share)
		}
	}
}

// sleep avoids Go's own timers, which fire up to a millisecond late.
func sleep(nanoseconds float64) {
	for left := unix.NsecToTimespec(int64(nanoseconds)); unix.Nanosleep(&left, &left) == unix.EINTR; {
	}
}
