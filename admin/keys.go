package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// KeyStatus is the rotation's progress. Active is 0 if the control group doesn't answer.
type KeyStatus struct {
	Active       KeyGeneration `json:"key_generation"`
	RetiredBelow KeyGeneration `json:"retired_below"` // Every shard has moved past the generations below RetiredBelow.
	RotatedAt    time.Time     `json:"rotated_at,omitzero"`
	RotateEvery  time.Duration `json:"rotate_every_ns"`
}

// RotateKeys makes a new key generation active, and returns it once the old one is retired on every shard.
// An emergency rotation also skips the announced key, which closes the requests in flight.
func (c *Client) RotateKeys(ctx context.Context, emergency bool) (KeyGeneration, error) {
	return c.rotate(ctx, emergency, false)
}

// RetireWrappedKeys follows UseRootKey. It brings the next two scheduled rotations forward, so that no request is sealed any more
// under a key that the former root key has wrapped. Unlike an emergency rotation, it closes no request that takes under two seconds.
func (c *Client) RetireWrappedKeys(ctx context.Context) error {
	if _, err := c.rotate(ctx, false, true); err != nil {
		return err
	}
	host.Sleep(ctx, c.rt, 2*time.Second)
	_, err := c.rotate(ctx, false, true)
	return err
}

func (c *Client) rotate(ctx context.Context, emergency, routine bool) (KeyGeneration, error) {
	var active KeyGeneration
	err := c.awaitCluster(ctx, func(s *pb.ClusterStatus) error {
		if active = KeyGeneration(s.GetKeyGeneration()); active == 0 {
			return errNoControl
		}
		return nil
	})
	if err != nil {
		return 0, fmt.Errorf("asking the control group for its keys: %w", err)
	}
	goal := active + 1
	if emergency {
		goal++
	}
	// A scheduled rotation may get in first. That is as good as a plain one, but leaves the announced key in use.
	for active < goal {
		rotate := &pb.RotateKeys{From: uint64(active), Emergency: emergency, Routine: routine}
		reply, err := c.pool.Ask(ctx, &pb.Request{Call: &pb.Request_RotateKeys{RotateKeys: rotate}})
		if err != nil {
			return 0, err
		}
		if active = KeyGeneration(reply.Control.GetKeyring().GetActive()); uint64(active) <= rotate.From {
			return 0, fmt.Errorf("the control group did not rotate from key generation %d", rotate.From)
		}
	}
	err = c.awaitCluster(ctx, func(s *pb.ClusterStatus) error {
		if KeyGeneration(s.GetRetiredBelow()) < active {
			return errors.New("some shard has not retired the older ones")
		}
		return nil
	})
	if err != nil {
		return active, fmt.Errorf("key generation %d is active, but %w", active, err)
	}
	return active, nil
}
