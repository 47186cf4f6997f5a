package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"larchmere.example/blindlot/internal/server/serve"
)

func TestAFolderAddsKeysToItsConfig(t *testing.T) {
	type keys struct {
		Old int `json:"old"`
		New int `json:"new"`
	}
	dir := t.TempDir()
	loadWith := func(name, text string) (keys, error) {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return load[keys](filepath.Join(dir, "config.json"))
	}
	if got, err := loadWith("config.json", `{"old": 1}`); err != nil || got != (keys{1, 0}) {
		t.Errorf("with no additions: %v, %v", got, err)
	}
	if got, err := loadWith(serve.AdditionsFile, `{"new": 2}`); err != nil || got != (keys{1, 2}) {
		t.Errorf("with additions: %v, %v", got, err)
	}
	if _, err := loadWith(serve.AdditionsFile, `{"newer": 3}`); err == nil {
		t.Error("an unknown key passed")
	}
}
