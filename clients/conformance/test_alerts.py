"""Soft limits and alerts, through every client and through a restore."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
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


def test_a_low_balance_and_a_subjects_threshold_are_told(
    client: Driver, cluster: Cluster, workspace: str
) -> None:
    limit = {"name": "images", "limit": 10, "period": "lifetime"}
    each = {"meter": "images", "limit": 5, "period": "lifetime", "per": "subject", "alert_at": [80]}
    with Receiver() as receiver, webhook(cluster, receiver.url):
        assert client("put_limit", workspace, **limit, alert_below=7)["status"] == "ok"
        assert client("put_limit", workspace, **limit)["status"] == "ok"
        cluster.ask("PUT", f"/v1/workspaces/{workspace}/limits/each", each)
        charged = client("charge", workspace, amounts={"images": 4}, subject="ann")
        assert charged["status"] == "allowed"
        alerts = [json.loads(post.body) for post in receiver.wait_for(workspace, 2)]
    told = {it["type"]: (it["data"].get("subject"), it["data"].get("balance")) for it in alerts}
    assert told == {"low_balance": (None, 6), "threshold": ("ann", None)}


@contextmanager
def an_unsent_alert(cluster: Cluster) -> Iterator[None]:
    """For around a backup and its restore, after which it must come with the same id and secret."""

    def charge(key: str, tokens: int) -> None:
        call = {"workspace": "alerted", "key": key, "amounts": {"tokens": tokens}}
        cluster.ask("POST", "/v1/charge", call)

    with Receiver() as receiver:
        receiver.status = 500
        cluster.command("webhook", "set", receiver.url)
        secret = cluster.ask("GET", "/v1/admin/webhook")["secret"]
        kind = ["--period=lifetime", "--soft", "--alert-at=80,150"]
        cluster.command("limits", "set", "alerted", "tokens", "100", *kind)
        charge("before", 120)
        (refused,) = receiver.wait_for("alerted", 1)
        yield
        receiver.posts, receiver.status = [], 204
        charge("after", 30)
        posts = {
            verified(it, secret)["data"]["percent"]: it for it in receiver.wait_for("alerted", 2)
        }
    assert posts[80].headers["webhook-id"] == refused.headers["webhook-id"]
    assert json.loads(posts[150].body)["data"]["usage"]["overage"] == 50
