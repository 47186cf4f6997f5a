package interop

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestKotlinOnTheJVM(t *testing.T) {
	t.Parallel()
	_, sample, _ := strings.Cut(string(must(os.ReadFile("../kotlin/src/test/kotlin/Sample.kt"))), "as this file.\n")
	if shown := blockIn(t, "../docs/android.md", "kotlin", "suspend fun send"); shown != sample {
		t.Errorf("the manual's sample is not Sample.kt:\n%s", shown)
	}
	need(t, "kotlinc", "javac", "cc")
	out := t.TempDir()
	check(t, run(".", "../kotlin/jvm/build.sh", out))
	classes := strings.Join(must(filepath.Glob(filepath.Join(out, "*.jar"))), ":")
	tests := filepath.Join(out, "tests.jar")
	check(t, run(".", "kotlinc", "-Werror", "-jvm-target", "11", "-cp", classes, "-include-runtime", "-d", tests, "../kotlin/src/test/kotlin"))

	c := echoCluster(t)
	java := exec.CommandContext(t.Context(), "java", "-Djava.library.path="+out, "-cp", classes+":"+tests, "example.larchmere.blindlot.TestsKt",
		c.Device, c.AccountToken, out, "../kotlin/src/main/res/values/blindlot.xml")
	java.Stdout, java.Stderr = t.Output(), t.Output()
	check(t, java.Run())
	check(t, run(out, binary(t), "verify", "--config", c.Device, "receipt.json"))
}
