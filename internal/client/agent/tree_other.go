//go:build !linux

package agent

import (
	"errors"
	"io/fs"
)

// Only Linux keeps a directory. The other functions here let the rest be built.

const noWaiting = 0

func checkTrees() error {
	return errors.New("--dir needs Linux, where two directories can be exchanged in one step")
}

func ownerOf(fs.FileInfo) owner            { return owner{} }
func identifyDirectory(string) directoryID { return directoryID{} }
func readMounts() []mount                  { return nil }
func exchange(string, string) error        { return checkTrees() }
func isMountPoint(string) bool             { return false }
func makeBallast(string)                   {}
