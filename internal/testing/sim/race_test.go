//go:build race

package sim

const seedsPerProcessor = 5
