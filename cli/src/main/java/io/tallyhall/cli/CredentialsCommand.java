package io.tallyhall.cli;

import io.tallyhall.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "credentials",
    description = {
      "Makes a cluster's TLS certificates and its first admin token.",
      "Run again on the same folder, it renews the node certificate, and keeps its hosts and the rest."
    })
final class CredentialsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "Where to write them.")
  Path folder = Path.of("");

  @Option(
      names = "--hosts",
      split = Options.COMMAS,
      splitSynopsisLabel = ",",
      paramLabel = "HOST",
      description =
          "Names, *.wildcards and IP addresses that clients use. Loopback is always included.")
  List<String> hosts = new ArrayList<>();

  @Option(
      names = "--drop-hosts",
      split = Options.COMMAS,
      splitSynopsisLabel = ",",
      paramLabel = "HOST",
      description = "Hosts that the renewed certificate should no longer name.")
  List<String> dropped = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    List<String> named = CertificateAuthority.issue(folder, hosts, dropped);
    System.out.printf(
        """
        Wrote to %s:
          node/        copy to every node, and give it as --credentials
          ca.pem       give to clients, to trust
          admin.token  the first bearer token; keep it secret
          ca-key.pem   needed only to run this again; keep it secret, and off the nodes
        Clients may use these hosts: %s
        """,
        folder, String.join(", ", named));
    return 0;
  }
}
