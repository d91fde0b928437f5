"""bare-acks.py CALLS_A_SECOND DELAY_ACKS: counts packets without data on 200 connections whose answers take 10 ms."""
import heapq
import random
import socket
import struct
import sys
import time

rate, delays = float(sys.argv[1]), sys.argv[2] == "yes"
listener = socket.create_server(("127.0.0.1", 0))
pairs = [(socket.create_connection(listener.getsockname()), listener.accept()[0]) for _ in range(200)]
for end in (end for pair in pairs for end in pair):
    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


def counts(side: int) -> list[int]:
    infos = [pair[side].getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160) for pair in pairs]
    return [sum(struct.unpack_from("I", info, offset)[0] for info in infos) for offset in (136, 156)]


def run(seconds: float) -> None:
    until = time.monotonic() + seconds
    while due[0][0] < until:
        at, number, side = heapq.heappop(due)
        time.sleep(max(0, at - time.monotonic()))
        if side == 0:
            heapq.heappush(due, (at + random.expovariate(rate), number, 0))
            heapq.heappush(due, (at + 0.01, number, 1))
            if delays:
                pairs[number][0].setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
        pairs[number][side].send(bytes(100))
        pairs[number][1 - side].recv(100)


due = sorted((time.monotonic() + random.expovariate(rate), number, 0) for number in range(200))
run(2)
before = [counts(0), counts(1)]
run(3)
for side, name in enumerate(("caller", "node")):
    sent, data = (now - then for now, then in zip(counts(side), before[side]))
    print(f"{name}: {(sent - data) / data:.2f} bare for each call;", end=" ")
print()
