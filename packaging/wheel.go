package main

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// wheelMachines holds the names that Python gives to Go's processors.
var wheelMachines = map[string]string{"amd64": "x86_64", "arm64": "aarch64"}

// writeWheel writes the Python package with the proxy and the converter inside it, in Python's binary distribution format.
func (r release) writeWheel() error {
	machine, ok := wheelMachines[r.arch]
	if !ok || r.system != "linux" {
		return errors.New("the wheel is for Linux, on amd64 or arm64")
	}
	// Its programs are linked statically, so they run with any C library.
	platforms := []string{"manylinux2014_" + machine, "musllinux_1_1_" + machine}
	version := pythonVersion(r.version)
	info := "blindlot-" + version + ".dist-info/"

	source := os.DirFS(r.source)
	modules, _ := fs.Glob(source, "clients/python/blindlot/*.py") // the pattern is sound
	names := map[string]string{"LICENSE": info + "licenses/LICENSE", "clients/python/METADATA": info + "METADATA"}
	for _, name := range append(modules, "clients/python/blindlot/py.typed") {
		names[name] = "blindlot/" + filepath.Base(name)
	}
	files := tree{}
	for from, to := range names {
		data, err := fs.ReadFile(source, from)
		if err != nil {
			return err
		}
		files.add(to, data, plain)
	}
	if err := r.addPrograms(files, "blindlot/", "blindlot-proxy", "blindlot-convert"); err != nil {
		return err
	}
	files.add(info+"METADATA", bytes.Replace(files[info+"METADATA"].data, []byte("{version}"), []byte(version), 1), plain)
	tags := "Tag: py3-none-" + strings.Join(platforms, "\nTag: py3-none-")
	files.add(info+"WHEEL", []byte("Wheel-Version: 1.0\nGenerator: blindlot\nRoot-Is-Purelib: false\n"+tags+"\n"), plain)
	maps.DeleteFunc(files, func(name string, _ entry) bool { return strings.HasSuffix(name, "/") })

	var record bytes.Buffer
	for _, name := range slices.Sorted(maps.Keys(files)) {
		digest := sha256.Sum256(files[name].data)
		fmt.Fprintf(&record, "%s,sha256=%s,%d\n", name, base64.RawURLEncoding.EncodeToString(digest[:]), len(files[name].data))
	}
	files[info+"RECORD"] = entry{data: fmt.Appendf(record.Bytes(), "%sRECORD,,\n", info), mode: plain}

	data, err := r.zip(files)
	if err != nil {
		return err
	}
	return r.write(fmt.Sprintf("blindlot-%s-py3-none-%s.whl", version, strings.Join(platforms, ".")), data)
}

var (
	taggedVersion = regexp.MustCompile(`^v?(\d+(?:\.\d+)+)(.*)$`)
	versionWord   = regexp.MustCompile(`[a-z0-9]+`)
)

// pythonVersion turns what git describe says into a version of PEP 440: v1.2.3 is 1.2.3, and all else goes after a plus sign.
func pythonVersion(described string) string {
	number, rest := "0", "g"+described
	if parts := taggedVersion.FindStringSubmatch(described); parts != nil {
		number, rest = parts[1], parts[2]
	}
	return strings.TrimSuffix(number+"+"+strings.Join(versionWord.FindAllString(strings.ToLower(rest), -1), "."), "+")
}

func (r release) zip(files tree) ([]byte, error) {
	var out bytes.Buffer
	w := zip.NewWriter(&out)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		header := &zip.FileHeader{Name: name, Method: zip.Deflate, Modified: r.date}
		header.SetMode(fs.FileMode(files[name].mode))
		f, err := w.CreateHeader(header)
		if err != nil {
			return nil, err
		}
		if _, err := f.Write(files[name].data); err != nil {
			return nil, err
		}
	}
	err := w.Close()
	return out.Bytes(), err
}
