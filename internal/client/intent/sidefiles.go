package intent

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// sideFiles are where release a6a137e1 put the drops and acknowledgements that it could not write to the log.
// A file settled-*.log has records. An empty file settled-*.name spells a record's kind, its object's hash and its ID.
// A process takes these changes for its own when it first reads the log, and removes the files once the log has them.
type sideFiles struct {
	names   []string
	records []byte
}

// readSideFiles comes before a read of the log, which has the records of any file that has been removed by then.
func readSideFiles(dir host.Dir) (side sideFiles, _ error) {
	names, err := dir.List()
	if errors.Is(err, fs.ErrNotExist) {
		return side, nil
	}
	for _, name := range names {
		if !strings.HasPrefix(name, "settled-") || strings.HasSuffix(name, ".tmp") {
			continue
		}
		records, err := host.ReadFile(readOnlyDir{dir}, name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return side, err
		}
		side.names, side.records = append(side.names, name), append(side.records, records...)
	}
	return side, err
}

type readOnlyDir struct{ host.Dir }

func (d readOnlyDir) Open(name string) (host.File, error) { return host.OpenReadOnly(d.Dir, name) }

// adopt comes after a read of the log.
func (d *Directory) adopt(side sideFiles) {
	if len(side.names) == 0 {
		return
	}
	scan(side.records, func(k kind, object string, fields []byte) {
		if k == kindSettled && len(fields) == idSize {
			d.note(change{key: key{object, proof.ID(fields)}})
		} else if k == kindHeads {
			d.apply(k, object, fields)
			d.note(change{record: appendRecord(nil, k, object, fields)})
		}
	})
	for _, k := range slices.SortedFunc(maps.Keys(d.state.intents), compareKeys) {
		name := fmt.Sprintf("settled-%02x%016x%s.name", kindSettled, proof.Locate(k.object), hex.EncodeToString(k.id[:]))
		if _, spelled := slices.BinarySearch(side.names, name); spelled {
			d.note(change{key: k})
		}
	}
	d.log.sideFiles = side.names
}

// removeSideFiles follows a write of the whole queue.
func (l *logFile) removeSideFiles() {
	for _, name := range l.sideFiles {
		_ = l.dir.Remove(name) // A file that stays is adopted again, to no effect.
	}
	l.sideFiles = nil
}
