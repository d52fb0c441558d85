#!/usr/bin/env python3
"""Runs a workflow and prints its steps, going on at another coordinator if one fails.

It exits with 0 if the workflow completed, 3 if it ended otherwise, 4 if it waits for a person,
1 if a request was refused, and 5 if the cluster gave no sure answer.

    export FORKLINE_ADDRESS=http://127.0.0.1:7400,http://127.0.0.1:7403 FORKLINE_TOKEN=...
    ./run.py inc-4711 checkout-errors '{"service": "checkout"}'
"""

import http.client
import json
import os
import ssl
import sys
import time
import urllib.error
import urllib.parse
import urllib.request

NODES = os.environ["FORKLINE_ADDRESS"].split(",")
NAMESPACE = os.environ.get("FORKLINE_NAMESPACE", "default")
HEADERS = {
    "Authorization": "Bearer " + os.environ["FORKLINE_TOKEN"],
    "Content-Type": "application/json",
}
TLS = ssl.create_default_context(cafile=os.environ.get("FORKLINE_CA"))


def ask(method, path, body=None):
    """Every request here is safe to repeat, so a missing answer just means asking again."""
    data = None if body is None else json.dumps(body).encode()
    unsure = False
    for _ in range(30):
        pause = 1
        for _ in range(len(NODES)):
            url = f"{NODES[0]}/v1/namespaces/{NAMESPACE}{path}"
            request = urllib.request.Request(url, data, HEADERS, method=method)
            try:
                with urllib.request.urlopen(request, timeout=20, context=TLS) as answer:
                    return json.load(answer)
            except urllib.error.HTTPError as refusal:
                if refusal.code < 500 and refusal.code not in (408, 429):
                    # After a try with no clear answer, a refusal of a change proves nothing.
                    give_up(refusal.read().decode(), 5 if unsure and data else 1)
                unsure = unsure or refusal.code != 429
                pause = int(refusal.headers.get("Retry-After", pause))
            except (OSError, http.client.HTTPException) as error:
                unsure = unsure or not isinstance(getattr(error, "reason", None), ConnectionRefusedError)
            NODES.append(NODES.pop(0))
        time.sleep(pause)
    give_up("No coordinator answered.", 5)


def give_up(reason, code):
    print(reason, file=sys.stderr)
    sys.exit(code)


def main(workflow_id, runbook, input_json="{}"):
    path = "/workflows/" + urllib.parse.quote(workflow_id, safe="")
    state = ask("PUT", path, {"runbook": runbook, "input": json.loads(input_json)})
    shown = 0
    while True:
        for step in state["steps"][shown:]:
            print(json.dumps(step))
        shown = len(state["steps"])
        if state["status"] != "running" and state.get("waiting", {}).get("for") != "timer":
            break
        state = ask("GET", f"{path}?wait=10s&after={shown}&while={state['status']}")
    print(state["status"], json.dumps(state.get("output")))
    return {"completed": 0, "failed": 3, "cancelled": 3}.get(state["status"], 4)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) in (3, 4) else __doc__)
