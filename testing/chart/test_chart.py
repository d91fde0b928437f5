"""The chart's own commands, settings and probes, with processes in place of pods.

Each pod gets a loopback address, a folder for each of its volumes, and the others' names.
"""

import json
import os
import re
import shlex
import ssl
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import pytest
import yaml

DOMAIN = "limits-nodes.shop.svc.cluster.local"
LAUNCHER = "./tallyhall"
RESERVE = "reserve acme k tokens=7 --ttl-ms 3600000 --json"


def render(*values: str) -> subprocess.CompletedProcess[str]:
    sets = [f"--set={each}" for each in values]
    command = ["helm", "template", "limits", "deploy/chart", "--namespace=shop", *sets]
    return subprocess.run(command, capture_output=True, text=True, check=False)


class Pod:
    def __init__(self, container: Any, index: int, home: Path, notes: Path) -> None:
        self.name, self.address = (
            f"limits-{index}",
            f"127.74.{os.getpid() % 256}.{index + 1}",
        )
        self.container, self.log = container, home / f"{self.name}.log"
        fields = {
            "metadata.name": self.name,
            "spec.nodeName": f"machine-{index}",
            "metadata.labels['topology.kubernetes.io/zone']": f"zone-{index}",
        }
        volumes = {
            "credentials": home / "secrets/node",
            "boot-notes": notes / self.name,
        }
        self._stand_ins = {"0.0.0.0": self.address}
        for mount in container["volumeMounts"]:
            folder = volumes.get(mount["name"], home / self.name / mount["name"])
            folder.mkdir(parents=True, exist_ok=True)
            self._stand_ins[mount["mountPath"]] = str(folder)
        cores = container["resources"]["limits"]["cpu"]
        java = f"-Xmx256m -XX:ActiveProcessorCount={cores} -Djdk.net.hosts.file={home}/hosts"
        self._env = os.environ | {"TALLYHALL_JAVA_OPTS": java}
        for each in container["env"]:
            value = each.get("value") or fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
            self._env[each["name"]] = self._expand(value)
        self._tls = ssl.create_default_context(cafile=home / "secrets/ca.pem")
        self._tls.check_hostname = False
        self.process: subprocess.Popen[bytes]

    def _expand(self, text: str) -> str:
        text = re.sub(r"\$\((\w+)\)", lambda name: self._env[name[1]], text)
        places = "|".join(map(re.escape, self._stand_ins))
        return re.sub(places, lambda place: self._stand_ins[place[0]], text)

    def start(self) -> None:
        with self.log.open("a") as log:
            command = [LAUNCHER, *map(self._expand, self.container["args"])]
            self.process = subprocess.Popen(command, env=self._env, stderr=log)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def wait_for(self, probe: str) -> None:
        asked = self.container[probe]["httpGet"]
        ports = {each["name"]: each["containerPort"] for each in self.container["ports"]}
        url = f"{asked['scheme']}://{self.address}:{ports[asked['port']]}{asked['path']}"
        deadline = time.monotonic() + 300
        while self.process.poll() is None and time.monotonic() < deadline:
            with (
                suppress(OSError),
                urllib.request.urlopen(url, timeout=10, context=self._tls),
            ):
                return
            time.sleep(0.2)
        pytest.fail(f"{self.name} failed its {probe}:\n{self.log.read_text()}")

    def run(self, line: str, token: str) -> str:
        command = [
            LAUNCHER,
            *shlex.split(line),
            "--timeout=120",
            "--token-file=/dev/stdin",
        ]
        return subprocess.check_output(command, env=self._env, input=token, text=True)


@pytest.fixture
def pods(tmp_path: Path) -> Iterator[list[Pod]]:
    manifests = render("image=tallyhall", "cores=2", "settings.warm-up-seconds=0").stdout
    [nodes] = [each for each in yaml.safe_load_all(manifests) if each["kind"] == "StatefulSet"]
    [container] = nodes["spec"]["template"]["spec"]["containers"]
    subprocess.check_call([LAUNCHER, "credentials", tmp_path / "secrets", f"--hosts=*.{DOMAIN}"])
    with ExitStack() as running:
        notes = Path(running.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        made = [Pod(container, i, tmp_path, notes) for i in range(nodes["spec"]["replicas"])]
        (tmp_path / "hosts").write_text("".join(f"{p.address} {p.name}.{DOMAIN}\n" for p in made))
        for pod in made:
            pod.start()
            running.callback(pod.kill)
        yield made


def test_the_pods_found_a_cluster_and_one_comes_back_beside_a_dead_one(
    pods: list[Pod], tmp_path: Path
) -> None:
    token = (tmp_path / "secrets/admin.token").read_text()
    first, second, third = pods
    for pod in pods:
        pod.wait_for("startupProbe")
    first.run("init", token)
    for pod in pods:
        pod.wait_for("readinessProbe")
    first.run("limits set acme tokens 10 --period lifetime", token)
    first.run(RESERVE, token)
    assert "zone-2" in first.run("nodes", token)

    third.kill()
    second.process.terminate()
    assert second.process.wait() == 0
    second.start()
    second.wait_for("readinessProbe")
    second.wait_for("livenessProbe")

    assert json.loads(second.run(RESERVE, token))["replayed"]
    assert_the_backup_pod_backs_up(tmp_path, token)


def assert_the_backup_pod_backs_up(home: Path, token: str) -> None:
    manifests = render("image=tallyhall", "backup.claim=backups").stdout
    [backup] = [each for each in yaml.safe_load_all(manifests) if each["kind"] == "Deployment"]
    [container] = backup["spec"]["template"]["spec"]["containers"]
    pod = Pod(container, 3, home, home)
    (home / pod.name / "token/token").write_text(token)
    pod.start()
    try:
        deadline = time.monotonic() + 300
        while not (home / pod.name / "backups/first/backup").exists():
            assert pod.process.poll() is None, pod.log.read_text()
            assert time.monotonic() < deadline, pod.log.read_text()
            time.sleep(0.2)
        with urllib.request.urlopen(f"http://{pod.address}:7404/metrics", timeout=60) as metrics:
            assert b"\ntallyhall_backup_age_seconds " in metrics.read()
    finally:
        pod.kill()


KUBECTL = """#!/usr/bin/env bash
# Pods are files that hold their revision. Deleting limits-2 also takes limits-0 down, once.
cd "$(dirname "$0")"
case "$*" in
  *statefulset*) echo "3 new" ;;
  *"get pod "*) cat "$4" ;;
  *"/pods/https:limits-0:7400/proxy/health/ready") echo asked >>asked && [[ ! -e down ]] ;;
  *"/proxy/health/ready") ;;
  *"delete pod "*) echo new >"$4" && echo "$4" >>deleted && [[ $4 != limits-2 ]] || touch down ;;
  *) exit 1 ;;
esac
"""


def test_a_restart_waits_for_an_earlier_pod_that_has_died(tmp_path: Path) -> None:
    (tmp_path / "kubectl").write_text(KUBECTL)
    (tmp_path / "kubectl").chmod(0o755)
    for i in range(3):
        (tmp_path / f"limits-{i}").write_text("old")
    asked, deleted = tmp_path / "asked", tmp_path / "deleted"
    asked.touch()
    env = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}

    with subprocess.Popen(["deploy/chart/restart", "shop", "limits"], env=env) as restart:
        while len(asked.read_text().split()) < 3 and restart.poll() is None:
            time.sleep(0.1)
        meanwhile = deleted.read_text().split()
        (tmp_path / "down").unlink()

    assert meanwhile == ["limits-2"]
    assert deleted.read_text().split() == ["limits-2", "limits-1", "limits-0"]
    assert restart.returncode == 0


def test_an_upgrade_by_itself_stops_no_pod() -> None:
    manifests = render("image=tallyhall").stdout
    [nodes] = [each for each in yaml.safe_load_all(manifests) if each["kind"] == "StatefulSet"]
    assert nodes["spec"]["updateStrategy"]["type"] == "OnDelete"


@pytest.mark.parametrize("value", ["image=", "nodes=2", "replicas=5"])
def test_a_bad_value_is_named(value: str) -> None:
    refused = render("image=tallyhall", value)
    assert refused.returncode != 0
    assert value.partition("=")[0] in refused.stderr
