package folder

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// OpenRecords opens the directory of records in an anchor's folder.
func OpenRecords(folder string) (host.Dir, anchor.Identify, error) {
	path := filepath.Join(folder, DataDir, RecordsDir)
	dir, err := host.OpenDir(path)
	return dir, func(name string) (string, error) { return identifyFile(filepath.Join(path, name)) }, err
}

// ConfirmMove is anchor.ConfirmMove for the folder of an anchor that is stopped.
func ConfirmMove(folder string, earlier bool) (marked []string, err error) {
	f, err := Read(folder)
	if err != nil {
		return nil, err
	}
	self := f.Credentials.Identity
	if self.Role != pki.Anchor {
		return nil, fmt.Errorf("%s is not an anchor, and only anchors need a move confirmed", self.Name)
	}
	lock, err := ClaimData(folder, f.Credentials, slog.New(slog.DiscardHandler))
	if errors.Is(err, host.ErrLocked) {
		return nil, fmt.Errorf("stop %s first: %w", self.Name, err)
	} else if err != nil {
		return nil, err
	}
	defer lock.Close()
	records, identify, err := OpenRecords(folder)
	if err != nil {
		return nil, err
	}
	if marked, err = anchor.ConfirmMove(records, identify, earlier); err != nil {
		return nil, fmt.Errorf("%s: %w", records, err)
	}
	return marked, nil
}
