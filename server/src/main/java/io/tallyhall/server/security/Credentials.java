package io.tallyhall.server.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;

/**
 * A node's copy of its cluster's credentials, as {@link CertificateAuthority} wrote them.
 *
 * @param forClients serves HTTP and the binary protocol
 * @param forPeers serves the peer port, to holders of a node certificate only
 * @param toNodes dials other nodes
 * @param expiry when the node certificate ends
 */
public record Credentials(
    SslContext forClients,
    SslContext forPeers,
    SslContext toNodes,
    String adminTokenHash,
    String forwardingToken,
    Instant expiry) {
  static final String AUTHORITY = "ca.pem";
  static final String CERTIFICATE = "node.pem";
  static final String KEY = "node-key.pem";
  static final String ADMIN_TOKEN_HASH = "admin.sha256";
  static final String FORWARDING_TOKEN = "forwarding.token";

  private static final String PROTOCOL = "TLSv1.3";

  public static Credentials read(Path folder) throws IOException {
    for (String name : List.of(KEY, CERTIFICATE, AUTHORITY, ADMIN_TOKEN_HASH, FORWARDING_TOKEN)) {
      if (!Files.isReadable(folder.resolve(name))) {
        throw new IOException(
            "cannot read %s; give the node/ folder that `tallyhall credentials` made"
                .formatted(folder.resolve(name)));
      }
    }
    var authority = folder.resolve(AUTHORITY).toFile();
    var certificate = folder.resolve(CERTIFICATE).toFile();
    var key = folder.resolve(KEY).toFile();
    return new Credentials(
        SslContextBuilder.forServer(certificate, key).protocols(PROTOCOL, "TLSv1.2").build(),
        SslContextBuilder.forServer(certificate, key)
            .trustManager(authority)
            .clientAuth(ClientAuth.REQUIRE)
            .protocols(PROTOCOL)
            .build(),
        // The authority signs only this cluster's nodes, so its signature is the whole identity.
        SslContextBuilder.forClient()
            .keyManager(certificate, key)
            .trustManager(authority)
            .endpointIdentificationAlgorithm(null)
            .protocols(PROTOCOL)
            .build(),
        Files.readString(folder.resolve(ADMIN_TOKEN_HASH)).strip(),
        Files.readString(folder.resolve(FORWARDING_TOKEN)).strip(),
        expiry(folder.resolve(CERTIFICATE)));
  }

  private static Instant expiry(Path certificate) throws IOException {
    try (InputStream pem = Files.newInputStream(certificate)) {
      X509Certificate parsed =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
      return parsed.getNotAfter().toInstant();
    } catch (CertificateException e) {
      throw new IOException(certificate + " is not a certificate", e);
    }
  }

  @Override
  public String toString() {
    return "Credentials";
  }
}
