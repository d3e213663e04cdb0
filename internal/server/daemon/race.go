//go:build race

package daemon

// raceDetector says whether this build has it, and so is one for tests.
const raceDetector = true
