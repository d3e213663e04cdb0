// First makes a commit, and reads it back.
//
//	LEDGERLOCK_PROFILE=dev/admin.toml go run ./examples/first
//
// Output, the first time:
//
//	committed version 1
//	the head holds "mtu = 9000"
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	profile, err := ledgerlock.LoadProfile(os.Getenv("LEDGERLOCK_PROFILE"))
	if err != nil {
		return err
	}
	client, err := ledgerlock.New(profile)
	if err != nil {
		return err
	}
	defer client.Close()

	// Every call keeps trying until its context ends.
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()

	verdict, err := client.Put(ctx, "examples/first", []byte("mtu = 9000"))
	if err != nil {
		return err // this call sent nothing
	}
	if verdict.Outcome != ledgerlock.Committed {
		// Unknown is no failure: see ../unknown.
		return fmt.Errorf("no receipt: %s", verdict)
	}
	fmt.Println("committed version", verdict.Receipt.Version)

	value, err := client.Get(ctx, "examples/first")
	if err != nil {
		return err
	}
	fmt.Printf("the head holds %q\n", value.Contents)
	return nil
}
