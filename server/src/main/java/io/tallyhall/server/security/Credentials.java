package io.tallyhall.server.security;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tallyhall.files.TextFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * A node's copy of its cluster's credentials, as {@link CertificateAuthority} wrote them.
 *
 * @param forCallers serves HTTP and the binary protocol
 * @param forGrpc offers HTTP/2
 * @param forPeers serves the peer port, to holders of a node certificate only
 * @param toNodes dials other nodes
 */
public record Credentials(
    SslContext forCallers,
    SslContext forGrpc,
    SslContext forPeers,
    SslContext toNodes,
    String adminTokenHash,
    String forwardingToken,
    Validity validity) {
  static final String AUTHORITY = "ca.pem";
  static final String CERTIFICATE = "node.pem";
  static final String KEY = "node-key.pem";
  static final String ADMIN_TOKEN_HASH = "admin.sha256";
  static final String FORWARDING_TOKEN = "forwarding.token";

  private static final String PROTOCOL = "TLSv1.3";
  private static final List<String> FOR_CALLERS = List.of(PROTOCOL, "TLSv1.2");

  private static final ApplicationProtocolConfig HTTP_2 =
      new ApplicationProtocolConfig(
          ApplicationProtocolConfig.Protocol.ALPN,
          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
          ApplicationProtocolNames.HTTP_2);

  /**
   * It exists only in memory. The default kind spends 0.1 s of each start on encrypting the key.
   */
  private static final String KEY_STORE = "JKS";

  /** With the JDK's own TLS, for use with its sockets. */
  public static Credentials read(Path folder) throws IOException {
    return read(folder, SslProvider.JDK);
  }

  public static Credentials read(Path folder, SslProvider provider) throws IOException {
    for (String name : List.of(KEY, CERTIFICATE, AUTHORITY, ADMIN_TOKEN_HASH, FORWARDING_TOKEN)) {
      if (!Files.isReadable(folder.resolve(name))) {
        throw new IOException(
            "cannot read %s; give the node/ folder that `tallyhall credentials` made"
                .formatted(folder.resolve(name)));
      }
    }
    try {
      return load(folder, provider);
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static Credentials load(Path folder, SslProvider provider) throws IOException {
    // A key of another run would only show later, as handshakes that fail.
    PrivateKey key = Pem.keyOf(folder.resolve(CERTIFICATE), folder.resolve(KEY));
    List<X509Certificate> authority = Pem.certificates(folder.resolve(AUTHORITY));
    List<X509Certificate> chain = Pem.certificates(folder.resolve(CERTIFICATE));
    var forCallers =
        SslContextBuilder.forServer(key, chain).keyStoreType(KEY_STORE).protocols(FOR_CALLERS);
    return new Credentials(
        forCallers.sslProvider(provider).build(),
        forCallers.applicationProtocolConfig(HTTP_2).build(),
        SslContextBuilder.forServer(key, chain)
            .sslProvider(provider)
            .keyStoreType(KEY_STORE)
            .trustManager(authority)
            .clientAuth(ClientAuth.REQUIRE)
            .protocols(PROTOCOL)
            .build(),
        // The authority signs only this cluster's nodes, so its signature is the whole identity.
        SslContextBuilder.forClient()
            .sslProvider(provider)
            .keyStoreType(KEY_STORE)
            .keyManager(key, chain)
            .trustManager(authority)
            .endpointIdentificationAlgorithm(null)
            .protocols(PROTOCOL)
            .build(),
        TextFile.readToken(folder.resolve(ADMIN_TOKEN_HASH)),
        TextFile.readToken(folder.resolve(FORWARDING_TOKEN)),
        Validity.of(folder.resolve(CERTIFICATE), folder.resolve(AUTHORITY)));
  }

  @Override
  public String toString() {
    return "Credentials";
  }
}
