//go:build !race

package sim

var seedsPerProcessor uint64 = 200
