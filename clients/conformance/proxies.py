"""nginx and HAProxy in front of the cluster, with the settings in deploy/."""

import os
import shutil
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from cluster import ROOT, Cluster, eventually, free_ports

_TEMPORARY = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")


@contextmanager
def nginx(cluster: Cluster, folder: Path) -> Iterator[str]:
    port = free_ports(1)
    site = _adapted("nginx.conf", cluster, folder).replace("listen 443", f"listen 127.0.0.1:{port}")
    with _running(_nginx_command(site, folder), port):
        yield f"https://127.0.0.1:{port}"


@contextmanager
def nginx_by_default(cluster: Cluster, folder: Path) -> Iterator[str]:
    """It then speaks HTTP/1.0 to the node, and buffers. Only TLS 1.3 has to be turned on."""
    port = free_ports(1)
    passing = f"proxy_pass {cluster.nodes[0]['http']}; proxy_ssl_protocols TLSv1.3;"
    site = f"server {{ listen 127.0.0.1:{port}; location / {{ {passing} }} }}"
    with _running(_nginx_command(site, folder), port):
        yield f"http://127.0.0.1:{port}"


@contextmanager
def haproxy(cluster: Cluster, folder: Path) -> Iterator[str]:
    port = free_ports(1)
    settings = _adapted("haproxy.cfg", cluster, folder).replace(":443", f"127.0.0.1:{port}")
    (folder / "haproxy.cfg").write_text(settings)
    with _running([_program("haproxy"), "-db", "-f", folder / "haproxy.cfg"], port):
        yield f"https://127.0.0.1:{port}"


def _adapted(name: str, cluster: Cluster, folder: Path) -> str:
    """The proxy shows the nodes' certificate, so that the clients need trust no other."""
    keys = cluster.ca.parent / "node"
    shutil.copy(cluster.ca, folder)
    shutil.copy(keys / "node.pem", folder / "proxy.pem")
    shutil.copy(keys / "node-key.pem", folder / "proxy.pem.key")
    text = (ROOT / "deploy" / name).read_text().replace("/etc/tallyhall", str(folder))
    for number, node in enumerate(cluster.nodes, 1):
        text = text.replace(f"10.0.0.{number}:7400", node["http"].removeprefix("https://"))
    assert "10.0.0." not in text
    return text


def _nginx_command(site: str, folder: Path) -> list[str | Path]:
    folders = "".join(f"{kind}_temp_path {folder / kind};" for kind in _TEMPORARY)
    (folder / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {folder}/nginx.pid; events {{}}\n"
        f"http {{ access_log off; {folders}\n{site}\n}}"
    )
    return [_program("nginx"), "-e", "stderr", "-c", folder / "nginx.conf"]


def _program(name: str) -> str:
    path = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin")
    if path is None:
        pytest.skip(f"install {name}")
    return path


@contextmanager
def _running(command: list[str | Path], port: int) -> Iterator[None]:
    def listens() -> bool:
        assert process.poll() is None, f"{command[0]} ended"
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with subprocess.Popen(command) as process:
        try:
            eventually(listens)
            yield
        finally:
            process.kill()
