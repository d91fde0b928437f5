"""If the proxy stops waiting, the node refunds whatever it charged (GW4).

Traefik runs with the shipped settings. 30 users call again and again, and each hangs up after 2 s,
whereupon Traefik closes its call to the gate. The node is paused for 4.5 s, eight times. No node dies and
no packet is lost, and each close is in the node's socket 2 s before it wakes. At the end, the work that
is billed and not refunded must equal what the application served. With CONTROL=1 the pauses last 1 s.
"""

import base64
import http.client
import http.server
import signal
import threading
import time

from connectors_kit import secured
from edge_kit import APP, CONTROL, PROXY, bill_securely, traefik
from harness import PORT, SCRATCH, require, verdict

cluster, api = secured("300m", "--", "--warm-up-seconds=0")
api.limit("acme", "requests", 10**12)
leader = api.must("GET", "/v1/admin/ranges?workspace=acme")["ranges"][0]["leader"]
node = next(i for i, each in enumerate(cluster.nodes) if each["name"] != leader)
served = []


class Application(http.server.BaseHTTPRequestHandler):
    """It keeps its connections, so that no user hangs up while Traefik is connecting to it."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        served.extend(self.headers.get_all("Tallyhall-Key", []))
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")


http.server.ThreadingHTTPServer.request_queue_size = 512
server = http.server.ThreadingHTTPServer(("127.0.0.1", APP), Application)
threading.Thread(target=server.serve_forever, daemon=True).start()
traefik(api, api.token("proxy", "decide"), SCRATCH / "traefik.log", gate=PORT + node)
stop, hang_ups = threading.Event(), []


def user():
    sign_in = {"Authorization": "Basic " + base64.b64encode(b"ann:pw").decode()}
    while not stop.wait(0.05):
        link = http.client.HTTPConnection("127.0.0.1", PROXY, timeout=2)
        try:
            link.request("GET", "/", None, sign_in)
            link.getresponse().read()
        except OSError:
            hang_ups.append(1)
        link.close()


users = [threading.Thread(target=user) for _ in range(30)]
[each.start() for each in users]
for _ in range(8):
    time.sleep(3)
    cluster.signal(signal.SIGSTOP, node)
    time.sleep(1 if CONTROL else 4.5)
    cluster.signal(signal.SIGCONT, node)
time.sleep(2)
stop.set()
[each.join() for each in users]
time.sleep(10)
require(served, "nothing was served")
bill_securely(api, api.token("log", "decide", "billing"), SCRATCH / "traefik.log")
row = api.usage("acme")["requests"]
unserved = row["used"] - row.get("refunded", 0) - len(served)
print(
    f"served {len(served)}, hang-ups {len(hang_ups)}, used {row['used']}, refunded {row.get('refunded', 0)}"
)
verdict(f"{unserved} requests are billed and were never served", unserved)
