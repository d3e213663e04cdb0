// Package deploy makes a cluster's files, and runs a machine from its folder.
//
//	topology.go, rules.go, ports.go                      what a cluster is to be
//	init.go, resize.go, anchors.go, restore.go           making its machines' folders
//	folder.go, marker.go                                 what a folder holds
//	serve.go, follow.go, threads.go                      running a machine from one
//	enroll.go, enroll_list.go, names.go, renew.go        profiles and certificates
//	files.go, readonly.go                                writing many files, and reading a backup's
package deploy
