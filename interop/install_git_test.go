package interop

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

// pdfQuestion asks with a PDF, and prints the error's message.
var pdfQuestion = map[string]string{
	"js": `import { connect } from "@larchmere/blindlot"; import fs from "node:fs";
const client = await connect({ config: fs.readFileSync("device.json"), state: "state" });
console.log(await (await client.fetch("chat/completions", { method: "POST", body: fs.readFileSync(0) })).text());`,
	"python": `import blindlot, sys
with blindlot.Client("device.json", "state") as client: print(client.http_client().post("chat/completions", content=sys.stdin.read()).text)`,
}

// The manual's commands install what is committed, and not the changes in the working tree.
func TestPackagesInstallFromGit(t *testing.T) {
	t.Parallel()
	need(t, "git", "make")
	if _, err := os.Stat("../.git"); err != nil || runtime.GOOS != "linux" {
		t.Skip("this test needs a git checkout, on Linux")
	}
	device := echoCluster(t).Device
	for language, c := range map[string]struct{ needs, page, setup, chat, run, decoder string }{
		"js":     {"npm", "javascript.md", "npm init --yes >/dev/null\n", "readline", `node --input-type=module --eval "$1"`, "needs the package @hyzyla/pdfium"},
		"python": {"python3", "python.md", "python3 -m venv venv; . venv/bin/activate\n", "stream=True", `venv/bin/python -c "$1"`, `need the extra \"media\"`},
	} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			need(t, c.needs)
			dir, page := t.TempDir(), "../docs/"+c.page
			check(t, os.Symlink(device, filepath.Join(dir, "device.json")))
			shell(t, dir, c.setup+blockIn(t, page, "sh", "BLINDLOT_GIT"), "BLINDLOT_GIT=file://"+must(filepath.Abs("..")))
			program := func(source string) *exec.Cmd {
				cmd := exec.Command("sh", "-c", c.run, "sh", source)
				cmd.Dir = dir
				return cmd
			}
			holdsChat(t, func() *exec.Cmd { return program(blockIn(t, page, language, c.chat)) })

			// This app has none of the optional decoders.
			asker := program(pdfQuestion[language])
			asker.Stdin = strings.NewReader(`{"messages":[{"role":"user","content":[{"type":"file","file":{"file_data":"` + inBase64("report.pdf") + `"}}]}]}`)
			if out, err := asker.CombinedOutput(); err != nil || !strings.Contains(string(out), c.decoder) {
				t.Errorf("a PDF gave %v: %s", err, out)
			}
		})
	}
}
