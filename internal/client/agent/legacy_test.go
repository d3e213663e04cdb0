//go:build unix

package agent

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// oldDisk is what an agent of release 0.5 has left at a site, with --confirm-within 1m. Its first version was "good".
type oldDisk struct {
	Chain, Copies []string
	File          string
	Mirrored      bool
	Record        json.RawMessage
}

func loadOldDisk(name string) (d oldDisk) {
	must.Do(json.Unmarshal(must.Get(os.ReadFile("testdata/release-0.5/"+name+".json")), &d))
	return d
}

func (s *site) takeOver(d oldDisk) {
	folder := (&target{path: s.path()}).folder()
	for _, contents := range d.Chain {
		s.commit(contents)
	}
	must.Do(os.WriteFile(s.recordsFolder()+"/"+recordName, d.Record, 0o600))
	if d.Mirrored {
		must.Do(os.Mkdir(folder, 0o700))
		must.Do(os.WriteFile(folder+"/"+mirrorName, d.Record, 0o600))
		for _, contents := range d.Copies {
			must.Do(os.WriteFile(fmt.Sprintf("%s/copy-%x", folder, sha256.Sum256([]byte(contents))), []byte(contents), 0o600))
		}
	}
	s.edit(d.File)
	s.linkCut = d.File == "cuts" || d.File == "late"
}

// withFields returns a record of a release before 0.5, which had no checksum, no serial and no recovery folder.
func (d oldDisk) withFields(change func(fields map[string]any)) oldDisk {
	var fields map[string]any
	must.Do(json.Unmarshal(d.Record, &fields))
	for _, name := range []string{"crc32", "serial", "succeeded"} {
		delete(fields, name)
	}
	fields["format"] = plainFormat
	change(fields)
	d.Record, d.Mirrored = must.Get(json.Marshal(fields)), false
	return d
}

func TestEachRecordOfRelease05IsTakenUpWhereItWasLeft(t *testing.T) {
	const backFromCut = "2 failed confirm, back to 1"
	for name, want := range map[string]struct{ list, file, hooks, report string }{
		"kept":             {"1 good, 2 good", "new", "", "2 applied"},
		"trying":           {"1 good, 2 on trial", "good", "fails, good", "2 failed hook, back to 1"},
		"confirming":       {"1 good, 2 on trial", "good", "good", backFromCut},
		"before-last-test": {"1 good, 2 on trial", "good", "good", backFromCut},
		"earlier":          {"1 good, 2 good, 3 on trial", "new", "new", "3 failed confirm, back to 2"},
		"returning":        {"1 good, 2 rejected", "new", "new", "2 applied"},
		"postponed":        {"1 good, 2 rejected", "new", "new", "2 applied"},
		"rejected-hook":    {"1 good, 0 rejected, 3 rejected", "good", "", "3 failed hook, back to 1"},
		"rejected-link":    {"1 good, 2 rejected", "good", "", backFromCut},
		"pardoned":         {"1 good", "good", "fails, fails, fails, good", "2 failed hook, back to 1"},
		// An outage had taken version 2 back, and the head is rejected. Only the head is ever installed.
		"undone": {"1 good, 0 rejected, 2 rejected", "good", "", "2 confirming"},
		"older":  {"1 good, 2 good, 0 rejected", "new", "", "2 applied"},
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, time.Minute, func(s *site) {
				s.takeOver(loadOldDisk(name))
				file := must.Get(findTarget(s.path()))
				records := must.Get(openRecords(s.root+"/state", "cluster", "config", &file))
				r, _, err := records.load()
				records.close()
				must.Do(err)
				var list []string
				for _, e := range r.Versions {
					list = append(list, fmt.Sprint(e.Version, " ", e.Status))
				}
				s.expect("the list", strings.Join(list, ", "), want.list)

				s.run(5 * time.Minute)
				s.ends(want.file, want.hooks, want.report)
				if info, err := os.Stat(file.folder()); err == nil && len(file.listCopies()) > 0 {
					s.expect("the folder's mode and copies", fmt.Sprint(info.Mode().Perm(), len(strings.Join(file.listCopies(), ""))), "-rwxr-xr-x 6")
				}
				s.apply("last")
				s.ends("last", "last", fmt.Sprint(len(s.chain), " applied"))
			})
		})
	}
}

func TestARejectionForTheLinkByRelease05EndsToo(t *testing.T) {
	atSite(t, time.Minute, func(s *site) {
		s.takeOver(loadOldDisk("rejected-link"))
		s.run(70 * time.Minute)
		s.ends("good", "cuts, good", "2 failed confirm, back to 1")
	})
}

func TestTheDoubtOfRelease05AboutTheGoodVersionStays(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.takeOver(loadOldDisk("doubted"))
		s.epoch = 2
		s.run(time.Minute)
		s.expect("the file", s.file(), "fails")
	})
}

func TestARecordOfRelease03NamesAGoodVersionOnlyIfItIsDone(t *testing.T) {
	for done, want := range map[bool]string{true: "new", false: "fails"} {
		atSite(t, 0, func(s *site) {
			s.takeOver(loadOldDisk("kept").withFields(func(fields map[string]any) { delete(fields, "state"); fields["done"] = done }))
			s.commit("fails")
			s.byHand(Hold(s.path())) // The head then comes before the hook of an unfinished version.
			s.after(2*time.Second, s.release)
			s.run(time.Minute)
			s.expect("the file", s.file(), want)
		})
	}
}

func TestATrialOfRelease04GoesBackToItsCopy(t *testing.T) {
	atSite(t, time.Minute, func(s *site) {
		s.takeOver(loadOldDisk("confirming").withFields(func(map[string]any) {}))
		s.byHand(os.WriteFile(s.recordsFolder()+"/"+oldCopyName, []byte("good"), 0o600))
		s.run(3 * time.Minute)
		s.ends("good", "good", "2 failed confirm, back to 1")
		s.expect("the old copy is left", exists(s.agent.records.oldCopy()), false)
	})
}

func TestOnlyARecordWithNoTrialAndNoRejectionHasTheFormatOfEarlierReleases(t *testing.T) {
	atSite(t, time.Minute, func(s *site) {
		stored := func() string {
			r := must.Get(readRecord(s.agent.records.file()))
			return fmt.Sprint("format ", r.Format, ", version ", r.Version, ", done ", r.Done)
		}
		s.apply("good")
		s.expect("the record", stored(), "format 1, version 1, done true")
		s.commit("new")
		s.run(30 * time.Second)
		s.expect("the record", stored(), "format 3, version 2, done true")
		s.run(2 * time.Minute)
		s.apply("fails")
		s.expect("the record", stored(), "format 3, version 2, done true")
		s.apply("last")
		s.expect("the record", stored(), "format 1, version 4, done true")
	})
}

func TestAnEnvelopeThatRelease05HasWrittenIsReplaced(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.apply("good", string(envelope.Approved([]byte("signatures"), []byte("new"))))
		s.chain[1].contents, s.hooks = []byte("new"), nil // This release takes the envelope off.
		s.run(time.Minute)
		s.ends("new", "new", "2 applied")
	})
}
