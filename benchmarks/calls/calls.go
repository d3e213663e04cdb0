package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
)

// historyLength is how many versions the old object has.
const historyLength = 10

// A fixture is a connected client, an object to write and an old one to read.
type fixture struct {
	profile, dir string
	client       *ledgerlock.Client
	contents     []byte // the same for each size, in every run
	names        int    // taken by newName

	object  string
	session *ledgerlock.Session
	head    ledgerlock.Head

	old         string
	oldID       ledgerlock.ID // of its version 1
	verdict, ca []byte        // that version's verdict, and the certificate that verifies it
}

func newFixture(ctx context.Context, profilePath, parent string, size int) (_ *fixture, err error) {
	f := &fixture{profile: profilePath, contents: make([]byte, size), old: fmt.Sprintf("%sold-%d", *prefix, size)}
	f.object = fmt.Sprintf("%s%x", *prefix, rand.Uint64())
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.contents) // never fails
	if f.dir, err = os.MkdirTemp(parent, ""); err != nil {
		return nil, err
	}
	p, err := ledgerlock.LoadProfile(profilePath)
	if err != nil {
		return nil, err
	}
	f.ca = profile.CertificatePEM(p.Credentials.CA.Certificate)
	if f.client, err = ledgerlock.New(p, ledgerlock.WithStateDir(f.path("library"))); err != nil {
		return nil, err
	}
	if err := f.makeOld(ctx); err != nil {
		return nil, err
	}
	if f.session, err = f.client.Open(ctx, f.object); err != nil {
		return nil, err
	}
	return f, errors.Join(
		os.WriteFile(f.path("contents"), f.contents, 0o600),
		os.WriteFile(f.path("verdict"), f.verdict, 0o600),
		os.WriteFile(f.path("ca"), f.ca, 0o600))
}

func (f *fixture) makeOld(ctx context.Context) error {
	head, err := f.client.Head(ctx, f.old)
	for version := head.Version; err == nil && version < historyLength; version++ {
		err = committed(f.client.Put(ctx, f.old, f.contents))
	}
	if err != nil {
		return err
	}
	for first, err := range f.client.History(ctx, f.old, 1) { // a retention may have dropped its contents
		if f.oldID = first.ID; err == nil {
			f.verdict, err = json.Marshal(first)
		}
		return err
	}
	return fmt.Errorf("%q has no history", f.old)
}

func (f *fixture) path(name string) string { return filepath.Join(f.dir, name) }

func (f *fixture) newName() string {
	f.names++
	return f.object + "-" + strconv.Itoa(f.names)
}

func committed(v ledgerlock.Verdict, err error) error {
	if err == nil && v.Outcome != ledgerlock.Committed {
		return errors.Join(fmt.Errorf("the outcome is %s", v.Outcome), v.Cause)
	}
	return err
}

// advance is committed, for a commit on the fixture's head.
func (f *fixture) advance(v ledgerlock.Verdict, err error) error {
	if err = committed(v, err); err == nil {
		f.head = v.Receipt.Head()
	}
	return err
}

func errorOf[T any](_ T, err error) error { return err }

type call struct {
	name  string
	sized bool // its time depends on the size of the contents
	do    func(context.Context, *fixture) error
}

var libraryCalls = []call{
	{"LoadProfile, New, a first Put, Close", false, func(ctx context.Context, f *fixture) error {
		p, err := ledgerlock.LoadProfile(f.profile)
		if err != nil {
			return err
		}
		client, err := ledgerlock.New(p, ledgerlock.WithStateDir(f.path("restarted")))
		if err != nil {
			return err
		}
		return errors.Join(committed(client.Put(ctx, f.object, f.contents)), client.Close())
	}},
	{"Session.Commit", true, func(ctx context.Context, f *fixture) error {
		return f.advance(f.session.Commit(ctx, f.head, f.contents))
	}},
	{"Commit", true, func(ctx context.Context, f *fixture) error {
		return f.advance(f.client.Commit(ctx, f.object, f.head, f.contents))
	}},
	{"Put", true, func(ctx context.Context, f *fixture) error {
		return committed(f.client.Put(ctx, f.object, f.contents))
	}},
	{"Put, without keys", true, func(ctx context.Context, f *fixture) error {
		return committed(f.client.Put(ctx, f.newName(), f.contents))
	}},
	{"Put, an old retry", true, func(ctx context.Context, f *fixture) error {
		return committed(f.client.Put(ctx, f.old, f.contents, ledgerlock.WithID(f.oldID)))
	}},
	{"Update", true, func(ctx context.Context, f *fixture) error {
		return committed(f.client.Update(ctx, f.object, []byte("replace"), func(ledgerlock.Value) ([]byte, error) { return f.contents, nil }))
	}},
	{"Open", false, func(ctx context.Context, f *fixture) error { return errorOf(f.client.Open(ctx, f.object)) }},
	{"Resolve, an old ID", false, func(ctx context.Context, f *fixture) error { return committed(f.client.Resolve(ctx, f.old, f.oldID)) }},
	{"NewID and Resolve", false, func(ctx context.Context, f *fixture) error {
		id, err := f.client.NewID(ctx)
		if err != nil {
			return err
		}
		v, err := f.client.Resolve(ctx, f.object, id)
		if err == nil && v.Outcome != ledgerlock.Closed {
			return fmt.Errorf("the outcome is %s", v.Outcome)
		}
		return err
	}},
	{"Lookup", false, func(ctx context.Context, f *fixture) error { return committed(f.client.Lookup(ctx, f.old, f.oldID)) }},
	{"Head", false, func(ctx context.Context, f *fixture) error { return errorOf(f.client.Head(ctx, f.old)) }},
	{"Get", true, func(ctx context.Context, f *fixture) error {
		value, err := f.client.Get(ctx, f.old)
		if err == nil && !bytes.Equal(value.Contents, f.contents) {
			return errors.New("the contents differ")
		}
		return err
	}},
	{"History, 10 versions", false, func(ctx context.Context, f *fixture) error {
		for v, err := range f.client.History(ctx, f.old, 1) {
			if err := committed(v, err); err != nil {
				return err
			}
		}
		return nil
	}},
	{"Verify and Matches", true, func(_ context.Context, f *fixture) error {
		v, err := ledgerlock.Verify(f.verdict, f.ca)
		if err == nil && !v.Matches(f.contents) {
			return errors.New("the contents differ")
		}
		return err
	}},
	{"Label, one name", false, func(ctx context.Context, f *fixture) error {
		change := admin.LabelChange{Name: "calls", Set: map[string]string{"run": strconv.Itoa(rand.Int())}}
		return errorOf(f.client.Admin().Label(ctx, []admin.LabelChange{change}, admin.LabelOptions{New: true}))
	}},
	{"Labels, of all names", false, func(ctx context.Context, f *fixture) error { return errorOf(f.client.Labels(ctx)) }},
	{"CreateToken", false, func(ctx context.Context, f *fixture) error {
		_, _, err := f.client.Admin().CreateToken(ctx, admin.TokenTerms{Read: []string{*prefix}, ExpiresIn: time.Minute})
		return err
	}},
}

// command runs the binary, which must exit with 0.
func command(name string, sized bool, args func(*fixture) []string) call {
	return call{"ledgerlock " + name, sized, func(ctx context.Context, f *fixture) error {
		cmd := exec.CommandContext(ctx, *binary, args(f)...)
		cmd.Env = append(os.Environ(), "LEDGERLOCK_PROFILE="+f.profile, "LEDGERLOCK_STATE="+f.path("command"))
		_, err := cmd.Output()
		if exit, ok := errors.AsType[*exec.ExitError](err); ok {
			return fmt.Errorf("%w: %s", err, exit.Stderr)
		}
		return err
	}}
}

var commands = []call{
	command("version (start-up alone)", false, func(*fixture) []string { return []string{"version"} }),
	command("id", false, func(*fixture) []string { return []string{"id"} }),
	command("commit", true, func(f *fixture) []string { return []string{"commit", f.object, f.path("contents")} }),
	command("commit --expect", true, func(f *fixture) []string {
		return []string{"commit", f.newName(), f.path("contents"), "--expect", "0"}
	}),
	command("commit --id, an old retry", true, func(f *fixture) []string {
		return []string{"commit", f.old, f.path("contents"), "--id", f.oldID.String()}
	}),
	command("resolve", false, func(f *fixture) []string { return []string{"resolve", f.old, f.oldID.String()} }),
	command("reconcile", false, func(f *fixture) []string { return []string{"reconcile", f.old} }),
	command("get", true, func(f *fixture) []string { return []string{"get", f.old} }),
	command("log, 10 versions", false, func(f *fixture) []string { return []string{"log", f.old} }),
	command("verify --contents", true, func(f *fixture) []string {
		return []string{"verify", f.path("verdict"), "--ca", f.path("ca"), "--contents", f.path("contents")}
	}),
}
