# Gateways

## The problem

Envoy, nginx and Traefik can each ask a service before they pass a request on, but none of them keeps a key and resends it. Every promise here rests on a caller that does.

## Who owns the doubt

| Option | Outcome |
|---|---|
| Take `X-Request-Id` whenever it is there | A user who repeats one id is replayed `allowed` for free. |
| The node makes a key and forgets it | A proxy that fails closed refuses a request whose charge then comes through. That overcharges. |
| **The node makes a key, and follows it up** | The default. After `unknown` or a hang-up it sends a finish-only, and refunds what was allowed. The node keeps a copy on disk. |
| **The operator names the proxy's id** | Also built, for nginx, which repeats a call at the next node. The node must not follow up then, since another may have allowed the same id, and the request been served. |

A refund waits for every range of a workspace, and doubt comes in bursts just when the cluster is slow. So an I/O thread has at most 64 follow-ups under way for each workspace.
The plan was a timeout of 250 ms in the proxies. The settings have 3 s, which is longer than the node's own 2 s: otherwise each failover would turn into errors and refunds.

## gRPC

grpc-java runs on the node's own I/O threads, with no executor between. It offers no hook for a new channel, so it is given a listener that already has the limit on connections, and that adds TLS and the count of callers' memory.
Envoy's published jar is 30 MB, and the whole release was 38. The build unpacks the 0.9 MB that this service needs. With gRPC, Guava and Protobuf the release is 46 MB.

## The RateLimit header

A read after each charge would be exact, but a workspace's read is a census. A cache alone would not help where most users call less than once a second.
So each I/O thread may make 20 reads a second, and one more for every 32 calls, and leaves the header out when it has no figures.

## What the proxies do

- nginx's `auth_request` reads no body, so the settings ask with `HEAD` to keep their connections. It also gives a 401 or 403 to the user, whoever caused it. `Tallyhall-Status` tells a denial from a bad token.
- Traefik passes every refusal on as it is, so its users see a wrong token as a 401.
- Envoy leaves out a descriptor that lacks a value, and asks nothing if none is left. One descriptor is therefore constant, and the workspace goes with the user, so that a request with no user is `invalid`.
- Neither Debian nor conda-forge has Envoy. Its settings are only parsed against its definitions.

The first test of refunds paused two nodes of three, and passed with nothing charged and nothing refunded. It now slows the disks, and waits for a refund.

## Cost

These are single runs, on 12 cores of a shared machine, with three nodes and the generator. Each had a clean audit.

```sh
./tallyhall bench workloads/variants/one-limit.json --tls --scale 0.2 --duration 32 --warmup 20 --set groups.hot.client.callers=12 --protocol gate
```

| At 20,000 charges a second | CPU for each | Over `http` | p99 |
|---|---|---|---|
| `http` | 250 µs | | 9.2 ms |
| `gate` | 247 µs | 0.99 | 10.4 ms |
| `grpc` | 198 µs | 0.79 | 7.7 ms |

That includes replication and all fixed costs. gRPC shares a connection among calls and uses BoringSSL, where HTTP has the JDK's TLS. Runs with many subjects were not made.

A lone node on two crowded cores was ready in a median 3.9 s without the new jars, 3.6 s with them, and 3.8 s with `--grpc`. The seven starts of each spread over 0.8 s or more, which hides any cost.
