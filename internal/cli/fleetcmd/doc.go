// Package fleetcmd has the commands that work on a fleet: rollouts, audits, the agent and the gateway.
package fleetcmd
