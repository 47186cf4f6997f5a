"""The npm package in headless Chromium, set up by the five steps of javascript.md, before nodes whose model server is standin.py."""
from connect import *

import functools, http.server, queue, ssl

PAGE = b"""<script type="module">
import { connect, codeOf } from "./browser.js";
const client = await connect({ config: await (await fetch("device.json")).text(), state: "test" });
const tell = (value) => fetch("said", { method: "POST", body: JSON.stringify(value ?? null) });
async function ask(content, began = () => {}) {
  const start = Date.now(), out = { text: "" };
  try {
    const response = await client.fetch("chat/completions", { method: "POST", body: JSON.stringify({ stream: true, messages: [{ role: "user", content }] }) });
    if (!response.ok) throw (await response.json()).error;
    let rest = "";
    for await (const piece of response.body.pipeThrough(new TextDecoderStream())) {
      const lines = (rest + piece).split("\\n");
      rest = lines.pop();
      for (const event of lines.filter((line) => line.startsWith("data: {")).map((line) => JSON.parse(line.slice(5)))) {
        if (event.error) throw event.error;
        if (!out.text) began();
        out.text += event.choices[0].delta.content ?? "";
      }
    }
  } catch (error) {
    Object.assign(out, { error: codeOf(error) ?? "untyped", message: error.message });
  }
  return { ...out, seconds: (Date.now() - start) / 1000 };
}
await tell("ready");
for (;;) eval(`(async () => { ${await (await fetch("job", { cache: "no-store" })).text()} })()`).then(tell, (error) => tell("threw " + error));
</script>"""
ORIGIN = "http://127.0.0.1:18099"


def check_page(main):
    if "FIELD_OWN_NETWORK" not in os.environ:
        need(run("make", "page").returncode == 0, "make page failed")
    check(main)


def pin(url):
    pem = ssl.get_server_certificate(("127.0.0.1", int(url.split(":")[2].split("/")[0])))
    key = subprocess.check_output("openssl x509 -pubkey -noout | openssl pkey -pubin -outform der", shell=True, input=pem.encode())
    return base64.b64encode(hashlib.sha256(key).digest()).decode()


class Page:
    """start runs the body of an async function in the page. next gives what that returns or tells."""

    def __init__(self, c):
        jobs, said = self.jobs, self.said = queue.Queue(), queue.Queue()

        class Site(http.server.SimpleHTTPRequestHandler):
            def log_message(self, *_):
                pass

            def give(self, body):
                self.send_response(200), self.send_header("Content-Type", "text/html"), self.end_headers(), self.wfile.write(body)

            def do_GET(self):
                own = {"/": lambda: PAGE, "/device.json": c.config.read_bytes, "/job": jobs.get}.get(self.path)
                self.give(own()) if own else super().do_GET()

            def do_POST(self):
                said.put(json.loads(self.rfile.read(int(self.headers["Content-Length"])))), self.give(b"")

        site = http.server.ThreadingHTTPServer(("127.0.0.1", 18099), functools.partial(Site, directory="dist/page"))
        site.handle_error = lambda *_: None
        threading.Thread(target=site.serve_forever, daemon=True).start()
        root = json.loads(c.config.read_text())
        self.browser = subprocess.Popen(
            ["chromium", *"--headless --no-sandbox --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update --disable-sync --no-proxy-server".split(),
             "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", f"--user-data-dir={c.root}/chromium",
             "--ignore-certificate-errors-spki-list=" + ",".join(map(pin, root["relays"] + root["issuers"])), ORIGIN], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        c.restarted.insert(0, self.browser)
        need(self.next() == "ready", "the page did not start")

    def start(self, script):
        self.jobs.put(script.encode())

    def next(self, timeout=120):
        return self.said.get(timeout=timeout)

    def run(self, script, timeout=120):
        self.start(script)
        return self.next(timeout)


def words(tag, count):
    return "".join(f"{tag}-{i} " for i in range(count))
