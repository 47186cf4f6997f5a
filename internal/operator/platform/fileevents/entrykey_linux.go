package fileevents

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"unicode"
)

// An entryKey stands for every spelling under which the kernel may report one entry of a folder.
type entryKey struct {
	name    string
	anyCase bool
}

func anyCaseOf(name string) entryKey { return entryKey{strings.ToLower(name), true} }

// keyIn returns the key of a folder's entry. A folder ignores case if it finds a name under two spellings, and does not list both.
func keyIn(folder fs.FS, name string) entryKey {
	letters := slices.DeleteFunc([]rune(name), func(r rune) bool { return otherCase(r) == r })
	if len(letters) == 0 {
		return entryKey{name: name}
	}
	letter := slices.Min(letters) // Some folders ignore only the case of ASCII.
	other := strings.ReplaceAll(name, string(letter), string(otherCase(letter)))
	if _, err := fs.Lstat(folder, other); errors.Is(err, fs.ErrNotExist) {
		return entryKey{name: name}
	}
	entries, _ := fs.ReadDir(folder, ".") // In doubt, every spelling counts.
	if len(slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return e.Name() != name && e.Name() != other })) == 2 {
		return entryKey{name: name}
	}
	return anyCaseOf(name)
}

func otherCase(r rune) rune {
	if unicode.IsUpper(r) {
		return unicode.ToLower(r)
	}
	return unicode.ToUpper(r)
}
