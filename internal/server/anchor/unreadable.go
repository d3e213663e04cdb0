package anchor

import (
	"context"
	"log/slog"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// readTries is for how many seconds a file of records must stay unreadable to count as damaged.
// Going on without it marks the anchor as a copy, which is too much for an error that passes.
const readTries = 10

// openPastBadSector is openDisk, and goes on without one file of records if only that can't be read. It keeps the file.
// It also waits for room to make the files in.
func openPastBadSector(ctx context.Context, rt host.Runtime, dir host.Dir, log *slog.Logger) (*disk, error) {
	d, err := openDisk(dir)
	for warned := false; host.NoRoom(err); warned = true {
		if !warned {
			log.Error("the disk has no room for the files of records, so this anchor waits", "error", err)
		}
		if !host.Sleep(ctx, rt, noRoomPause) {
			return nil, err
		}
		d, err = openDisk(dir)
	}
	if !host.Damaged(err) || len(unreadableSlots(dir)) != 1 {
		return d, err
	}
	log.Warn("cannot read a file of records", "error", err)
	for try := 1; host.Sleep(ctx, rt, time.Second); try++ {
		if unread := unreadableSlots(dir); len(unread) != 1 {
			return openDisk(dir)
		} else if try == readTries {
			if err := dir.Rename(unread[0], unread[0]+".unreadable"); err != nil {
				return nil, err
			}
			return openDisk(dir)
		}
	}
	return nil, err
}

func unreadableSlots(dir host.Dir) (names []string) {
	for _, name := range []string{slotName(0), slotName(1)} {
		if _, err := host.ReadFile(dir, name); host.Damaged(err) {
			names = append(names, name)
		}
	}
	return names
}
