package main

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
)

// The Makefile sets these. A plain "go build" leaves them to Go's own stamp.
var version, commit = "unknown", "unknown"

func init() {
	register(command{name: "version", summary: "Print this program's version and commit", run: printVersion})
}

func printVersion(_ context.Context, args []string) error {
	if err := parseOnlyFlags(newFlags("version"), args); err != nil {
		return err
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				version, commit = info.Main.Version, setting.Value
			}
		}
	}
	_, err := fmt.Printf("blindlot %s (commit %s, %s, %s/%s)\n", version, commit, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
