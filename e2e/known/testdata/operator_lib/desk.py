"""A production fleet with pools, regions or shifts, made and run by the manual, on top of production.py."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "lib"))
from production import *


class Desk:
    """The operator's and the app team's commands. Releases go by short names."""

    def __init__(self, s):
        self.s, self.names = s, {}

    def plan(self, pools=None, nodes=6, flags=(), **keys):
        """pools is a list of (name, nodes) or of whole entries for pools.json. Each pool has three platforms, one in each zone."""
        s = self.s
        size = ["--nodes", nodes]
        if pools:
            entries = [p if isinstance(p, dict) else {"name": p[0], "models": [p[0]], "nodes": p[1]} for p in pools]
            (s.root / "pools.json").write_text(json.dumps(entries))
            size = ["--pools", s.root / "pools.json"]
        t = json.loads(s.must("topology", "--fleet", "field", *size, "--shards", 1, "--platforms", 3, "--logs", 3, "--hosts", ",".join(ZONES),
                              "--relay-hosts", ",".join(RELAYS), "--witness-hosts", ",".join(WITNESSES), "--data-root", s.root / "data", *flags))
        for m in t["machines"]:
            m["admin_host"] = m["host"]
        s.topology = t | {"accounts": {"issuer": "https://id.test", "audience": "field", "jwks_url": f"https://{DESK}:9443/keys"}, "daily_quota": 1000000,
                          "controller": {"drain": os.environ.get("FIELD_DRAIN", "3s")}} | keys
        s.save()

    def install(self):
        """Steps 2 and 3 of deploy.md."""
        s = self.s
        s.provision()
        (s.root / "offline").mkdir()
        for key in s.desk("app").glob("secrets/app/root-*.key"):
            key.rename(s.root / "offline" / key.name)
        (s.desk("operator") / "secrets/app").mkdir()
        shutil.copy(s.desk("app") / "secrets/app/approver.key", s.desk("operator") / "secrets/app")
        s.create(*s.names("witness", "log", "ledger"))
        s.start(*s.names())
        s.ready(*s.names("log", "ledger", "relay"))
        s.ship()

    def deploy(self, releases=None):
        """pools.md, "A new fleet". Each pool gets a release with its name in capitals, unless releases gives it another name."""
        s = self.s
        self.install()
        if pools := s.topology.get("pools"):
            flags = ["--topology", s.file]
            for p in pools:
                flags += ["--pool", p["name"], "--add", self.publish((releases or {}).get(p["name"], p["name"].upper()), p["name"], {})]
        else:
            flags = ["--add", self.publish("A"), "--add-seats", ",".join(s.machine(p)["seats"].replace(" ", "") for p in s.names("platform"))]
        s.approve(*flags)
        s.ready()
        self.whole()
        s.answers()
        say("the fleet answers")

    def two_regions(self, log_in_first=True, releases=None, **keys):
        """regions.md, "A new fleet", with five log replicas."""
        s = self.s
        self.plan([{"name": "chat-" + r, "models": ["chat"], "region": r, "nodes": 3} for r in ("eu", "us")], flags=("--logs", 5, "--hosts", ",".join(ZONES + SPARE[:3])), **keys)
        for m in map(s.machine, s.names("log") if log_in_first else []):
            m.update(region="eu", zone=m["zone"].removeprefix("us-"), **({"host": ZONES[SPARE.index(m["host"])], "admin_host": ZONES[SPARE.index(m["host"])], "port": 7900} if m["host"] in SPARE else {}))
        s.save()
        self.deploy(releases or {"chat-eu": "A", "chat-us": "A"})

    def remove_region(self, region):
        """regions.md, "To remove any region but the first". It returns the machines' names."""
        s = self.s
        pool = next(p for p in s.topology["pools"] if p["region"] == region)
        sure(self.approve("--drop-pool", pool["name"]).returncode == 0, "the pool stays")
        root = json.loads(s.must("trust-root", "show", "--config", s.device))
        root["extensions"]["regions"] = [r for r in root["extensions"]["regions"] if r["name"] != region]
        (s.root / "next.json").write_text(json.dumps(root))
        say(s.publish_root(source=s.root / "next.json"))
        self.do("seat", "retire", pool["seats"].replace(" ", ""))
        gone = [m["name"] for m in s.topology["machines"] if m.get("region") == region]
        s.topology["pools"].remove(pool)
        for name in gone:
            s.remove(name)
        s.provision()
        s.stop(*gone)
        say("the region is removed")
        return gone

    def whole(self):
        sure(within(60, lambda: (f := self.status())["live"] == f["seats"]), "the fleet is not whole")

    def publish(self, name, pool=None, config=None, binary="bin/blindlot-node", content=None):
        s, flags = self.s, ["--pool", pool] if pool else []
        (copy := s.root / f"node-{name}").write_bytes(content or pathlib.Path(binary).read_bytes() + name.encode())
        if config is not None:
            (s.root / "node.json").write_text(json.dumps(config))
            flags += ["--node-config", s.root / "node.json"]
        m = s.must("release", "publish", "--dir", s.desk("operator"), "--binary", copy, *flags, patience=60).split()[-1]
        self.names[m] = name
        return m

    def release(self, name):
        return next(m for m, n in self.names.items() if n == name)

    def short(self, text):
        for m, name in self.names.items():
            text = text.replace(m, name).replace(m[:12], name)
        return text.replace(str(self.s.root) + "/", "")

    def tell(self, argv, done, lines=3):
        say(self.short(f"{' '.join(map(str, argv))} -> exit {done.returncode}: " + " | ".join(done.said.splitlines()[-lines:])))
        return done

    def op(self, *argv, lines=3, **kw):
        return self.tell(argv, self.s.order(*argv, **kw), lines)

    def do(self, *argv, **kw):
        sure(self.op(*argv, **kw).returncode == 0, f"{argv[0]} {argv[1]} failed")

    def approve(self, *changes, flags=()):
        """Drafts, signs and publishes, whatever comes of it."""
        s, proposal = self.s, self.s.root / "approval.json"
        time.sleep(1)  # so that the relays show the last order
        done = s.cmd("approval", "draft", "--config", s.device, "--out", proposal, *changes)
        self.drafted = done.said
        if done.returncode:
            return self.tell(("approval draft", *changes), done)
        s.sign("approval", proposal)
        return self.tell(("approval draft, sign, publish", *changes), s.order("approval", "publish", *flags, proposal))

    def status(self):
        return sure(within(30, lambda: json.loads(self.s.order("status", "--json").stdout or "{}").get("fleet")), "no controller answers")

    def pool(self, name):
        return next(p for p in self.status()["pools"] if p["name"] == name)

    def live(self):
        return {self.names.get(r["measurement"], "?"): r["live"] for r in self.status()["releases"] if r["live"]}

    def ask(self, model=None, phone=None, limit="10s", config=None):
        """What ask --json prints, or the error. Without a name, the phone is a new one."""
        s, question = self.s, os.urandom(8).hex()
        asked = s.cmd("ask", "--config", config or s.root / "shipped.json", "--state", s.root / "phones" / (phone or question), "--timeout", limit, "--json",
                      *(["--model", model] if model else []), question)
        return {"error": " ".join(asked.said.split())[-300:]} if asked.returncode else json.loads(asked.stdout)

    def monitor(self, state="monitor", *flags):
        done = self.s.cmd("monitor", "--config", self.s.device, "--state", self.s.root / state, "--once", *flags)
        return done.returncode, self.short(done.said)

    def restore(self):
        """log.md, "Restore the log", steps 1 to 3."""
        s, logs = self.s, self.s.names("log")
        s.must("log", "archive", "--dir", s.desk("operator"), "--once", s.root / "archive")
        s.stop(*logs)
        for name in logs:
            shutil.rmtree(s.machine(name)["data_dir"])
        s.must("log", "restore", "--config", s.config(logs[0]), "--from", s.root / "archive")
        s.start(*logs), s.ready(*logs)
        say("the log is restored from its archive")

    def schedule(self, sizes, drain="20m"):
        """A file for --shifts. sizes gives the seats from so many hours after the start of this one."""
        hour, path = time.gmtime().tm_hour, self.s.root / "week.json"
        path.write_text(json.dumps({"topology": "topology.json", "drain": drain, "shifts": [{"from": f"{(hour + h) % 24:02}:00", "seats": n} for h, n in sizes.items()]}))
        return path

    def platform_of(self, seat):
        """In a fleet with a platform for each seat."""
        return next(m["name"] for m in self.s.topology["machines"] if m.get("seats") == str(seat))


def seats_in(text):
    return [n for part in text.split(",") if part.strip() for n in range(int(part.split("-")[0]), int(part.split("-")[-1]) + 1)]


def listed(seats):
    return ",".join(map(str, seats))


def minute():
    return time.time() % 3600 / 60


def last_release(folder):
    """Builds 68e117b, unless FIELD_LAST names a folder with its programs. Call it before isolate."""
    if "FIELD_LAST" not in os.environ:
        os.makedirs(folder, exist_ok=True)
        subprocess.run(["tar", "-x", "-C", folder], input=subprocess.check_output(["git", "archive", "68e117b"]), check=True)
        if subprocess.run(["go", "build", "-buildvcs=false", "-o", "bin/", "./cmd/blindlot", "./cmd/blindlot-node"], cwd=folder, env={**os.environ, "CGO_ENABLED": "0"}).returncode:
            print("could not run: the last release does not build"), sys.exit(2)
        os.environ["FIELD_LAST"] = os.path.abspath(os.path.join(folder, "bin"))
    return pathlib.Path(os.environ["FIELD_LAST"])
