package scenario

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

const keepHistory = 20 * time.Second

func retaining(m *pb.ClusterMap) {
	m.Settings.HistoryRetentionMs, m.Settings.RetentionSetMs = keepHistory.Milliseconds(), machine.Epoch.UnixMilli()
}

func TestAWildClockCannotThrowTheFloor(t *testing.T) {
	c := newCluster(t, retaining)
	c.RunFor(keepHistory / 2)
	each(c.nodes, func(s *server) { s.Skew = 10 * 365 * 24 * time.Hour })
	c.RunFor(2 * keepHistory)
	each(c.nodes, (*server).restart)
	c.RunFor(2 * keepHistory)
	id := c.newID()
	c.RunFor(keepHistory / 2)
	c.ends(c.newClient().put("v1", ledgerlock.WithID(id)), "v1")
	must.Equal(t, c.a.replica().Store.FloorMs > 0, true)
}

func TestTheLibraryMintsAboveTheFloorOfANodeWhoseClockIsBehind(t *testing.T) {
	c := newCluster(t, retaining)
	c.RunFor(3 * keepHistory)
	each(c.nodes, func(s *server) { s.Skew = -time.Hour })
	k := c.newClient()
	c.ends(k.put("v1", ledgerlock.WithID(get(k, k.NewID))), "v1")
}

// A client is restored from a snapshot that is older than the retention, with its intent still unsettled.
func TestASnapshotOlderThanTheRetention(t *testing.T) {
	c := newCluster(t, retaining)
	k := c.connected()
	release := k.holdReplies()
	first := k.put("v2")
	c.RunFor(moment)
	snapshot := k.disk.Copy()
	release()
	id := c.ends(first, "v2").ID
	c.fill(3, 5)
	c.RunFor(4 * keepHistory)

	restored := c.newClientOn(applianceID, snapshot)
	must.Equal(t, errors.Is(c.ends(restored.put("v2", ledgerlock.WithID(id)), "unknown").Cause, ledgerlock.ErrTooOld), true)
	missed := func(applied ledgerlock.Version) string {
		session := restored.open()
		return get(restored, func(ctx context.Context) (told string, _ error) {
			for v, err := range session.MissedSince(ctx, ledgerlock.Head{Version: applied}) {
				if err != nil {
					return err.Error(), nil
				}
				told += fmt.Sprint("v", v.Receipt.Version)
			}
			return told, nil
		})
	}
	must.Equal(t, missed(1), `the retention has dropped the history of "config" up to version 4`)
	must.Equal(t, missed(4), "v5")
	c.ends(restored.put("v6"), "v6")
}
