package main

import (
	"bytes"
	_ "embed"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// shipped lists what the archive takes from the checkout.
var shipped = []string{"LICENSE", "CHANGELOG.md", "SECURITY.md", "docs", "deploy", "workloads"}

// readme is the archive's own, since the checkout's starts by building. The list of the manual's pages follows it.
//
//go:embed readme.txt
var readme string

func (r release) writeArchive() error {
	files := tree{}
	for _, name := range shipped {
		if err := addSources(files, os.DirFS(r.source), name); err != nil {
			return err
		}
	}
	if err := r.addPrograms(files, "bin/", "blindlot", "blindlot-node", "blindlot-relay", "blindlot-drill"); err != nil {
		return err
	}
	files.add("README.md", []byte(strings.ReplaceAll(readme, "{version}", r.version)+contents(files)), plain)
	for name, file := range files {
		if path.Ext(name) == ".md" {
			file.data = unlinkMissing(name, file.data, files, os.DirFS(r.source))
			files[name] = file
		}
	}

	name := fmt.Sprintf("blindlot-%s-%s-%s", r.version, r.system, r.arch)
	data, err := files.tar(name+"/", r.date)
	if err != nil {
		return err
	}
	data, err = compress(data)
	if err != nil {
		return err
	}
	return r.write(name+".tar.gz", data)
}

// addSources adds a file or a folder, less its tests and hidden files.
func addSources(files tree, source fs.FS, root string) error {
	return fs.WalkDir(source, root, func(name string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() || path.Ext(name) == ".go" || strings.Contains(name, "_test.") || strings.Contains(name, "/.") {
			return err
		}
		data, err := fs.ReadFile(source, name)
		if path.Ext(name) == ".sh" {
			files.add(name, data, executable)
		} else {
			files.add(name, data, plain)
		}
		return err
	})
}

func (r release) addPrograms(files tree, dir string, programs ...string) error {
	for _, program := range programs {
		data, err := os.ReadFile(filepath.Join(r.bin, program))
		if err != nil {
			return err
		}
		files.add(dir+program, data, executable)
	}
	return nil
}

func (r release) write(name string, data []byte) error {
	file := filepath.Join(r.out, name)
	if err := os.WriteFile(file, data, plain); err != nil {
		return err
	}
	_, err := fmt.Printf("%s  %s\n", digestOf(data), file)
	return err
}

// contents lists the manual's pages by their titles.
func contents(files tree) string {
	var list strings.Builder
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if strings.HasPrefix(name, "docs/") && path.Ext(name) == ".md" {
			title, _, _ := bytes.Cut(files[name].data, []byte("\n"))
			fmt.Fprintf(&list, "| [%s](%[1]s) | %s |\n", name, bytes.TrimLeft(title, "# "))
		}
	}
	return list.String()
}

// relativeLink matches a link's text and its path, which is not a URL's or empty.
var relativeLink = regexp.MustCompile(`\[([^\[\]]*)\]\(([\w./@-]+)(?:#[^)]*)?\)`)

// unlinkMissing rewrites a page's links to what only the source holds, such as the journal, as words that say so.
func unlinkMissing(page string, text []byte, files tree, source fs.FS) []byte {
	return relativeLink.ReplaceAllFunc(text, func(link []byte) []byte {
		parts := relativeLink.FindSubmatch(link)
		label, target := string(parts[1]), path.Join(path.Dir(page), string(parts[2]))
		_, isFile := files[target]
		_, isFolder := files[target+"/"]
		_, notInSource := fs.Stat(source, target) // Such a link is left for a test to find.
		switch {
		case notInSource != nil || target != "README.md" && (isFile || isFolder):
			return link
		case strings.Trim(label, "`") == target:
			return fmt.Appendf(nil, "the source's `%s`", target)
		default:
			return fmt.Appendf(nil, "%s (the source's `%s`)", label, target)
		}
	})
}
