package store_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// randomPages has one record of any kind in each page.
func randomPages(seed uint64) (pages []*pb.RecordPage) {
	random, deleted := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
	for i := range uint64(150) {
		st := proof.Statement{Object: fmt.Sprint("o", random.IntN(25)), ID: proof.ID{byte(random.Uint64())}, Fence: proof.Writer{Number: i}}
		record := &pb.RecordPage_Record{Position: (i + 1) * store.MaxRecords}
		page := &pb.RecordPage{Records: []*pb.RecordPage_Record{record}}
		switch st.Head.Version = proof.Version(i + 1); random.IntN(7) {
		case 0, 1:
			st.Kind = proof.State
		case 2, 3:
			st.Kind, st.Reason = proof.Closure, proof.HeadMoved
		case 4:
			deleted[st.Object] = false
			page = &pb.RecordPage{Gaps: []*pb.RecordPage_Gap{{Object: st.Object, First: i + 1, Last: i + 1, Link: &pb.MissingLink{Position: record.Position}}}}
		default:
			st.Kind, deleted[st.Object], record.Author, record.Request = proof.Receipt, random.IntN(3) == 0, "a", make([]byte, 1+random.IntN(1000))
			if random.IntN(30) == 0 {
				record.Contents = pb.RecordPage_Record_DROPPED
			}
		}
		if deleted[st.Object] {
			st.Digest = proof.DeletionDigest
		}
		record.Statement, pages = st.AppendBody(nil), append(pages, page)
	}
	return pages
}

// assemble returns the rows of the lower and the upper half of all hashes.
func assemble(pages []*pb.RecordPage, limit int) (all []*pb.Transfer_Row, _ error) {
	spill := store.NewSpill(limit)
	defer spill.Close()
	for _, first := range []uint64{1 << 63, 0} {
		a := store.NewAssembler(first, first+math.MaxInt64, spill, func(rows []*pb.Transfer_Row) error { all = append(all, rows...); return nil })
		for _, page := range pages {
			if err := a.Add(page); err != nil {
				return nil, err
			}
		}
		if err := a.Finish(); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func TestHeadsThatWereSpilledAreThoseThatMemoryGives(t *testing.T) {
	dir, refused := t.TempDir(), 0
	t.Setenv("TMPDIR", dir)
	for seed := range uint64(12) {
		want, wantErr := assemble(randomPages(seed), store.SpillAfter)
		got, err := assemble(randomPages(seed), int(seed))
		must.Equal(t, fmt.Sprint(err), fmt.Sprint(wantErr))
		if must.Equal(t, slices.EqualFunc(got, want, (*pb.Transfer_Row).EqualVT), true); err != nil {
			refused++
		}
	}
	must.Equal(t, refused > 0 && refused < 10, true)
	must.Equal(t, len(must.Get(os.ReadDir(dir))), 0)

	t.Setenv("TMPDIR", dir+"/absent")
	_, err := assemble(randomPages(0), 1)
	must.Fail(t, err, "TMPDIR")
}

func TestASpillRemovesThoseOfKilledReadersAndNoOther(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	running := store.NewSpill(1)
	defer running.Close()
	a := store.NewAssembler(0, math.MaxUint64, running, func([]*pb.Transfer_Row) error { return nil })
	for _, page := range randomPages(0) {
		must.Do(a.Add(page))
	}
	own := must.Get(os.ReadDir(dir))[0].Name()
	must.Do(os.CopyFS(dir+"/ledgerlock-heads-1", os.DirFS(dir+"/"+own)))

	_, _ = assemble(randomPages(0), 1)
	left := must.Get(os.ReadDir(dir))
	must.Equal(t, len(left), 1)
	must.Equal(t, left[0].Name(), own)
}

// BenchmarkAssemble remakes the heads of objects with two versions each. It reports the process's peak memory, so run one case at a time.
func BenchmarkAssemble(b *testing.B) {
	for _, objects := range []int{1e6, 1e7} {
		for name, limit := range map[string]int{"memory": 1e9, "spill": store.SpillAfter} {
			b.Run(fmt.Sprint(objects, "-", name), func(b *testing.B) {
				for b.Loop() {
					spill, page, request := store.NewSpill(limit), new(pb.RecordPage), make([]byte, 100)
					a := store.NewAssembler(0, math.MaxUint64, spill, func([]*pb.Transfer_Row) error { return nil })
					for i := range 2 * objects {
						st := proof.Statement{Kind: proof.Receipt, Object: fmt.Sprint("site/", i*7919%objects, "/config"), Head: proof.Head{Version: proof.Version(1 + i/objects)}}
						if page.Records = append(page.Records, &pb.RecordPage_Record{Position: uint64(store.MaxRecords + i), Statement: st.AppendBody(nil), Request: request}); len(page.Records) == 1000 {
							must.Do(a.Add(page))
							page.Records = page.Records[:0]
						}
					}
					must.Do(a.Finish())
					spill.Close()
				}
				var usage syscall.Rusage
				if must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage)); runtime.GOOS == "linux" {
					b.ReportMetric(float64(usage.Maxrss)/1024, "peak-MB")
				}
			})
		}
	}
}
