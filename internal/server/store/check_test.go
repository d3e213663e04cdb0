package store_test

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestCheckFindsWhatChecksumsCannot(t *testing.T) {
	r := newRig(t, 0)
	r.apply(12)
	r.checkpoint()
	type rows = []*pb.Transfer_Row
	check := func(spoil func(rows) rows) error {
		var all rows
		snapshot := must.Get(r.Snapshot(0))
		defer snapshot.Close()
		for !snapshot.Done() {
			all = append(all, must.Get(snapshot.Next(1<<20))...)
		}
		all = spoil(all)
		reader := func(rest rows) store.Rows {
			return func() (row *pb.Transfer_Row, _ error) {
				if len(rest) == 0 {
					return nil, io.EOF
				}
				row, rest = rest[0], rest[1:]
				return row, nil
			}
		}
		_, err := store.Check(reader(all), reader(all), func(receipt *proof.Statement, request []byte) bool {
			return bytes.HasPrefix(request, []byte(receipt.Object))
		})
		return err
	}
	without := func(kind byte, skip int) func(rows) rows {
		return func(all rows) rows {
			at := slices.IndexFunc(all, func(r *pb.Transfer_Row) bool { return r.Key[0] == kind }) + skip
			return slices.Delete(all, at, at+1)
		}
	}
	must.Do(check(slices.Clone))
	must.Fail(t, check(func(all rows) rows { all[0].Value[0]++; return all }), "not those of its receipt")
	must.Fail(t, check(without('r', 1)), "lacks the one before it")
	must.Fail(t, check(without('h', 0)), "objects have receipts")
	must.Fail(t, check(func(all rows) rows {
		return slices.DeleteFunc(all, func(r *pb.Transfer_Row) bool { return r.Key[0] == 'c' })
	}), "lacks its receipt or its contents")

	r.retainFrom(14, 5)
	r.checkpoint()
	must.Do(check(slices.Clone))
}
