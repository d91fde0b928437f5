import sys

from tallyhall import Client

with Client(sys.argv[1]) as client:
    client.put_limit("python", "tokens", 10, "lifetime")
    print(client.charge("python", {"tokens": 7}).status)
