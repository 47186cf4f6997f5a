package main

import (
	"context"
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/deploy/roles"
)

func init() {
	for _, role := range roles.Table {
		registerWithConfig(string(role.Name), role.Summary, func(ctx context.Context, file string) error {
			return role.Run(ctx, file, time.Now)
		})
		if role.Create != nil {
			summary := fmt.Sprintf("Write the first state of a new cluster's %s machine; never for a replacement", role.Name)
			registerWithConfig(string(role.Name)+" create", summary, role.Create)
		}
	}
}

func registerWithConfig(name, summary string, run func(ctx context.Context, configFile string) error) {
	register(command{name: name, usage: "--config F", summary: summary, run: func(ctx context.Context, args []string) error {
		fs := newFlags(name)
		file := fs.String("config", "", "the machine's config `file`")
		if err := parseOnlyFlags(fs, args, "config"); err != nil {
			return err
		}
		return run(ctx, *file)
	}})
}
