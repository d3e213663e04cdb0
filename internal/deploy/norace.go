//go:build !race

package deploy

// raceDetector says whether this build has it, and so is one for tests.
const raceDetector = false
