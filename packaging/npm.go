package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
)

// writeNPM writes the npm package: all of the folder of programs, with its manifest and licence.
func (r release) writeNPM() error {
	built, err := os.ReadDir(r.bin)
	if err != nil {
		return err
	}
	paths := []string{filepath.Join(r.source, "LICENSE"), filepath.Join(r.source, "package.json")}
	for _, file := range built {
		paths = append(paths, filepath.Join(r.bin, file.Name()))
	}
	files := tree{}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		files.add(filepath.Base(path), data, plain)
	}

	// The checkout's manifest is for an install from git, which builds the files in dist/npm. Here they are at the top.
	// The values stay as they are written, since the order of the keys in "exports" counts.
	var manifest map[string]json.RawMessage
	if err := json.Unmarshal(bytes.ReplaceAll(files["package.json"].data, []byte("./dist/npm/"), []byte("./")), &manifest); err != nil {
		return err
	}
	version := npmVersion(r.version)
	manifest["version"] = json.RawMessage(`"` + version + `"`)
	delete(manifest, "files")
	delete(manifest, "scripts")
	data, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	files.add("package.json", data, plain)

	if data, err = files.tar("package/", r.date); err == nil {
		data, err = compress(data)
	}
	if err != nil {
		return err
	}
	return r.write("larchmere-blindlot-"+version+".tgz", data)
}

// npmVersion turns what git describe says into a semantic version: v1.2 is 1.2.0, and all else goes after a hyphen.
func npmVersion(described string) string {
	number, rest, _ := strings.Cut(pythonVersion(described), "+")
	parts := append(strings.Split(number, "."), "0", "0")[:3]
	return strings.TrimSuffix(strings.Join(parts, ".")+"-"+strings.ReplaceAll(rest, ".", "-"), "-")
}
