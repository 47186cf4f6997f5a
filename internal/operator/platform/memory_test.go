package platform

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAFreshKillIsPutDownToMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w memoryWatch
		path := filepath.Join(t.TempDir(), "vmstat")
		for i, step := range []struct {
			after time.Duration
			count string
			want  bool
		}{{0, "7", false}, {time.Second, "7", false}, {time.Second, "8", true}, {time.Second, "8", true}, {time.Minute, "8", false}} {
			time.Sleep(step.after)
			os.WriteFile(path, []byte("pgfault 1\noom_kill "+step.count+"\npgmigrate 2\n"), 0o600)
			if w.look(path) != step.want {
				t.Errorf("step %d is wrong", i)
			}
		}
	})
}
