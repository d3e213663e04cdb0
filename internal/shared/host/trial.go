package host

import (
	"os"
	"strconv"
	"strings"
	"time"
)

// Trial reads a switch from the variable LL.
func Trial(name string) time.Duration {
	for _, s := range strings.Split(os.Getenv("LL"), ",") {
		if k, v, _ := strings.Cut(s, "="); k == name {
			n, err := strconv.Atoi(v)
			if err != nil {
				n = 1
			}
			return time.Duration(n) * time.Millisecond
		}
	}
	return 0
}

var TRound, TNoProp, TNoLog, TYield, TAlign, TPhase, TOwn = Trial("round"), Trial("noprop"), Trial("nolog"), Trial("yield"), Trial("align"), Trial("phase"), Trial("own")
var ownPhase = time.Duration(Random() % uint64(time.Second))

// UntilTurn is the time until the next multiple of a round.
func UntilTurn(round, phase time.Duration) time.Duration {
	t := time.Duration(time.Now().UnixNano()) - phase
	if TOwn > 0 {
		t += ownPhase
	}
	return round - t%round
}
