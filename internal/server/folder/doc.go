// Package folder reads and writes a machine's folder: its settings, certificates and keys (folder.go),
// and the data directory, which one process at a time claims (marker.go).
//
// A running machine follows changes to its certificates and keys (follow.go), and writes only under DataDir,
// but for a note that this is a mount point (mount.go).
package folder
