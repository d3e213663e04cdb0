package deploy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestWhichRootKeyFollowsABackups(t *testing.T) {
	keys := seal.RootKeys{seal.NewRootKey(), seal.NewRootKey(), seal.NewRootKey()}
	a, b, c := keys[0].ID(), keys[1].ID(), keys[2].ID()
	at := func(hour int) time.Time { return time.Date(2030, 1, 1, hour, 0, 0, 0, time.UTC) }
	ask := func(p *profile.Profile, from, to string, hour int) {
		must.Do(NoteRootKeyAsked(p, from, to, at(hour), 90*time.Minute))
	}
	change := func(p *profile.Profile) {
		ask(p, a, b, 5)
		must.Do(NoteRootKey(p, b, at(6)))
	}
	asReleased := func(p *profile.Profile) {
		must.Do(os.WriteFile(p.Path+".root-key", []byte(p.Credentials.CA.Cluster.String()+" "+b+" 2030-01-01T06:00:00Z\n"), 0o600))
	}
	for name, test := range map[string]struct {
		history func(*profile.Profile)
		key     string // The backup names this one. A salvage names none.
		taken   int
		want    string
		doubt   string
	}{
		"no note":                         {func(*profile.Profile) {}, a, 4, "", ""},
		"an earlier backup":               {change, a, 4, b, ""},
		"a later backup":                  {change, b, 7, "", ""},
		"another admin's later change":    {change, c, 7, "", ""},
		"a later backup of the old key":   {change, a, 7, b, "either may be the later one"},
		"the last release's note":         {asReleased, a, 4, b, ""},
		"a salvage, with that note":       {asReleased, "", 7, b, ""},
		"an interrupted change":           {func(p *profile.Profile) { ask(p, a, b, 5) }, a, 4, b, ""},
		"a backup while a change waited":  {func(p *profile.Profile) { ask(p, a, b, 5) }, a, 6, b, ""},
		"a change that never came":        {func(p *profile.Profile) { ask(p, a, b, 5) }, a, 7, "", ""},
		"a key that the file lacks":       {func(p *profile.Profile) { change(p); ask(p, b, "typo", 7) }, a, 4, b, "lacks the later root key"},
		"a change that was only seen":     {func(p *profile.Profile) { must.Do(NoteRootKeySeen(p, c, at(5))) }, a, 4, c, ""},
		"a salvage of a key never seen":   {func(p *profile.Profile) { must.Do(NoteRootKeySeen(p, c, at(5))) }, "", 7, c, "either may be the later one"},
		"a rollback that was seen":        {func(p *profile.Profile) { change(p); must.Do(NoteRootKeySeen(p, a, at(7))) }, a, 4, b, ""},
		"a change back, on a slow clock":  {func(p *profile.Profile) { change(p); must.Do(NoteRootKey(p, a, at(1))) }, b, 4, a, ""},
		"a note that has been cut short":  {func(p *profile.Profile) { must.Do(os.WriteFile(p.Path+".root-key", nil, 0o600)) }, a, 4, "", "is not a note"},
		"a note of another cluster's key": {func(p *profile.Profile) { change(adminAt(p.Path)) }, a, 4, "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			admin := adminAt(filepath.Join(t.TempDir(), "admin.toml"))
			test.history(admin)
			backup := &pb.Backup{RootKey: test.key, TakenMs: at(test.taken).UnixMilli(), Parts: []*pb.Part{{Current: test.key != ""}}}
			r := &Restore{Backup: backup, Censuses: make([]rescue.Census, 1), newCluster: newCluster{rootKeys: keys}}
			must.Equal(t, r.laterRootKey(admin, "root-keys"), test.want)
			if got := r.RootKeyDoubt; (got == nil) != (test.doubt == "") || got != nil && !strings.Contains(got.Error(), test.doubt) {
				t.Errorf("the doubt is %v, want %q", got, test.doubt)
			}
		})
	}
}

func TestASalvageOfOldDisksDoesNotOutdateANote(t *testing.T) {
	now := time.Now()
	notes := rootNotes{inUse: rootNote{id: "new", at: now.Add(-time.Hour), givenUp: []string{"old"}}}
	later, unsure := notes.laterThan("old", now.Add(-2*time.Hour), now)
	must.Equal(t, strings.Join(later, " ") == "new" && !unsure, true)
}

// adminAt returns the profile of a new cluster's admin.
func adminAt(path string) *profile.Profile {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	return &profile.Profile{Path: path, Credentials: must.Get(issuer.Issue(pki.Identity{Role: pki.Admin, Name: pki.FirstAdminName}, time.Now()))}
}
