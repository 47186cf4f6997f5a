package daemon

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/serve"
)

const reloadEvery = 5 * time.Second

func additionsTo(file string) []string {
	dir := filepath.Dir(file)
	return []string{filepath.Join(dir, serve.EarlierAdditionsFile), filepath.Join(dir, serve.AdditionsFile)}
}

// load reads a config, and then any keys that the folder adds to it.
func load[C any](file string) (c C, err error) {
	if err := config.Load(file, &c); err != nil {
		return c, err
	}
	for _, additions := range additionsTo(file) {
		if err := config.Load(additions, &c); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return c, err
		}
	}
	return c, nil
}

// followConfig tells the running server of its peers as its config file changes, until ctx ends.
func followConfig[C Config](ctx context.Context, file string, current C, env serve.Env) {
	var known addressBook
	known.update(endpoints(current))
	var seen []byte
	for sleep.For(ctx, reloadEvery) == nil {
		data, err := os.ReadFile(file)
		for _, name := range additionsTo(file) {
			additions, _ := os.ReadFile(name) // load says why it cannot be read
			data = append(data, additions...)
		}
		if err != nil || bytes.Equal(data, seen) {
			continue
		}
		seen = data
		next, err := load[C](file)
		if err != nil {
			env.Log.Warn("cannot use the changed config, so the old one stays in use", "error", err)
			continue
		}
		if reflect.DeepEqual(next, current) {
			continue
		}
		current = next
		env.Log.Info("the config changed: its peers apply now, and anything else at the next start")
		serve.Redirect(known.update(endpoints(next)))
		env.Reconfigure(next)
	}
}

// An addressBook holds every peer as any config has named it. An address may pass from one peer to another.
type addressBook struct{ named map[serve.Endpoint]bool }

// update notes the present peers, and returns the address of each that was named with another.
func (b *addressBook) update(peers []serve.Endpoint) map[serve.Endpoint]string {
	if b.named == nil {
		b.named = map[serve.Endpoint]bool{}
	}
	present := map[string]string{}
	for _, e := range peers {
		b.named[e], present[e.Name] = true, e.Addr
	}
	moves := map[serve.Endpoint]string{}
	for e := range b.named {
		if now, listed := present[e.Name]; listed && now != e.Addr && !slices.Contains(peers, e) {
			moves[e] = now
		}
	}
	return moves
}

// endpoints returns every peer that a role's config names.
func endpoints(c any) []serve.Endpoint {
	var found []serve.Endpoint
	var walk func(reflect.Value)
	walk = func(v reflect.Value) {
		if e, ok := reflect.TypeAssert[serve.Endpoint](v); ok {
			found = append(found, e)
			return
		}
		switch v.Kind() {
		case reflect.Struct:
			for field, value := range v.Fields() {
				if field.IsExported() {
					walk(value)
				}
			}
		case reflect.Slice, reflect.Array:
			for i := range v.Len() {
				walk(v.Index(i))
			}
		default:
		}
	}
	walk(reflect.ValueOf(c))
	return found
}
