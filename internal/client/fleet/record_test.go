package fleet

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// memory is a cluster that only creates and reads objects, and fails once it has created so many.
type memory struct {
	Client
	objects map[string][]byte
	limit   int
}

func (m *memory) Read(_ context.Context, object string, _ proof.Version) ([]byte, error) {
	if contents, ok := m.objects[object]; ok {
		return contents, nil
	}
	return nil, ErrNotFound
}

func (m *memory) Create(_ context.Context, object string, contents []byte) (Answer, error) {
	switch _, exists := m.objects[object]; {
	case exists:
		return Answer{State: Closed}, nil
	case len(contents) > proof.MaxContents || proof.CheckObject(object) != nil:
		return Answer{}, errors.New("over a limit")
	case len(m.objects) >= m.limit:
		return Answer{}, errors.New("crashed")
	}
	m.objects[object] = contents
	return Answer{State: Committed}, nil
}

func newRecord(prefix string) *record { return &record{prefix: prefix, entries: map[string]entry{}} }

func TestLargeRecordThatIsInterruptedIsFinishedByAnotherMachine(t *testing.T) {
	const objects = 30000
	cluster, c := &memory{objects: map[string][]byte{}, limit: 2}, change{PerObject: true}
	entriesAt := func(start proof.Version) (entries []entry) {
		for i := range objects {
			name := fmt.Sprintf("fleet/<%06d>/config", i)
			entries = append(entries, entry{name, start, sha256.Sum256([]byte(name))})
		}
		return entries
	}
	first := newRecord("fleet/")
	must.Fail(t, first.extend(t.Context(), cluster, c, "", entriesAt(1), func() {}), "crashed")
	must.Equal(t, first.complete, false)

	cluster.limit = 100
	edited := entriesAt(2)
	edited[7].Digest = proof.Hash{1}
	must.Do(newRecord("fleet/").extend(t.Context(), cluster, c, "", edited, func() {}))
	must.Do(newRecord("fleet/").extend(t.Context(), cluster, change{Digest: proof.Hash{1}}, "", entriesAt(2), func() {}))
	must.Equal(t, len(cluster.objects), 2) // runs of other contents add nothing

	must.Do(newRecord("fleet/").extend(t.Context(), cluster, c, "", entriesAt(2), func() {}))
	stored := newRecord("fleet/")
	must.Do(stored.read(t.Context(), cluster, 100, func() {}))
	must.Equal(t, stored.complete && stored.segments > 3, true)
	for _, e := range entriesAt(2) {
		if earlier, ok := first.entries[e.Object]; ok {
			e = earlier
		}
		must.Equal(t, stored.entries[e.Object], e)
	}
}

func TestRecordThatIsDamagedOrOfANewerFormatIsRefused(t *testing.T) {
	for problem, data := range map[string][]byte{"format 2": encode(segment{Format: 2}), "gzip": []byte("not a record at all")} {
		r := newRecord("fleet/")
		must.Fail(t, r.read(t.Context(), &memory{objects: map[string][]byte{r.nextName(): data}}, 1, func() {}), problem)
	}
}

func TestOnlyTheRightsToTheWholePrefixCoverItsRecord(t *testing.T) {
	name := newRecord("fleet/").nextName()
	must.Equal(t, pki.Identity{Role: pki.Client, Write: []string{"fleet/"}}.CanWrite(name), true)
	for first := '!'; first <= '~'; first++ {
		must.Equal(t, pki.Identity{Role: pki.Client, Write: []string{"fleet/" + string(first)}}.CanRead(name), false)
	}
	longest := newRecord(strings.Repeat("x", maxPrefix))
	longest.segments = 1 << 30
	must.Do(proof.CheckObject(longest.nextName()))
}

func TestDefaultPrefixIsTheTopDirectory(t *testing.T) {
	for objects, want := range map[string]string{"site/7/config": "site/", "site/a site/b": "site/", "site/a sites/b": "", "config": "", "": ""} {
		must.Equal(t, DefaultPrefix(strings.Fields(objects)), want)
	}
}
