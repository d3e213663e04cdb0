// Restore puts an appliance's disk back to an old snapshot, and shows how it learns what it has forgotten.
//
//	LEDGERLOCK_PROFILE=dev/admin.toml go run ./examples/restore
//
// Output, the first time:
//
//	committed version 1: "mtu = 1500"
//	the disk is snapshotted
//	committed version 2: "mtu = 9000"
//	the disk is restored
//	had no record of version 2: "mtu = 9000"
//	committed version 3: "mtu = 1400"
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

const object = "examples/restore"

// boot is one life of the appliance. It starts the same way whatever has happened to its disk, since it can't tell.
func boot(profile *ledgerlock.Profile, stateDir, change string) error {
	client, err := ledgerlock.New(profile, ledgerlock.WithStateDir(stateDir))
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
	// These include the changes whose intents went with the disk. Look at them before deciding what is left to do.
	for verdict, err := range session.Missed(ctx) {
		if err != nil {
			return err
		}
		value, err := client.GetVersion(ctx, object, verdict.Receipt.Version)
		if err != nil {
			return err
		}
		fmt.Printf("had no record of version %d: %q\n", verdict.Receipt.Version, value.Contents)
	}

	verdict, err := session.Commit(ctx, session.Head(), []byte(change))
	if err != nil {
		return err
	}
	if verdict.Outcome != ledgerlock.Committed {
		return fmt.Errorf("no receipt: %s", verdict) // if it is unknown, the next Open settles it
	}
	fmt.Printf("committed version %d: %q\n", verdict.Receipt.Version, change)
	return nil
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

	if err := boot(profile, disk, "mtu = 1500"); err != nil {
		return err
	}
	if err := os.CopyFS(snapshot, os.DirFS(disk)); err != nil {
		return err
	}
	fmt.Println("the disk is snapshotted")
	if err := boot(profile, disk, "mtu = 9000"); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(disk), os.Rename(snapshot, disk)); err != nil {
		return err
	}
	fmt.Println("the disk is restored")
	return boot(profile, disk, "mtu = 1400")
}
