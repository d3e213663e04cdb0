package proof

import (
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnOpenerLiesWithItsObjectAndIsNoObject(t *testing.T) {
	for _, object := range []string{"site/7", "\x00", "ÿ"} {
		opener := Opener(object, "app")
		must.Equal(t, Locate(opener), Locate(object))
		must.Equal(t, ObjectOf(opener), object)
		must.Equal(t, errors.Is(CheckObject(opener), ErrObjectName), true)
		must.Equal(t, IsOpener(object), false)
		must.Equal(t, ObjectOf(DirectoryOpener(object, 1<<60)), object)
	}
}
