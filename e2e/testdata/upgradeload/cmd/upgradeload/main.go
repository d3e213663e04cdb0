// Command upgradeload is copied into the source of an earlier release, and built there, so that its clients are that release's.
// They make every kind of call until standard input ends, and record what they send and get back.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/faults"
)

func main() {
	options := faults.LoadOptions{Rate: 300, FleetConfig: faults.FleetConfig{
		Profile: os.Args[1], Record: os.Args[2], StateDir: os.Args[3], Prefix: "released/",
		Clients: 30, Seed: 1, Mixed: true, Timeout: 2 * time.Second, Patience: 90 * time.Second,
	}}
	if err := faults.LoadUntil(context.Background(), options, func() {
		fmt.Println("running")
		_, _ = io.Copy(io.Discard, os.Stdin)
	}); err != nil {
		log.Fatal(err)
	}
}
