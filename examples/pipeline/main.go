// Pipeline commits to many objects at once, from one goroutine.
//
//	LEDGERLOCK_PROFILE=dev/admin.toml go run ./examples/pipeline
//
// Output, the first time:
//
//	2000 committed, and 0 need attention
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
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	// An ID names one change to each object. A program that keeps it can run this loop again, and repeats nothing.
	id, err := client.NewID(ctx)
	if err != nil {
		return err
	}

	// The pipeline calls done for one write at a time, so it needs no lock.
	var committed int
	var problems []error
	done := func(verdict ledgerlock.Verdict, err error) {
		if err == nil {
			err = verdict.Err() // Unknown is no failure: see ../unknown.
		}
		if err != nil {
			problems = append(problems, err)
		} else {
			committed++
		}
	}

	pipeline := client.Pipeline(ledgerlock.PipelineLimits{Writes: 500})
	for site := 0; site < 2000 && err == nil; site++ {
		// This waits only while 500 writes are under way.
		err = pipeline.Put(ctx, fmt.Sprint("examples/pipeline/", site), []byte("mtu = 9000"), done, ledgerlock.WithID(id))
	}
	pipeline.Wait()
	fmt.Printf("%d committed, and %d need attention\n", committed, len(problems))
	return err
}
