// Package recoverycmd has the commands that back a cluster up, restore it, and accept a loss.
package recoverycmd
