package interop

import (
	"flag"
	"os/exec"
	"path/filepath"
	"testing"
)

var robolectric = flag.String("robolectric", "", `the folder of Robolectric's libraries, as "make android-test" fetches them`)

func TestAndroid(t *testing.T) {
	if *robolectric == "" {
		t.Skip(`"make android-test" runs this`)
	}
	out := t.TempDir()
	check(t, run(".", "../kotlin/robolectric/build.sh", *robolectric, echoCluster(t).Device, out))
	junit := func(t *testing.T, class string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(out, "run"), class)
		cmd.Stderr = t.Output()
		return cmd
	}
	t.Run("the table of cases", func(t *testing.T) {
		playCases(t, driverOf{inProcess: true, start: func(t *testing.T) device { return pipeDriver(t, junit(t, "Driver")) }})
	})
	t.Run("the sample", func(t *testing.T) { runTests(t, junit(t, "SampleTest")) })
}
