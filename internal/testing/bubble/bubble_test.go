package bubble

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// With synctest.Test, this ends the race detector almost every time.
func TestManyGoroutinesFireTheirTimersAtOnce(t *testing.T) {
	usual := runtime.GOMAXPROCS(0)
	t.Run("side by side", func(t *testing.T) {
		for range 3 {
			t.Run("bubble", func(t *testing.T) {
				t.Parallel()
				Test(t, fireTimers)
			})
		}
	})
	must.Equal(t, runtime.GOMAXPROCS(0), usual)
}

func fireTimers(t *testing.T) {
	began := time.Now()
	var running sync.WaitGroup
	for range 8 {
		running.Go(func() {
			for range 5000 {
				<-time.After(0)
			}
			time.Sleep(time.Hour)
		})
	}
	running.Wait()
	must.Equal(t, time.Since(began), time.Hour)
}
