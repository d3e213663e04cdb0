// Restore shows how an appliance starts, so that it applies every version after a crash or a restore of its disk.
//
//	LEDGERLOCK_PROFILE=dev/admin.toml go run ./examples/restore
//
// Output, the first time:
//
//	committed version 1
//	applied version 1: "mtu = 1500"
//	the disk is snapshotted
//	committed version 2
//	applied version 2: "mtu = 9000"
//	the disk is restored
//	applied version 2: "mtu = 9000"
//	committed version 3
//	the appliance dies before it has applied that
//	applied version 3: "mtu = 1400"
//	committed version 4
//	applied version 4: "mtu = 1280"
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

const object = "examples/restore"

// settings are the application's own state. The head is in the same file as what came of it, so the two always agree.
type settings struct {
	Applied ledgerlock.Head
	Config  string
}

func load(path string) (s settings, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return s, err
	}
	err = json.Unmarshal(data, &s)
	return s, err
}

// apply replaces the settings in one step.
func apply(path string, head ledgerlock.Head, contents []byte) error {
	f, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(f).Encode(settings{head, string(contents)}), f.Sync(), f.Close()); err != nil {
		return err
	}
	fmt.Printf("applied version %d: %q\n", head.Version, contents)
	return os.Rename(f.Name(), path)
}

// boot is one life of the appliance. It starts the same way whatever has happened to it, since it can't tell.
func boot(profile *ledgerlock.Profile, disk, change string, dies bool) error {
	path := filepath.Join(disk, "settings.json")
	current, err := load(path)
	if err != nil {
		return err
	}
	client, err := ledgerlock.New(profile, ledgerlock.WithStateDir(filepath.Join(disk, "state")))
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()

	// From here on, nothing that an earlier life sent can commit, however long the network has held it.
	session, err := client.Open(ctx, object)
	if err != nil {
		return err
	}
	for _, verdict := range session.Settled() {
		fmt.Println("was in doubt:", verdict)
	}
	// These include its own changes that it has forgotten, or never got to apply. Apply them before deciding what is left to do.
	for verdict, err := range session.MissedSince(ctx, current.Applied) {
		if err != nil {
			return err
		}
		value, err := client.GetVersion(ctx, object, verdict.Receipt.Version)
		if err != nil {
			return err
		}
		if err := apply(path, value.Head(), value.Contents); err != nil {
			return err
		}
	}

	verdict, err := session.Commit(ctx, session.Head(), []byte(change))
	if err != nil {
		return err
	}
	if verdict.Outcome != ledgerlock.Committed {
		return fmt.Errorf("no receipt: %s", verdict) // if it is unknown, the next Open settles it
	}
	fmt.Println("committed version", verdict.Receipt.Version)
	if dies {
		fmt.Println("the appliance dies before it has applied that")
		return nil
	}
	return apply(path, verdict.Receipt.Head(), []byte(change))
}

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() (err error) {
	profile, err := ledgerlock.LoadProfile(os.Getenv("LEDGERLOCK_PROFILE"))
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "restore-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	disk, snapshot := filepath.Join(scratch, "disk"), filepath.Join(scratch, "snapshot")

	if err := boot(profile, disk, "mtu = 1500", false); err != nil {
		return err
	}
	if err := os.CopyFS(snapshot, os.DirFS(disk)); err != nil {
		return err
	}
	fmt.Println("the disk is snapshotted")
	if err := boot(profile, disk, "mtu = 9000", false); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(disk), os.Rename(snapshot, disk)); err != nil {
		return err
	}
	fmt.Println("the disk is restored")
	if err := boot(profile, disk, "mtu = 1400", true); err != nil {
		return err
	}
	return boot(profile, disk, "mtu = 1280", false)
}
