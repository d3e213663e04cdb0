package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// A product is a peer's servers.
type product interface {
	// start starts the servers, and creates the objects at version 0.
	start(context.Context, *cluster) error
	// connect opens a few connections, without TLS where the servers allow that.
	connect(context.Context, location) (store, error)
}

// A front is the way in which a fleet reaches a product: each client on a mutual TLS connection of its own.
type front interface {
	// open starts whatever stands before the servers. The client of object i dials address i, modulo their number.
	open(context.Context, *cluster) (addresses []string, err error)
	dial(ctx context.Context, address string, config *tls.Config) (committer, error)
}

// A system is a product under one shape of load. Its front is nil unless the load is a fleet.
type system struct {
	product product
	front   front
}

// A tuning returns the value of a setting: the one in the system's name, or else the best one.
type tuning func(name string, best int) int

// systems has each peer with the settings that served it best on 12 cores. See journal/valkey.md and journal/peers-as-a-fleet.md.
var systems = map[string]func(tuning) system{
	"valkey": func(t tuning) system {
		v := tunedValkey(t, 8)
		v.grouping = tunedGrouping(t, 4, 512, 0)
		return system{product: v}
	},
	"valkey-fleet": func(t tuning) system {
		v := tunedValkey(t, 8)
		v.tls = true
		return system{v, valkeyFleet{primaries: v.primaries, waitFirst: t("wait-first", 1) > 0, oneReply: t("one-reply", 1) > 0}}
	},
	"valkey-gateway-fleet": func(t tuning) system {
		v := tunedValkey(t, 4)
		v.grouping = tunedGrouping(t, 4, 512, 0)
		return system{v, tunedGateways(t)}
	},
	"postgres": func(t tuning) system {
		return system{product: postgres{primaries: t("primaries", 1), commitDelay: t("commit-delay", 0), grouping: tunedGrouping(t, 16, 256, 0)}}
	},
	"postgres-fleet": func(t tuning) system {
		p := postgres{primaries: t("primaries", 1), commitDelay: t("commit-delay", 200)}
		return system{p, pgBouncers{primaries: p.primaries, processes: t("poolers", 4), poolSize: t("pool", 64)}}
	},
	"postgres-gateway-fleet": func(t tuning) system {
		return system{postgres{primaries: t("primaries", 2), grouping: tunedGrouping(t, 4, 256, 3000)}, tunedGateways(t)}
	},
	"etcd": func(t tuning) system {
		return system{product: etcd{clusters: t("clusters", 3), threads: t("threads", 4), connections: t("connections", 1)}}
	},
	"etcd-fleet": func(t tuning) system {
		e := etcd{clusters: t("clusters", 4), threads: t("threads", 4), connections: 1, tls: true}
		return system{e, e}
	},
	"nats": func(t tuning) system {
		return system{product: jetStream{servers: 3, streams: t("streams", 3), threads: t("threads", 8), connections: t("connections", 2)}}
	},
	"nats-fleet": func(t tuning) system {
		j := jetStream{servers: t("servers", 4), streams: t("streams", 4), threads: t("threads", 4), connections: 1, tls: true}
		return system{j, j}
	},
}

// parseSystem reads NAME, or NAME/SETTING:NUMBER/...
func parseSystem(text string) (system, error) {
	fields := strings.Split(text, "/")
	build, known := systems[fields[0]]
	if !known {
		return system{}, fmt.Errorf("%q is none of %s", fields[0], strings.Join(slices.Sorted(maps.Keys(systems)), ", "))
	}
	given := map[string]int{}
	for _, field := range fields[1:] {
		name, value, _ := strings.Cut(field, ":")
		number, err := strconv.ParseUint(value, 10, 16)
		if err != nil {
			return system{}, fmt.Errorf("%q is not SETTING:NUMBER", field)
		}
		given[name] = int(number)
	}
	var names []string
	s := build(func(name string, best int) int {
		names = append(names, name)
		if value, ok := given[name]; ok {
			return value
		}
		return best
	})
	for name := range given {
		if !slices.Contains(names, name) {
			return system{}, fmt.Errorf("%s has no setting %q, only %s", fields[0], name, strings.Join(names, ", "))
		}
	}
	return s, nil
}
