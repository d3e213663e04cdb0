package seal_test

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

func BenchmarkSealAndOpen(b *testing.B) {
	keys, contents, scratch := seal.Keys{Active: 1, Next: 2}, make([]byte, 1024), make([]byte, 0, 1024)
	t := &pb.Transaction{Id: make([]byte, 16)}
	b.Run("seal", func(b *testing.B) {
		for b.Loop() {
			keys.Seal(t, "fleet/appliance-1", contents, new(seal.Scratch))
		}
	})
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			if _, err := seal.Open(scratch, t, "fleet/appliance-1", 1, keys.ActiveKey, keys.Secret); err != nil {
				b.Fatal(err)
			}
		}
	})
}
