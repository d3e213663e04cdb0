package check

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func write(t testing.TB, fill func(Recorder)) string {
	path := filepath.Join(t.TempDir(), "record")
	f, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	fill(f)
	if err := f.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestFilesGiveTheReportOfMemory(t *testing.T) {
	for _, tc := range spoilers {
		s := soundStory()
		tc.spoil(s)
		var h History
		s.record(&h)
		want := h.Check(strict)
		got, err := inPasses([]string{write(t, s.record)}, strict, 3)
		if err != nil || !reflect.DeepEqual(got.Broken, want.Broken) || got.String() != want.String() {
			t.Errorf("%s: got %v, %v, %v; want %v, %v", tc.detail, got, got.Err(), err, want, want.Err())
		}
	}
}

func TestDamagedRecordIsRefused(t *testing.T) {
	path := write(t, soundStory().record)
	whole, _ := os.ReadFile(path)
	for want, contents := range map[string][]byte{"cut short": whole[:len(whole)-1], "does not begin": whole[1:]} {
		if err := os.WriteFile(path, contents, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Files([]string{path}, strict); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzFiles(f *testing.F) {
	whole, _ := os.ReadFile(write(f, soundStory().record))
	f.Add(whole)
	f.Fuzz(func(t *testing.T, contents []byte) {
		path := filepath.Join(t.TempDir(), "record")
		if err := os.WriteFile(path, contents, 0o600); err != nil {
			t.Fatal(err)
		}
		if report, err := Files([]string{path}, strict); (report == nil) == (err == nil) {
			t.Errorf("got %v and %v", report, err)
		}
	})
}

// BenchmarkFiles checks b.N commits over 60,000 objects. Try -benchtime 30000000x.
func BenchmarkFiles(b *testing.B) {
	path := write(b, func(r Recorder) {
		for i := range uint64(b.N) {
			noise := (i + 1) * 0x9e3779b97f4a7c15
			e := Event{Op: Offer, Object: fmt.Sprintf("fleet/%d", i%60000), Start: 1<<60 + int64(i), Request: noise, Contents: noise, Change: noise}
			binary.BigEndian.PutUint64(e.ID[:], noise)
			r.Record(e)
			e.Op, e.Outcome, e.End, e.Change, e.Statement = Write, Committed, e.Start+1, 0, receipt(i/60000+1, 1, 1)
			r.Record(e)
		}
	})
	b.ResetTimer()
	report, err := Files([]string{path}, Options{})
	if err != nil || report.Err() != nil || report.Versions != b.N {
		b.Fatal(report, report.Err(), err)
	}
}
