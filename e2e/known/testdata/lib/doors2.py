"""door/ with the commands of door2/. The test client, and no server, is built with a way to read its own last question's secret."""
from doors import *


def build_door2(desk):
    files = {f"cmd/field-door/{s.name}": s.read_text() for d in ("door", "door2") for s in pathlib.Path(HERE, d).glob("*.go")}
    path, line = "internal/phone/seal/question.go", "\tsecret := envelope.NewSecret()\n"
    text = pathlib.Path(path).read_text()
    need(line in text, "the client has changed")
    files[path] = text.replace(line, line + "\tLast = func() (attest.Seat, envelope.Secret) { return seat, secret }\n", 1) + "\nvar Last func() (attest.Seat, envelope.Secret)\n"
    return go_build(desk, "./cmd/field-door", files)
