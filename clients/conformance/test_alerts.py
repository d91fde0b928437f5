"""Soft limits and alerts, through every client and through a restore."""

import json
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from cluster import Cluster
from conftest import INSTALLED, Driver
from receiver import Post, Receiver, webhook

VERIFY = """
import { Webhook } from "standardwebhooks";
const [secret, body, headers] = process.argv.slice(1);
console.log(JSON.stringify(new Webhook(secret).verify(body, JSON.parse(headers))));
"""


def verified(post: Post, secret: str) -> Any:
    """By the reference library of Standard Webhooks. None if that refuses it."""
    command = [
        "node",
        "--input-type=module",
        "-e",
        VERIFY,
        secret,
        post.body,
        json.dumps(post.headers),
    ]
    done = subprocess.run(command, cwd=INSTALLED, capture_output=True, check=False)
    return json.loads(done.stdout) if done.returncode == 0 else None


def test_a_soft_limit_is_passed_with_a_signed_alert(
    client: Driver, cluster: Cluster, workspace: str
) -> None:
    limit = {"name": "images", "limit": 10, "period": "lifetime", "soft": True, "alert_at": [120]}
    with Receiver() as receiver, webhook(cluster, receiver.url) as secret:
        assert client("put_limit", workspace, **limit)["status"] == "ok"
        assert client("charge", workspace, amounts={"images": 13})["status"] == "allowed"
        (post,) = receiver.wait_for(workspace, 1)
    assert client("usage", workspace)["status"] == "ok"
    row = cluster.usage(workspace)["images"]
    assert (row["used"], row["overage"]) == (10, 3)
    assert verified(post, secret)["data"] == {"workspace": workspace, "percent": 120, "usage": row}
    assert verified(Post(post.headers, post.body + " "), secret) is None


def test_a_restore_sends_what_was_not_taken_with_the_same_id_and_secret(tmp_path: Path) -> None:
    with ExitStack() as stack:
        cluster = Cluster(tmp_path)
        stack.callback(cluster.stop)
        receiver = stack.enter_context(Receiver())
        receiver.status = 500
        cluster.command("webhook", "set", receiver.url)
        secret = cluster.ask("GET", "/v1/admin/webhook")["secret"]
        cluster.command(
            "limits",
            "set",
            "w",
            "tokens",
            "100",
            "--period=lifetime",
            "--soft",
            "--alert-at=80,150",
        )

        def charge(key: str, tokens: int) -> None:
            cluster.ask(
                "POST", "/v1/charge", {"workspace": "w", "key": key, "amounts": {"tokens": tokens}}
            )

        charge("before", 120)
        (refused,) = receiver.wait_for("w", 1)
        cluster.command("backup", tmp_path / "backup")
        cluster.start_empty()
        receiver.posts, receiver.status = [], 204
        cluster.command("restore", tmp_path / "backup")
        charge("after", 30)

        posts = {verified(it, secret)["data"]["percent"]: it for it in receiver.wait_for("w", 2)}
        assert posts[80].headers["webhook-id"] == refused.headers["webhook-id"]
        assert json.loads(posts[150].body)["data"]["usage"]["overage"] == 50
