"""Successors of a development cluster's trust root, made by the documented commands."""
from fronts import *


def ship(c, name):
    """A device.json with the trust root in force."""
    root = json.loads(command("trust-root", "show", "--config", c.config))
    (path := c.root / (name + ".json")).write_text(json.dumps(root | {"account_token": json.loads(c.config.read_text())["account_token"]}))
    return path


def sign_root(c, **changes):
    """Writes proposal.json, and returns the root in force."""
    wanted, proposal = c.root / "wanted.json", c.root / "proposal.json"
    root = json.loads(command("trust-root", "show", "--config", c.config))
    wanted.write_text(json.dumps(root | changes))
    command("trust-root", "draft", "--config", c.config, "--from", wanted, "--out", proposal)
    for key in sorted(c.dir.glob("secrets/*/root-?.key"))[:2]:
        command("trust-root", "sign", "--key", key, proposal)
    return root


def publish_root(c, **changes):
    root = sign_root(c, **changes)
    command("trust-root", "publish", "--dir", c.dir, c.root / "proposal.json")
    for _ in range(100):
        if json.loads(command("trust-root", "show", "--config", c.config))["version"] > root["version"]:
            return
        time.sleep(0.1)
