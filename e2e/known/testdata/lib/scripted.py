"""A stand-in model server on a Unix socket. It embeds each text as 2,560 floats, and answers a chat whose last message holds "@@refuse" with a refusal."""
import http.server, json, os, random, socketserver, sys

VECTOR = [random.uniform(-0.05, 0.05) for _ in range(2560)]


class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def reply(self, kind, text):
        self.send_response(200)
        self.send_header("Content-Type", kind)
        self.end_headers()
        self.wfile.write(text.encode())

    def do_GET(self):
        self.reply("application/json", '{"data": [{"id": "stand-in"}]}')

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if "input" in request:
            vector = json.dumps(VECTOR, separators=(",", ":"))
            return self.reply("application/json", '{"data":[' + ",".join('{"index":%d,"embedding":%s}' % (n, vector) for n in range(len(request["input"]))) + "]}")
        delta = {"refusal" if "@@refuse" in str(request["messages"][-1]) else "content": "I cannot help with that. " + os.urandom(4).hex()}
        events = [{"id": "1", "choices": [{"index": 0, "delta": d, "finish_reason": why}]} for d, why in ((delta, None), ({}, "stop"))]
        self.reply("text/event-stream", "".join(f"data: {json.dumps(e)}\n\n" for e in events) + "data: [DONE]\n\n")


socketserver.ThreadingUnixStreamServer(sys.argv[1], Handler).serve_forever()
