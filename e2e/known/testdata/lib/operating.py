"""Phones that ask throughout a procedure, and the earlier releases' programs, on top of production.py."""
from restored import *

import collections


def earlier(commit):
    """The bin folder of an earlier release, which is built from this checkout's history if need be. Call it before isolate."""
    folder = pathlib.Path(os.environ.get("FIELD_EARLIER") or tempfile.gettempdir() + "/blindlot-earlier") / commit
    if not (folder / "bin/blindlot-node").exists() or not (folder / "bin/blindlot").exists():
        shutil.rmtree(folder, ignore_errors=True)
        need(run("git", "clone", "-q", ".", folder).returncode == 0 and run("git", "checkout", "-q", commit, cwd=folder).returncode == 0, "cannot check out " + commit)
        build(folder)
    return folder / "bin"


class Phones:
    """For each program a phone that keeps its folder, and one that is new at every fourth question."""

    def __init__(self, s, pause=1.0, **programs):
        self.s, self.pause, self.done, self.counts, self.failures, self.threads = s, pause, False, collections.Counter(), [], []
        for name, program in programs.items():
            self.add(name, program)

    def add(self, name, program, config=None):
        for fresh in (False, True):
            self.threads.append(threading.Thread(target=self.ask, args=(name, program, config, fresh), daemon=True))
            self.threads[-1].start()

    def ask(self, name, program, config, fresh):
        n = 0
        while not self.done:
            n += 1
            reply = self.s.ask(f"{name}-{n // 4}" if fresh else name, config=config, program=program)
            self.counts[name] += 1
            if "error" in reply and not self.done:
                self.failures.append((name, reply["error"])), say(f"  FAILED {name}{' (fresh)' if fresh else ''}: {reply['error']}")
            time.sleep(self.pause)

    def stop(self):
        self.done = True
        [t.join() for t in self.threads]
        say(f"{dict(self.counts)} questions, {len(self.failures)} failed")


def tell(s, *argv, **kw):
    done = s.order(*argv, **{"timeout": 240, **kw})
    lines = done.said.splitlines()
    say(" ".join(str(a)[:12] for a in argv), "-> exit", done.returncode, ":", "\n".join(lines) if argv[0] == "status" else " | ".join(lines[-3:]))
    return done


def fleet_of(s):
    return within(30, lambda: json.loads(s.order("status", "--json").stdout or "{}").get("fleet"), 1)


def seats_by_release(s):
    return {r["measurement"][:6]: (r["live"], r["seats"]) for r in fleet_of(s)["releases"]}


def restart_platform(s, name, **kw):
    seats = s.machine(name)["seats"]
    tell(s, "seat", "out", seats), s.stop(name), s.start(name, **kw), s.ready(name), tell(s, "seat", "in", seats)
    within(30, lambda: not any(why != "retired" for why in (fleet_of(s).get("not_live") or {}).values()), 1)
