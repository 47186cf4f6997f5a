package controller

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
)

// namesFile is in an archive's folder: releaseNames as JSON, summed.
const namesFile = "names"

// releaseNames are the operator's labels. They are private, and so stand in the log only under a nameSeal.
type releaseNames map[attest.Measurement]string

// namesIn returns the names in a controller's stored state, or none if that cannot be read.
func namesIn(state []byte) releaseNames {
	names := releaseNames{}
	if fleet, err := parseFleet(state); err == nil {
		for _, r := range fleet.Releases {
			names[r.Measurement] = r.Name
		}
	}
	return names
}

// archivedNames returns the names that an archive holds. With an error it returns none.
func archivedNames(dir string) (releaseNames, error) {
	names := releaseNames{}
	data, err := summed.Read(filepath.Join(dir, namesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return names, nil
	} else if err != nil {
		return names, err
	}
	return names, json.Unmarshal(data, &names)
}

// archiveNames adds the releases' names to the archive in dir. It keeps a name that the log has lost.
func archiveNames(dir string, releases []api.Release) error {
	held, damage := archivedNames(dir)
	names := maps.Clone(held)
	for _, r := range releases {
		if r.Name != "" {
			names[r.Measurement] = r.Name
		}
	}
	if damage == nil && maps.Equal(names, held) {
		return nil
	}
	data, err := json.Marshal(names)
	if err != nil {
		return err
	}
	return errors.Join(durable.MkdirAll(dir), summed.Write(filepath.Join(dir, namesFile), data, 0o600))
}
