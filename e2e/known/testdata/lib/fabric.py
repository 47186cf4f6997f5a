"""Drives the product from outside."""
import contextlib, hashlib, json, os, pathlib, signal, subprocess, sys, tempfile, time

BLINDLOT, DRILL = "bin/blindlot", "bin/blindlot-drill"
RELEASED = "65151fa"


def need(holds, why):
    if not holds:
        sys.exit(why)


def run(*argv, **kw):
    return subprocess.run([str(a) for a in argv], capture_output=True, text=True, **kw)


def build(cwd="."):
    need(os.path.exists(f"{cwd}/Makefile"), "nothing is built yet")
    made = run("make", "build", cwd=cwd)
    need(made.returncode == 0, "make build failed: " + made.stderr[-150:])


def digest(question):
    h = hashlib.sha256(question).digest()
    for _ in range(10000):
        h = hashlib.sha256(h).digest()
    return h.hex()


class Cluster:
    def __init__(self, root):
        self.root, self.dir = root, root / "cluster"
        self.config = self.dir / "device.json"
        self.restarted = []

    def processes(self, role):
        return [p for p in json.loads((self.dir / "processes.json").read_text()) if p["role"] == role]

    def try_ask(self, question, device="phone", config=None):
        with tempfile.NamedTemporaryFile(dir=self.root) as f:
            f.write(question)
            f.flush()
            return run(BLINDLOT, "ask", "--config", config or self.config, "--state", self.root / device, "--file", f.name, "--json")

    def ask(self, question, device="phone"):
        asked = self.try_ask(question, device)
        need(asked.returncode == 0, f"ask exited {asked.returncode}: {asked.stderr.strip()[-150:]}")
        reply = json.loads(asked.stdout)
        need(reply["answer"].strip() == digest(question), f"wrong answer to a {len(question)}-byte question")
        return reply

    def restart(self, process):
        child = subprocess.Popen(process["argv"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.restarted.append(child)
        return child


@contextlib.contextmanager
def cluster(nodes, *flags):
    build()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    with tempfile.TemporaryDirectory() as tmp:
        c = Cluster(pathlib.Path(tmp))
        log = c.root / "up.log"
        with open(log, "w") as out:
            up = c.up = subprocess.Popen([BLINDLOT, "up", "--dir", c.dir, "--nodes", str(nodes), *flags], stdout=out, stderr=out)
        try:
            while not any(line.startswith("ready") for line in log.read_text().splitlines()):
                need(up.poll() is None, "up exited: " + log.read_text().strip()[-150:])
                time.sleep(0.1)
            yield c
        finally:
            for child in [*c.restarted, up]:
                child.terminate()
                child.wait()


@contextlib.contextmanager
def released():
    with tempfile.TemporaryDirectory() as tree:
        subprocess.run(["tar", "-x", "-C", tree], input=subprocess.check_output(["git", "archive", RELEASED]), check=True)
        yield pathlib.Path(tree)
