package io.tallyhall.server.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** When others accept a node: while its certificate holds, and each one up to its authority's. */
public final class Validity {
  private record Link(Path file, Instant start, Instant end, String remedy) {
    Link(Path file, X509Certificate certificate, String remedy) {
      this(
          file,
          certificate.getNotBefore().toInstant(),
          certificate.getNotAfter().toInstant(),
          remedy);
    }
  }

  private static final String RENEW =
      "run `tallyhall credentials` again, and give every node the new node/ folder";
  private static final String REPLACE =
      "run `tallyhall credentials` on a new folder, and give it to all nodes and clients";

  private final Link lastToStart;
  private final Link firstToEnd;

  private Validity(List<Link> chain) {
    lastToStart = chain.stream().max(Comparator.comparing(Link::start)).orElseThrow();
    firstToEnd = chain.stream().min(Comparator.comparing(Link::end)).orElseThrow();
  }

  static Validity of(Path nodeFile, Path authorityFile) throws IOException {
    List<X509Certificate> authorities = Pem.certificates(authorityFile);
    List<Link> chain = new ArrayList<>();
    for (X509Certificate certificate : Pem.certificates(nodeFile)) {
      chain.add(new Link(nodeFile, certificate, RENEW));
      Optional<X509Certificate> signer =
          authorities.stream()
              .filter(authority -> hasSigned(authority, certificate))
              .max(Comparator.comparing(X509Certificate::getNotAfter));
      if (signer.isPresent()) {
        chain.add(new Link(authorityFile, signer.get(), REPLACE));
        return new Validity(chain);
      }
    }
    throw new IOException(
        "%s is not signed by %s; take both from one run of `tallyhall credentials`"
            .formatted(nodeFile, authorityFile));
  }

  public Instant end() {
    return firstToEnd.end();
  }

  /** Why no new connection would accept this node then, or null if it would. */
  public @Nullable String problemAt(Instant now) {
    if (now.isAfter(end())) {
      return "the certificate in %s expired at %s; %s. Restart all expired nodes together"
          .formatted(firstToEnd.file(), end(), firstToEnd.remedy());
    }
    if (now.isBefore(lastToStart.start())) {
      return "the certificate in %s is not valid until %s, and this machine's clock says %s"
          .formatted(lastToStart.file(), lastToStart.start(), now);
    }
    return null;
  }

  /** Throws unless new connections would accept this node then. */
  public void require(Instant now) throws IOException {
    String problem = problemAt(now);
    if (problem != null) {
      throw new IOException(problem);
    }
  }

  String comingEnd() {
    return "the certificate in %s lasts only until %s; %s%s"
        .formatted(
            firstToEnd.file(),
            end(),
            firstToEnd.remedy(),
            firstToEnd.remedy().equals(RENEW) ? ". Restart the nodes in turn" : "");
  }

  private static boolean hasSigned(X509Certificate authority, X509Certificate certificate) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException anotherAuthority) {
      return authority.equals(certificate);
    }
  }
}
