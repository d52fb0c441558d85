#!/usr/bin/env python3
"""Three slow practice tools for docs/tutorial.md, on loopback. Usage: tools.py PORT"""

import json
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

CULPRITS = {"checkout": "cart", "search": "index"}
TOOLS = {
    "/logs": lambda args: {"hits": 240, "culprit": CULPRITS.get(args["service"], "database")},
    "/owner": lambda args: {"team": f"team-{args['service']}"},
    "/page": lambda args: {"woke": args["team"]},
}


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        try:
            args = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            status, reply = 200, TOOLS[self.path](args)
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
