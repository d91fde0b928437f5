"""What these cases share: one node, access logs, and real proxies with the shipped settings."""

import atexit
import base64
import contextlib
import hashlib
import http.client
import http.server
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from harness import (
    LAUNCHER,
    PORT,
    SCRATCH,
    URL,
    Nodes,
    eventually,
    init,
    program,
    require,
    spawn,
)

CONTROL = os.environ.get("CONTROL") == "1"
PROXY, APP = PORT + 12, PORT + 13
SMALL_HEAP = os.environ | {"TALLYHALL_JAVA_OPTS": "-Xmx200m"}


def one_node(*flags, heap="400m"):
    """A cluster of one, on PORT."""
    nodes = Nodes(1, ("--testing", "--warm-up-seconds=0", *flags), f"-Xmx{heap}")
    nodes.found_a_cluster = False
    nodes.start(0)
    init("--single")
    nodes.wait_ready()
    return nodes


def lines(prefix, count, workspace="acme", amount="1"):
    """As deploy/gateways/nginx-log.conf writes them."""
    fields = {"time": f"{time.time():.3f}", "workspace": workspace, "subject": ""}
    fields["amounts"] = {"t": amount}
    return "".join(json.dumps({"id": f"{prefix}-{i}", **fields}) + "\n" for i in range(count))


def bill_log(log, state, *more):
    return [LAUNCHER, "bill-log", log, "--state", state, "--url", URL, *more]


def later(hours):
    """What goes before a command whose clock is that far on."""
    settings = [
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
        "NO_FAKE_STAT=1",
    ]
    return ["env", *settings, program("faketime", "faketime"), "-m", "-f", f"+{hours}h"]


def bill_once(log, state, *more, before=()):
    command = [*before, *bill_log(log, state, "--once", *more)]
    done = subprocess.run(command, env=SMALL_HEAP, capture_output=True, text=True)
    print(f"--once exits {done.returncode}: {done.stdout.strip()} {done.stderr.strip()[:300]}")
    return done


def rejected(state):
    file = Path(state) / "rejected.jsonl"
    return [json.loads(line) for line in file.read_text().splitlines()] if file.exists() else []


def background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def application(tokens="7"):
    """Answers 200 with Tallyhall-Tokens. Returns the list of the headers of what it has served."""
    served = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path != "/health":
                served.append(self.headers)
            self.send_response(200)
            self.send_header("Tallyhall-Tokens", tokens)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    background(http.server.ThreadingHTTPServer(("127.0.0.1", APP), Handler).serve_forever)
    return served


def visit(user="ann", method="GET", path="/", headers=(), body=None):
    """The code that this user gets from the proxy, or 0."""
    sign_in = {"Authorization": "Basic " + base64.b64encode(f"{user}:pw".encode()).decode()}
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PROXY, timeout=30)) as link:
        try:
            link.request(method, path, body, sign_in | dict(headers))
            return link.getresponse().status
        except (OSError, http.client.HTTPException):
            return 0


def edited(shipped, edits):
    text = Path(shipped).read_text()
    for old, new in edits.items():
        require(old in text, f"{shipped} no longer has {old}")
        text = text.replace(old, str(new))
    return text


def gateway(api, token, users=("ann",)):
    """deploy/gateways/nginx.conf, with only the edits that it asks for."""
    (SCRATCH / "users").write_text("".join(f"{user}:{{PLAIN}}pw\n" for user in users))
    return edited(
        "deploy/gateways/nginx.conf",
        {f"10.0.0.{i + 1}:7400": f"127.0.0.1:{PORT + i}" for i in range(3)}
        | {
            "0.0.0.0:8080": f"127.0.0.1:{PROXY}",
            "10.0.1.1:8000": f"127.0.0.1:{APP}",
            "/etc/tallyhall/users": SCRATCH / "users",
            "/etc/tallyhall/ca.pem": api.ca,
            "YOUR_DECIDE_TOKEN": token,
        },
    )


def access_log(file):
    return edited("deploy/gateways/nginx-log.conf", {"/var/log/nginx/tallyhall.log": file})


def nginx(*parts):
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    folders = "".join(f"{kind}_temp_path {SCRATCH}/{kind};" for kind in kinds)
    (SCRATCH / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {SCRATCH}/nginx.pid;"
        f"events {{ worker_connections 4096; }} http {{ {folders}"
        f"access_log {SCRATCH}/usual.log;\n" + "\n".join(parts) + "}"
    )
    command = [program("nginx", "nginx"), "-e", SCRATCH / "nginx.log", "-c", SCRATCH / "nginx.conf"]
    process = spawn(command)
    require(eventually(lambda: visit("nobody"), 10), "nginx did not start")
    return process


class Database:
    """A PostgreSQL of this script's own, on PORT + 15."""

    port = PORT + 15
    url = f"postgresql://books@127.0.0.1:{port}/postgres"

    def __init__(self):
        self.programs = max(Path("/usr/lib/postgresql").glob("*/bin"), default=None)
        require(self.programs, "PostgreSQL is not installed")
        self.owner = "nobody" if os.geteuid() == 0 else None
        self.folder = Path(tempfile.mkdtemp())
        if self.owner:
            shutil.chown(self.folder, self.owner)
        atexit.register(self.close)
        flags = "-D data -U books -A trust -E UTF8 --locale=C --no-sync"
        self.run("initdb", *flags.split())
        self.start()

    def run(self, name, *words, check=True):
        command = [f"{self.programs}/{name}", *words]
        done = subprocess.run(
            command, cwd=self.folder, user=self.owner, capture_output=True, text=True
        )
        require(not check or done.returncode == 0, f"{name}: {done.stderr}")
        return done.stdout

    def start(self, data="data"):
        options = f"-p {self.port} -h 127.0.0.1 -k {self.folder}"
        self.run("pg_ctl", "start", "-D", data, "-o", options, "-l", "log")

    def crash(self, data="data"):
        self.run("pg_ctl", "stop", "-D", data, "-m", "immediate", check=False)

    def ask(self, query, check=True):
        return self.run("psql", self.url, "-XAt", "-c", query, check=check).strip()

    def rows(self):
        return int(self.ask("select count(*) from tallyhall.line_items", check=False) or 0)

    def close(self):
        self.crash()
        shutil.rmtree(self.folder, ignore_errors=True)


def traefik(api, token, log, users=("ann",), health=APP, gate=PORT):
    """Both shipped files, with only the edits that they ask for."""
    password = "{SHA}" + base64.b64encode(hashlib.sha1(b"pw").digest()).decode()
    (SCRATCH / "users").write_text("".join(f"{user}:{password}\n" for user in users))
    edits = {
        "/etc/tallyhall/users": SCRATCH / "users",
        "10.0.1.1:8000/health": f"127.0.0.1:{health}/health",
        "10.0.1.1:8000": f"127.0.0.1:{APP}",
        "YOUR_DECIDE_TOKEN": token,
        "tallyhall.internal:7400": f"127.0.0.1:{gate}",
        "/etc/tallyhall/ca.pem": api.ca,
    }
    (SCRATCH / "routes.yaml").write_text(edited("deploy/gateways/traefik.yaml", edits))
    (SCRATCH / "traefik.yaml").write_text(
        edited("deploy/gateways/traefik-log.yaml", {"/var/log/traefik/tallyhall.log": log})
        + "global: {checkNewVersion: false, sendAnonymousUsage: false}\n"
        + f"entryPoints: {{web: {{address: '127.0.0.1:{PROXY}'}}}}\n"
        + f"providers: {{file: {{filename: '{SCRATCH}/routes.yaml'}}}}\n"
    )
    command = [program("traefik", "Traefik 3"), f"--configFile={SCRATCH}/traefik.yaml"]
    process = spawn(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    require(eventually(lambda: visit("nobody") == 401, 30), "Traefik did not start")
    return process


def bill_securely(api, token, log):
    command = [LAUNCHER, "bill-log", log, "--state", SCRATCH / "state", "--once"]
    command += ["--url", f"https://127.0.0.1:{PORT}", "--ca", api.ca]
    done = subprocess.run(command, env=SMALL_HEAP | {"TALLYHALL_TOKEN": token})
    require(done.returncode == 0, "bill-log failed")
