package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestCrowdOfWatchersAsksAgainOnlyOnceAllAreAnswered(t *testing.T) {
	const watchers = 1000 // They are asked to wait for 40 ms.
	c := newCluster(t)
	k, writer, told := c.newClientAt(c.a), c.newClient(), 0
	for range watchers {
		k.process.Go(func() {
			for _, err := range k.Watch(k.process.Context(), object, ledgerlock.Head{}, ledgerlock.WithoutContents()) {
				if err == nil {
					told++
				}
			}
		})
	}
	c.RunFor(patience / 4)
	sent := 0
	for _, pipe := range c.Pipes() {
		if pipe.From == k.process {
			pipe.OnWrite = func(b []byte) { sent += len(b) }
		}
	}
	first := writer.put("v1")
	must.Equal(t, c.RunUntil(patience, func() bool { return told == watchers }), true)
	c.RunFor(5 * time.Millisecond)
	must.Equal(t, sent, 0)

	c.ends(first, "v1")
	c.ends(writer.put("v2"), "v2")
	must.Equal(t, c.RunUntil(time.Second, func() bool { return told == 2*watchers }), true)
}
