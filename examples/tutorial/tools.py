#!/usr/bin/env python3
"""Three slow practice tools for docs/guides/tutorial.md, on loopback. Usage: tools.py PORT"""

import json
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

CULPRITS = {"checkout": "cart", "search": "index"}
TOOLS = {
    "/logs": lambda args: {"hits": 240, "culprit": CULPRITS.get(args["service"], "database")},
    "/owner": lambda args: {"team": f"team-{args['service']}"},
    "/page": lambda args: {"woke": args["team"]},
}


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.answer(lambda: dict(parse_qsl(urlsplit(self.path).query)))

    def do_POST(self):
        self.answer(lambda: json.loads(self.rfile.read(int(self.headers["Content-Length"]))))

    def answer(self, read_args):
        try:
            status, reply = 200, TOOLS[urlsplit(self.path).path](read_args())
        except (KeyError, TypeError, ValueError) as mistake:
            status, reply = 400, {"error": repr(mistake)}
        time.sleep(0.1 if self.path == "/page" else 1)
        body = json.dumps(reply).encode()
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
