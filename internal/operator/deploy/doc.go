// Package deploy makes the folders of a cluster's machines: for a new cluster (init.go), for one that is
// restored from a backup (restore.go), and for the nodes and anchors that join a running one (resize.go, anchors.go).
package deploy
