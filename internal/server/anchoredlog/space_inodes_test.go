package anchoredlog_test

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
)

func TestADiskThatIsShortOfInodesHasNoRoomForCopies(t *testing.T) {
	disk := anchoredlog.Disk{Size: 1 << 30, Reserve: 1 << 28, Free: 1 << 30, Inodes: anchoredlog.InodesOf(1000, 0, 0), Short: true}
	if disk.FitsCopy(0) {
		t.Errorf("it has room for %d bytes", disk.RoomForCopies())
	}
}
