package admin

import "github.com/ledgerlock/ledgerlock/internal/shared/pb"

// ZoneLoss is what the loss of a zone would leave, beside the machines that are down already, and what one more restart would then do.
type ZoneLoss = pb.ZoneLoss

// Remainder says how many of a group's replicas, or of a set's anchors, can still work.
type Remainder = pb.Remainder

// Effect is what a fault does to the service.
type Effect = pb.Effect

// These are the effects.
const (
	EffectServes     = pb.Serves
	EffectPauses     = pb.Pauses     // The service goes on by itself once the machine is back.
	EffectNeedsAdmin = pb.NeedsAdmin // It waits for resume, even once the machine is back.
	EffectStops      = pb.Stops      // It waits for the zone, or for a restore.
	EffectUnknown    = pb.Unknown    // Some machines have no zone.
)
