// Package daemon runs a node or an anchor from its folder, on the real machine.
package daemon
