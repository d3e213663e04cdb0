package register

import (
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A node repairs a damaged file from its peers, but does not start on one from a later release.
func TestNoFlippedBitPassesForALaterFormat(t *testing.T) {
	dir := must.Get(host.OpenDir(t.TempDir()))
	check := func(data []byte) error {
		f := must.Get(dir.Create("access"))
		defer f.Close()
		must.Get(f.WriteAt(data, 0))
		err := ReadLog(f, nil)
		return err
	}
	for bit := range 8 * len(Heading) {
		data := []byte(Heading)
		data[bit/8] ^= 1 << (bit % 8)
		must.Equal(t, check(data), ErrDamaged)
	}
	must.Equal(t, errors.Is(check([]byte(headingOf(fileFormat+1))), ErrNewerFormat), true)
}
