"""Work that goes on after `close` is still billed (CL22).

A Java client has one seed of three nodes. That node dies, and the client goes on through the
others. It is closed under a stream, which then counts 60 more. CONTROL=1: it has all three as seeds.
"""

from callers_kit import CONTROL, java_caller, start_nodes
from harness import PORT, end, put, usage, verdict

SOURCE = """
class Main {
  public static void main(String[] seeds) throws Exception {
    var client = new TallyhallClient(ClientSettings.of(List.of(seeds)).withTimeout(Duration.ofSeconds(5)));
    client.charge("acme", Amounts.of("t", 0));
    System.out.println("ready");
    System.in.read();
    try {
      client.withStreamReservation("acme", Amounts.of("t", 100), Duration.ofSeconds(60), hold -> {
        hold.use("t", 4);
        client.close();
        hold.use("t", 60);
        return null;
      });
      System.out.println("returned");
    } catch (RefusedException e) {
      System.out.println(e.decision().status());
    }
  }
}"""

nodes = start_nodes(3)
put("acme", 1000)
nodes.lead(0, "acme")
caller = java_caller(
    SOURCE, *(f"127.0.0.1:{PORT + 3 + i}" for i in ((0, 1, 2) if CONTROL else (2,)))
)
caller.expect("ready")
end(nodes.process[2])
caller.tell()
outcome = caller.line()
caller.wait()
billed = usage("acme")["used"]
verdict(
    f"the scope's end: {outcome}; billed {billed} of 64; logged: {'unbilled' in caller.log()}",
    billed != 64,
)
