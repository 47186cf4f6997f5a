package drill

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/rig"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/wire/launch"
)

// prepareModel gives the layout the model that its nodes front, if they front one. The server is this binary.
func (l *Layout) prepareModel(plan *workload.Plan) error {
	if !plan.Nodes.FrontsModel() {
		return nil
	}
	if l.Thin {
		return errors.New("thin nodes cannot front a model")
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	// A release names its files by their paths, so every host has them at the same ones. Several hosts may be one computer.
	dir := filepath.Join(l.Scratch, "model")
	draft, err := os.MkdirTemp(l.Scratch, "model-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	err = errors.Join(os.Symlink(self, filepath.Join(draft, rig.ModelServerName)), engine.WriteModel(filepath.Join(draft, "files"), engine.Config{Fleet: plan.Nodes, Seats: plan.Scale.Nodes}))
	if err != nil {
		return err
	}
	if err := os.Rename(draft, dir); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	server, files := launch.File{Path: filepath.Join(dir, rig.ModelServerName)}, launch.File{Path: filepath.Join(dir, "files")}
	var serverErr, filesErr error
	server.SHA256, serverErr = platform.Digest(server.Path)
	files.SHA256, filesErr = platform.Digest(files.Path)
	l.Model = engine.Model(server, files, plan.Nodes.Slots)
	return errors.Join(serverErr, filesErr)
}

// program returns the path of one of a release's programs, or "" if the drill plays its part.
func (l *Layout) program(name string) string {
	if l.Programs == "" {
		return ""
	}
	return filepath.Join(l.Programs, name)
}

// checkPrograms refuses what a release's own programs cannot play. Their nodes have no engine of the drill's, and so take no notes.
func (l *Layout) checkPrograms(plan *workload.Plan) error {
	if l.Programs == "" {
		return nil
	}
	if !plan.Nodes.FrontsModel() || plan.Pools != nil {
		return fmt.Errorf("a release's own programs play only a workload with one pool, whose nodes.engine is %q", workload.ModelEngine)
	}
	for _, e := range plan.Events {
		if e.Release != "" || e.Do == workload.UnloggedNodes || e.Do == workload.ClockStep {
			return fmt.Errorf("a release's own programs cannot play the event %q", e)
		}
	}
	for _, row := range plan.Pass {
		if row.Metric == workload.SlotReleaseP99 {
			return fmt.Errorf("a release's own nodes take no notes for %s", row.Metric)
		}
	}
	return nil
}

const withoutNotes = "The servers and nodes were a release's own programs. Those nodes take no notes, so the promises were checked only by what phones saw."
