package faults

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
)

// Two keys ask for each name, and there are more names than the token has uses.
const (
	tokenUses     = 8
	namesAskedFor = 12
)

// joinRace is what came of many joins with one token.
type joinRace struct {
	token string
	// admitted has a name for each key that got a profile.
	admitted []string
}

// raceToJoin returns once every key has been admitted or denied. The first tries of each end early, so some lose their replies.
func (o *operator) raceToJoin() joinRace {
	var made struct{ Token, ID string }
	o.must(json.Unmarshal(o.insist("token", "create", "--write", "joined/{name}/", "--uses", fmt.Sprint(tokenUses), "--json"), &made))
	names := make([]string, 2*namesAskedFor)
	var joining sync.WaitGroup
	for i := range names {
		name, delay := fmt.Sprint([]string{"box-", "BOX-"}[i%2], i/2), between(o.random, 0, o.share/4)
		joining.Go(func() {
			_, key, err := ed25519.GenerateKey(nil)
			o.must(err)
			o.wait(delay)
			timeout := time.Millisecond
			o.until(func() error {
				timeout = min(2*timeout, o.Bound)
				ctx, cancel := context.WithTimeout(o.ctx, timeout)
				defer cancel()
				_, err := ledgerlock.Join(ctx, made.Token, name, key, nil)
				if errors.Is(err, ledgerlock.ErrDenied) {
					return nil
				}
				if err == nil {
					names[i] = name
				}
				return err
			})
		})
	}
	joining.Wait()
	return joinRace{made.ID, slices.DeleteFunc(names, func(name string) bool { return name == "" })}
}

// checkJoins compares the answers that the keys got with the register and the admin log.
func (o *operator) checkJoins(race joinRace) error {
	ctx, cancel := context.WithTimeout(o.ctx, o.Bound)
	defer cancel()
	client := o.admin.library.Admin()
	holders, err := client.Clients(ctx, "")
	if err != nil {
		return err
	}
	var registered, logged []string
	for _, holder := range holders {
		if holder.Token == race.token {
			registered = append(registered, holder.Name)
		}
	}
	for event, err := range client.Log(ctx, admin.LogQuery{}) {
		if err != nil {
			return err
		}
		if event.Action == "joined" {
			logged = append(logged, event.Subject)
		}
	}
	return race.check(registered, logged)
}

func (race joinRace) check(registered, logged []string) error {
	distinct := map[string]bool{}
	for _, name := range race.admitted {
		distinct[strings.ToLower(name)] = true
	}
	if len(race.admitted) != tokenUses || len(distinct) != tokenUses {
		return fmt.Errorf("a token for %d different names has admitted %v", tokenUses, race.admitted)
	}
	sorted := func(names []string) []string { return slices.Sorted(slices.Values(names)) }
	if admitted := sorted(race.admitted); !slices.Equal(sorted(registered), admitted) || !slices.Equal(sorted(logged), admitted) {
		return fmt.Errorf("%v have joined, but the register has %v, and the admin log %v", admitted, registered, logged)
	}
	return nil
}
