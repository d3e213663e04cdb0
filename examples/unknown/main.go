// Unknown loses two replies on purpose, and shows the two ways to end the doubt.
//
//	LEDGERLOCK_PROFILE=dev/admin.toml go run ./examples/unknown
//
// Output, the first time:
//
//	the reply is lost: unknown
//	repeated with its ID: committed version 1
//	repeated once more: committed version 1
//	another reply is lost: unknown
//	resolved: committed version 2
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/ledgerlocktest"
)

const object = "examples/unknown"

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
	var link ledgerlocktest.Link // only to stage the fault
	client, err := ledgerlock.New(profile, ledgerlock.WithDialer(link.Dial))
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	if _, err := client.Head(ctx, object); err != nil { // brings the keys, so that the next reply is the commit's
		return err
	}

	contents := []byte("mtu = 9000")
	doubt, err := client.Put(link.LoseReply(ctx), object, contents)
	if err != nil {
		return err // this call sent nothing
	}
	show("the reply is lost", doubt)

	// If the change is still wanted, repeat the call with the same ID. Under a new ID it would be made twice.
	for _, step := range []string{"repeated with its ID", "repeated once more"} {
		verdict, err := client.Put(ctx, object, contents, ledgerlock.WithID(doubt.ID))
		if err != nil {
			return err // which says nothing about the first call: keep the ID
		}
		show(step, verdict)
	}

	if doubt, err = client.Put(link.LoseReply(ctx), object, []byte("mtu = 1500")); err != nil {
		return err
	}
	show("another reply is lost", doubt)

	// If it is no longer wanted, Resolve says whether it happened, and makes sure that it can't happen later.
	verdict, err := client.Resolve(ctx, object, doubt.ID)
	if err != nil {
		return err
	}
	show("resolved", verdict)
	return nil
}

func show(step string, verdict ledgerlock.Verdict) {
	switch verdict.Outcome {
	case ledgerlock.Committed:
		fmt.Printf("%s: committed version %d\n", step, verdict.Receipt.Version)
	case ledgerlock.Closed: // only now is it safe to say that the change failed
		fmt.Printf("%s: closed, %s\n", step, verdict.Closure.Reason)
	case ledgerlock.Reused:
		fmt.Printf("%s: the ID belongs to other contents\n", step)
	case ledgerlock.Unknown: // verdict.Cause says why
		fmt.Printf("%s: unknown\n", step)
	}
}
