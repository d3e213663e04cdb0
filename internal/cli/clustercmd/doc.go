// Package clustercmd has the commands that make, run, inspect and resize a cluster.
package clustercmd
