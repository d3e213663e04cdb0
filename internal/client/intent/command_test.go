package intent

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// The search takes as long as the client has heads.
func TestASearchForAnIDHoldsUpNoSave(t *testing.T) {
	dir := host.DirAt(t.TempDir())
	d := New(host.Real, cluster, func() (host.Dir, error) { return dir, nil })
	prove(d, 1)
	check(t, d.Save(ctx, object, id(1), request(1, 5)))
	h := d.Heads(object)
	for !h.stored.Load() {
		time.Sleep(time.Millisecond)
	}
	h.mu.Lock()
	searched := make(chan error)
	go func() {
		_, err := d.ObjectsOf(ctx, id(2))
		searched <- err
	}()
	time.Sleep(100 * time.Millisecond)
	free := make(chan struct{})
	go func() {
		d.TryLoad(object, id(1))
		close(free)
	}()
	select {
	case <-free:
	case <-time.After(10 * time.Second):
		t.Error("the search holds the directory's mutex")
	}
	h.mu.Unlock()
	check(t, <-searched)
	check(t, d.Close())
}
