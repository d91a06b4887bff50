// Package version identifies the running build.
package version

import "runtime/debug"

// Release is the version of this source tree. The packaging script and CHANGELOG.md use the same value.
const Release = "0.4.0"

const revisionLength = 12

// Get returns Release, followed by the commit if the build recorded one.
func Get() string {
	if info, found := debug.ReadBuildInfo(); found {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" && len(setting.Value) >= revisionLength {
				return Release + "+" + setting.Value[:revisionLength]
			}
		}
	}
	return Release
}
