package platform

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A modelServer is the model server of one launch. It is zero if the node's
// configuration names none.
type modelServer struct {
	cmd    *exec.Cmd
	socket string
	exited chan struct{}
	// measured holds the real path of each file whose digest was checked.
	measured map[string]bool
}

// startModel checks the server and its files against the digests in the node's
// configuration, which is measured, and starts it.
func (s *seat) startModel(nodeConfig []byte) (*modelServer, error) {
	var parsed struct{ Model *launch.Model }
	text, err := config.Text(nodeConfig)
	if err != nil || json.Unmarshal(text, &parsed) != nil || parsed.Model == nil {
		return &modelServer{}, nil //nolint:nilerr // what else a configuration may be is the node's affair
	}
	model := parsed.Model
	measured := map[string]bool{}
	for _, f := range append([]launch.File{model.Server}, model.Files...) {
		digest, err := digestNoting(f.Path, measured)
		if err != nil {
			return nil, err
		}
		if !strings.EqualFold(digest, f.SHA256) {
			return nil, fmt.Errorf("%s has digest %s, and the release says %s", f.Path, digest, f.SHA256)
		}
	}
	dir, err := os.MkdirTemp("", "model")
	if err != nil {
		return nil, err
	}
	m := &modelServer{socket: filepath.Join(dir, "model.sock"), exited: make(chan struct{}), measured: measured}
	// Model servers print prompts when they fail, so their output goes nowhere.
	m.cmd = &exec.Cmd{
		Path: model.Server.Path, Args: []string{model.Server.Path}, Dir: dir,
		Env: append([]string{}, model.Env...), SysProcAttr: childAttributes(),
	}
	for _, arg := range model.Args {
		m.cmd.Args = append(m.cmd.Args, strings.ReplaceAll(arg, "{socket}", m.socket))
	}
	if err := m.cmd.Start(); err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	go func() {
		_ = m.cmd.Wait() // any exit is a failure, unless stop caused it
		close(m.exited)
	}()
	return m, nil
}

// systemLibraries belong to the machine, as its kernel and the platform do.
var systemLibraries = []string{"/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/"}

// checkCode fails if the server has loaded a library that the release does not list.
func (m *modelServer) checkCode() error {
	if m.cmd == nil {
		return nil
	}
	loaded, err := loadedCode(m.cmd.Process.Pid)
	if err != nil {
		return err
	}
	unlisted := slices.DeleteFunc(loaded, func(path string) bool {
		return m.measured[path] || slices.ContainsFunc(systemLibraries, func(dir string) bool { return strings.HasPrefix(path, dir) })
	})
	if len(unlisted) > 0 {
		return fmt.Errorf(`its model server runs code that "files" does not list: %s`, strings.Join(unlisted, ", "))
	}
	return nil
}

func (m *modelServer) stop() {
	if m.cmd != nil {
		_ = m.cmd.Process.Kill() // it may have exited already
		<-m.exited
		_ = os.RemoveAll(m.cmd.Dir)
	}
}
