package adminrecord

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/memstore"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func adminOf(issuer *pki.Issuer, name string) *pki.Credentials {
	return must.Get(issuer.Issue(pki.Identity{Role: pki.Admin, Name: name, Named: name != pki.FirstAdminName}, time.Now()))
}

// adminWithTPMKey has the type of key that a TPM makes.
func adminWithTPMKey(issuer *pki.Issuer, name string) *pki.Credentials {
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	c := must.Get(issuer.Certify(pki.Identity{Role: pki.Admin, Name: name, Named: true}, key.Public(), time.Now()))
	c.Key = key
	return c
}

// scene is a record with its first entry, in memory.
type scene struct {
	*testing.T
	store  blob.Store
	issuer *pki.Issuer
	first  *pki.Credentials
}

func newScene(t *testing.T) *scene {
	s := &scene{T: t, store: memstore.New(), issuer: must.Get(pki.NewIssuer(time.Now()))}
	s.first = adminOf(s.issuer, pki.FirstAdminName)
	must.Get(s.as(s.first).Begin(t.Context(), pb.RecordEntry_INIT, new(pb.RecordEntry)))
	return s
}

func (s *scene) as(admin *pki.Credentials) *Record {
	return must.Get(In(func(string) (blob.Store, error) { return s.store, nil }, "memory", admin))
}

func (s *scene) add(admin *pki.Credentials, e *pb.RecordEntry) *Entry {
	return must.Get(s.as(admin).Append(s.Context(), "", e))
}

func (s *scene) read() *State { return must.Get(s.as(s.first).Read(s.Context())) }

// force adds an entry with none of an honest writer's checks.
func (s *scene) force(admin *pki.Credentials) {
	r := s.as(admin)
	must.Get(r.Claim(s.Context(), must.Get(r.last(s.Context())), new(pb.RecordEntry)))
}

// refuses checks that an admin can neither read nor append.
func (s *scene) refuses(r *Record, want error) {
	s.Helper()
	_, err := r.Read(s.Context())
	is(s.T, err, want)
	_, err = r.Append(s.Context(), "", new(pb.RecordEntry))
	is(s.T, err, want)
}

func is(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("the error is %v, and should be: %v", got, want)
	}
}

// logOf continues an access log with the revocation of each name.
func logOf(log [][]byte, names ...string) [][]byte {
	log = log[:len(log):len(log)]
	for _, name := range names {
		encoded, _ := register.Append(endOf(log), &pb.AccessChange{Revocations: []*pb.AccessChange_Revocation{{Names: []string{name}, Number: 7}}})
		log = append(log, encoded)
	}
	return log
}

func (s *scene) setLog(log [][]byte) {
	e := new(pb.RecordEntry)
	s.read().SetLog(e, log)
	s.add(s.first, e)
}

func TestAClaimFailsIfAnythingWasAdded(t *testing.T) {
	s := newScene(t)
	planned := s.read().Head
	must.Get(s.as(s.first).Claim(t.Context(), planned, new(pb.RecordEntry)))
	// The same admin's equal entry, from another process, is not its own.
	_, err := s.as(s.first).Claim(t.Context(), planned, new(pb.RecordEntry))
	is(t, err, ErrChanged)
	must.Equal(t, s.read().Head.Number, 2)
}

func TestAReplacedClusterRecordsNothing(t *testing.T) {
	s := newScene(t)
	s.add(s.first, &pb.RecordEntry{Serving: new("r1")})
	must.Get(s.as(s.first).Append(t.Context(), "r1", new(pb.RecordEntry)))
	_, err := s.as(s.first).Append(t.Context(), "", new(pb.RecordEntry))
	is(t, err, ErrReplaced)
	must.Equal(t, s.read().Serving, "r1")
}

func TestEachWayToLackEntriesHasItsOwnError(t *testing.T) {
	s := newScene(t)
	s.refuses(s.as(adminOf(must.Get(pki.NewIssuer(time.Now())), pki.FirstAdminName)), ErrAbsent)

	seen, r := s.add(s.first, new(pb.RecordEntry)), s.as(s.first)
	r.Require(seen.Mark())
	must.Do(s.store.Delete(t.Context(), r.objectName(1, 2)))
	s.refuses(r, ErrShort)
	for range 2 { // An admin who knows of no mark goes on from the rollback, up to the mark and then past it.
		s.add(s.first, new(pb.RecordEntry))
		s.refuses(r, ErrShort)
	}

	must.Do(s.store.Delete(t.Context(), r.objectName(1, 1)))
	_, err := s.as(s.first).Read(t.Context())
	is(t, err, ErrDamaged)

	file := filepath.Join(t.TempDir(), "file")
	must.Do(os.WriteFile(file, nil, 0o600))
	s.refuses(must.Get(Open(file, s.first, time.Minute)), ErrUnreachable)
	_, err = Open("", s.first, time.Minute)
	is(t, err, ErrUnnamed)
}

func TestAnEntryFromAnotherHistoryIsDamage(t *testing.T) {
	s := newScene(t)
	r, first := s.as(s.first), s.read().Head
	other := s.add(s.first, new(pb.RecordEntry))
	must.Do(s.store.Delete(t.Context(), r.objectName(1, 2)))
	must.Get(r.Claim(t.Context(), first, new(pb.RecordEntry)))
	must.Get(r.Claim(t.Context(), other, new(pb.RecordEntry)))
	_, err := s.as(s.first).Read(t.Context())
	is(t, err, ErrDamaged)
}

func TestOnlyAnAdminsSignatureCounts(t *testing.T) {
	for name, forge := range map[string]func(*scene) *pki.Credentials{
		"a client": func(s *scene) *pki.Credentials {
			c := must.Get(s.issuer.Issue(pki.Identity{Role: pki.Client, Name: "a1", Write: []string{""}}, time.Now()))
			c.Identity.Role = pki.Admin
			return c
		},
		"an admin's certificate without its key": func(s *scene) *pki.Credentials {
			c := *s.first
			c.Key = adminOf(s.issuer, "other").Key
			return &c
		},
		"a certificate that names the CA, and lacks its signature": func(s *scene) *pki.Credentials {
			c := adminOf(must.Get(s.issuer.CA.Successor(nil, time.Now())), pki.FirstAdminName)
			c.CA = s.issuer.CA
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			r := s.as(forge(s))
			must.Get(r.Claim(t.Context(), s.read().Head, new(pb.RecordEntry)))
			s.refuses(s.as(s.first), ErrDamaged)
		})
	}
}

func TestARevokedAdminWritesNoMore(t *testing.T) {
	s := newScene(t)
	alice := adminOf(s.issuer, "alice")
	s.add(alice, new(pb.RecordEntry))
	s.setLog(logOf(nil, "alice"))
	s.refuses(s.as(alice), ErrRevoked)
	s.add(must.Get(s.issuer.Issue(pki.Identity{Role: pki.Admin, Name: "alice", Named: true, Enrolled: 7}, time.Now())), new(pb.RecordEntry))
	must.Equal(t, s.read().Head.Number, 4)

	s.force(alice)
	_, err := s.as(s.first).Read(t.Context())
	is(t, err, ErrDamaged)
}

func TestTheRecordOutlastsItsCAs(t *testing.T) {
	s := newScene(t)
	oldest := s.first
	for range 3 {
		former := s.first
		s.issuer = must.Get(s.issuer.CA.Successor(nil, time.Now()))
		s.first = adminOf(s.issuer, pki.FirstAdminName)
		s.add(former, new(pb.RecordEntry)) // The former CA counts until the new one has written.
		s.add(s.first, new(pb.RecordEntry))
		s.refuses(s.as(former), ErrOtherCA)
	}
	must.Equal(t, len(s.read().CAs), 4)

	s.force(oldest)
	s.refuses(s.as(s.first), ErrOtherCA)
}

func TestTheFormerCAsThiefAddsNothingAfterTheNewCA(t *testing.T) {
	s := newScene(t)
	stolen := s.first
	s.first = adminOf(must.Get(s.issuer.CA.Successor(nil, time.Now())), pki.FirstAdminName)
	s.add(s.first, new(pb.RecordEntry))
	s.force(stolen)
	s.refuses(s.as(s.first), ErrOtherCA)

	r := s.as(s.first)
	r.AnyCA = true
	must.Get(r.Append(t.Context(), "", new(pb.RecordEntry)))
	must.Equal(t, s.read().Head.Number, 4)
}

func TestARollbackOfTheAccessLogLosesNoRevocation(t *testing.T) {
	s := newScene(t)
	common := logOf(nil, "a")
	s.setLog(logOf(common, "b", "c"))
	s.setLog(common)
	s.setLog(logOf(common, "d"))
	state := s.read()
	must.Equal(t, fmt.Sprint(state.Log), fmt.Sprint(logOf(common, "d")))
	must.Equal(t, state.Outside.Lookup("b").Revoked+state.Outside.Lookup("c").Revoked, 14)
}

func TestAnAskedRootKeyStandsUntilTheLogHasIt(t *testing.T) {
	s := newScene(t)
	s.add(s.first, &pb.RecordEntry{AskedRootKey: "new"})
	earlier, state := register.Append(nil, &pb.AccessChange{RootKey: "old"})
	s.setLog([][]byte{earlier})
	must.Equal(t, s.read().AskedRootKey, "new")
	used, _ := register.Append(state, &pb.AccessChange{RootKey: "new"})
	s.setLog([][]byte{earlier, used})
	must.Equal(t, s.read().AskedRootKey, "")
}

func TestARestartSaysThatTheEarlierSeriesWasLost(t *testing.T) {
	s := newScene(t)
	seen := s.add(s.first, new(pb.RecordEntry)).Mark()
	_, err := s.as(s.first).Begin(t.Context(), pb.RecordEntry_UPGRADE, new(pb.RecordEntry))
	is(t, err, ErrChanged)

	lost := s.store
	s.store = memstore.New()
	r := s.as(s.first)
	r.Require(seen)
	begun := must.Get(r.Begin(t.Context(), pb.RecordEntry_LOSS, new(pb.RecordEntry)))
	r.Require(seen)
	must.Equal(t, must.Get(r.Read(t.Context())).Origin, pb.RecordEntry_LOSS)

	s.store = lost
	r = s.as(s.first)
	r.Require(begun.Mark())
	s.refuses(r, ErrShort)
}

// counting counts the objects that are read or listed.
type counting struct {
	blob.Store
	count *int
}

func (c counting) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	*c.count++
	return c.Store.Open(ctx, name)
}

func (c counting) List(ctx context.Context, prefix, after string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		for object, err := range c.Store.List(ctx, prefix, after) {
			*c.count++
			if !yield(object, err) {
				return
			}
		}
	}
}

func TestAnAppendReadsOnlyTheEnd(t *testing.T) {
	s := newScene(t)
	r, last := s.as(s.first), s.read().Head
	for range 1100 { // This goes on into a second folder.
		last = must.Get(r.Claim(t.Context(), last, new(pb.RecordEntry)))
	}
	count, whole := 0, s.store
	s.store = counting{whole, &count}
	r = s.as(s.first)
	r.Require(last.Mark())
	must.Get(r.Append(t.Context(), "", new(pb.RecordEntry)))
	must.Equal(t, count, 2)
	s.store = whole
	must.Equal(t, s.read().Head.Number, 1102)
}

// oldAdmin returns a profile beside which release 0.5 has left a copy of an access log, and some other files by their suffixes.
func (s *scene) oldAdmin(log [][]byte, others map[string][]byte) *profile.Profile {
	home, tag := s.TempDir(), s.first.CA.FileTag()
	must.Do(register.WriteFile(must.Get(host.OpenDir(filepath.Join(home, profile.RegisterDir))), tag+oldLog, log))
	for suffix, data := range others {
		path := filepath.Join(home, profile.RegisterDir, tag+suffix)
		if suffix == oldRootNote {
			path, data = filepath.Join(home, profile.AdminFile+suffix), append([]byte(tag), data...)
		}
		must.Do(os.WriteFile(path, data, 0o600))
	}
	return &profile.Profile{Credentials: s.first, Path: filepath.Join(home, profile.AdminFile)}
}

func (s *scene) importFrom(admin *profile.Profile) *State {
	return must.Get(s.as(s.first).Import(s.Context(), must.Get(ReadOldFiles(admin))))
}

func TestEachAdminsOldFilesAreImportedOnce(t *testing.T) {
	s := newScene(t)
	common, offline := logOf(nil, "a"), new(pb.ClusterMap)
	offline.Values = register.Add(offline, []pki.Identity{{Role: pki.Client, Name: "waiting", Write: []string{"w/"}, Expires: time.Now().Add(time.Hour)}})
	one := s.oldAdmin(logOf(common, "b"), map[string][]byte{
		oldUnlogged:  register.Pack(offline),
		oldSettings:  register.Pack(&pb.ClusterMap{Version: 9, Anchors: []*pb.AnchorInfo{{Address: "anchor:1"}}}),
		oldAddresses: register.Pack(&pb.ClusterMap{Nodes: []*pb.NodeInfo{{Address: "node:1"}}}),
		oldRootNote:  []byte(" 0123 2026-01-02T03:04:05Z -\n"),
	})
	other := s.oldAdmin(logOf(common, "c"), map[string][]byte{oldSettings: register.Pack(&pb.ClusterMap{Version: 8})})
	for _, admin := range []*profile.Profile{one, other, one, other} {
		s.importFrom(admin)
	}
	state := s.read()
	must.Equal(t, state.Head.Number, 3)
	must.Equal(t, fmt.Sprint(state.Log), fmt.Sprint(logOf(common, "b")))
	must.Equal(t, state.Outside.Lookup("c").Revoked, 7)
	must.Equal(t, state.Outside.Lookup("waiting").Role, pki.Client)
	must.Equal(t, fmt.Sprintf("%d %s %s %s", state.OldSettings.Version, state.NodeAddresses, state.AnchorAddresses, state.AskedRootKey), "9 [node:1] [anchor:1] 0123")

	_, err := ReadOldFiles(s.oldAdmin(nil, map[string][]byte{oldUnlogged: []byte("garbage")}))
	must.Fail(t, err, "is damaged")
}

func TestAnOldNoteOfARootKeyYieldsToTheLog(t *testing.T) {
	change, _ := register.Append(nil, &pb.AccessChange{RootKey: "logged"})
	for note, want := range map[string]string{
		" noted 2026-01-02T03:04:05Z -":                     "",
		" noted 2026-01-02T03:04:05Z 2026-01-02T03:06:05Z":  "noted",
		" logged 2026-01-02T03:04:05Z 2026-01-02T03:06:05Z": "",
	} {
		s := newScene(t)
		must.Equal(t, s.importFrom(s.oldAdmin([][]byte{change}, map[string][]byte{oldRootNote: []byte(note)})).AskedRootKey, want)
	}
}

// Admins are different users, who share the directory by its group. One of them may be root.
func TestWhateverIsWrittenInADirectoryHasItsPermissions(t *testing.T) {
	for _, mode := range []fs.FileMode{0o700, 0o770 | fs.ModeSetgid, 0o777 | fs.ModeSticky} {
		dir := t.TempDir()
		_ = os.Chown(dir, 4711, 4711) // Only root can.
		must.Do(os.Chmod(dir, mode))
		owner := host.OwnerOf(must.Get(os.Stat(dir)))
		r := must.Get(Open(dir, adminOf(must.Get(pki.NewIssuer(time.Now())), pki.FirstAdminName), DefaultTimeout))
		must.Get(r.Begin(t.Context(), pb.RecordEntry_INIT, new(pb.RecordEntry)))
		must.Get(r.Append(t.Context(), "", new(pb.RecordEntry)))
		var found []fs.FileMode
		must.Do(filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
			found = append(found, info.Mode())
			must.Equal(t, host.OwnerOf(info), owner)
			return err
		}))
		folder, entry := fs.ModeDir|mode, mode&0o666
		must.Equal(t, fmt.Sprint(found), fmt.Sprint([]fs.FileMode{folder, folder, folder, folder, entry, entry}))
	}
}

func TestAPlaceOnAnotherMachineIsNotTakenForALocalDirectory(t *testing.T) {
	for _, where := range []string{"admin@nas:/srv/record", "admin@nas:record", "10.1.0.9:/srv/record", "[fd00::9]:/srv/record", "nas:/srv", "gs://bucket", "~/record"} {
		_, err := Resolve(where)
		must.Fail(t, err, where)
	}
	for _, where := range []string{"record", "/srv/a:/b", "record-2027-01-10T17:38:46Z", "./~"} {
		must.Get(Resolve(where))
	}
}

func TestAFileThatIsNamedLikeANoteOfARootKeyIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	must.Do(os.WriteFile(filepath.Join(dir, "2027"+oldRootNote), []byte("c2VjcmV0 21fd92e4c56d\n"), 0o600))
	old := must.Get(ReadOldFiles(&profile.Profile{Path: filepath.Join(dir, profile.AdminFile), Credentials: newScene(t).first}))
	must.Equal(t, len(old.Paths), 0)
}
