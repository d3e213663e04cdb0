package anchor

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestALostBirthTimeIsNoSignOfACopy(t *testing.T) {
	const left = "257 1700000000.000000005"
	for found, same := range map[string]bool{left: true, "257 0.000000000": true, "25 0.000000000": false, "257 1700000001.000000000": false} {
		must.Equal(t, sameFile(left, found), same)
	}
}
