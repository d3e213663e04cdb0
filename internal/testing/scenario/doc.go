// Package scenario holds scripted tests of the real client, node and anchor on simulated machines.
// Each brings about one exact fault, which the random simulator may reach only rarely.
package scenario
