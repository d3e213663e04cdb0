package monitor

import "runtime/debug"

// releaseNumber is the newest heading of CHANGELOG.md.
const releaseNumber = "0.7"

// build is set by the linker, in packaging/build.sh and the Dockerfile.
var build string

// Release returns the release's number. A plus sign and the build's name or commit follow, if
// either is known.
func Release() string {
	if build != "" {
		return releaseNumber + "+" + build
	}
	var commit, modified string
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			switch {
			case s.Key == "vcs.revision":
				commit = "+" + s.Value[:min(len(s.Value), 8)]
			case s.Key == "vcs.modified" && s.Value == "true":
				modified = "-dirty"
			}
		}
	}
	return releaseNumber + commit + modified
}
