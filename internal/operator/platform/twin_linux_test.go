package platform

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyAFrozenTwinWithTheSameBytesIsRun(t *testing.T) {
	image := &Image{Binary: filepath.Join(t.TempDir(), "node")}
	if err := os.WriteFile(image.Binary, []byte("ordered"), 0o600); err != nil {
		t.Fatal(err)
	}
	twinOf := func(content string) string {
		path, release, err := Twin(strings.NewReader(content))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(release)
		return path
	}
	for _, c := range []struct {
		what, offered string
		want          bool
	}{
		{"a twin", twinOf("ordered"), true},
		{"another binary", twinOf("another"), false},
		{"a file that can change", image.Binary, false},
		{"nothing", "", false},
	} {
		l := newLoader(c.offered)
		p, err := l.load(image)
		if err != nil {
			t.Fatal(err)
		}
		runs, _ := os.Stat(p.path())
		offered, _ := os.Stat(c.offered)
		if content, _ := os.ReadFile(p.path()); string(content) != "ordered" || os.SameFile(runs, offered) != c.want {
			t.Errorf("offered %s, it runs %q; from the offer: %v", c.what, content, !c.want)
		}
		l.release(image)
	}
}
