// Package application is a small user of Ledgerlock. Its test shows how to run one against a real cluster, with faults.
package application

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/ledgerlock/ledgerlock"
)

// Order adds licensed seats to a site. Its ID is made with the order, and stored with it.
type Order struct {
	ID    ledgerlock.ID
	Site  string
	Seats int
}

// Fulfil adds the order's seats once, however often it is called, and from however many machines.
func Fulfil(ctx context.Context, client *ledgerlock.Client, order Order) (ledgerlock.Verdict, error) {
	add := func(current ledgerlock.Value) ([]byte, error) {
		seats, err := strconv.Atoi(cmp.Or(string(current.Contents), "0"))
		return []byte(strconv.Itoa(seats + order.Seats)), err
	}
	return client.Update(ctx, order.Site+"/seats", fmt.Appendf(nil, "add %d", order.Seats), add, ledgerlock.WithID(order.ID))
}
