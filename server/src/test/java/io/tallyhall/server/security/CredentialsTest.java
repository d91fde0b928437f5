package io.tallyhall.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContext;
import io.tallyhall.transport.LinkSettings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialsTest {
  @TempDir Path folder;

  @BeforeEach
  void issue() throws IOException {
    CertificateAuthority.issue(folder, List.of("*.example.test", "10.0.0.5"), List.of());
  }

  @Test
  void aNodeCanShakeHandsWithItselfInMemory() throws IOException {
    var credentials = Credentials.read(folder.resolve("node"), SslContext.defaultServerProvider());
    assertThat(TrialHandshake.run(credentials)).isTrue();
  }

  @Test
  void aRenewalKeepsTheHostsUnlessTheyAreDropped() throws Exception {
    assertThat(renew())
        .containsExactly("*.example.test", "10.0.0.5", "localhost", "127.0.0.1", "::1");
    assertThat(hosts()).contains("*.example.test", "10.0.0.5").hasSize(5);
    CertificateAuthority.issue(folder, List.of("new.test"), List.of("10.0.0.5"));
    assertThat(hosts()).contains("*.example.test", "new.test").doesNotContain("10.0.0.5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca.pem", "ca-key.pem", "node/node.pem", "node/forwarding.token"})
  void aRenewalFromPartOfTheFolderChangesNothing(String missing) throws IOException {
    String key = Files.readString(folder.resolve("node/node-key.pem"));
    Files.delete(folder.resolve(missing));
    assertThatThrownBy(this::renew).hasMessageContaining(missing);
    assertThat(folder.resolve(missing)).doesNotExist();
    assertThat(folder.resolve("node/node-key.pem")).hasContent(key);
  }

  @Test
  void filesThatNotepadSavedReadTheSame() throws IOException {
    Credentials before = Credentials.read(folder.resolve("node"));
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));
      }
    }
    assertThat(LinkSettings.trusting(folder.resolve("ca.pem")).isClient()).isTrue();
    assertThat(Credentials.read(folder.resolve("node")))
        .extracting(
            Credentials::adminTokenHash, Credentials::forwardingToken, it -> it.validity().end())
        .containsExactly(
            before.adminTokenHash(), before.forwardingToken(), before.validity().end());
    renew();
    assertThat(Credentials.read(folder.resolve("node")).adminTokenHash())
        .isEqualTo(before.adminTokenHash());
  }

  @Test
  void aKeyInItsAlgorithmsOwnFormIsRead() throws IOException {
    Path file = folder.resolve("node/node-key.pem");
    PrivateKey key = Pem.keyOf(folder.resolve("node/node.pem"), file);
    PrivateKeyInfo info = PrivateKeyInfo.getInstance(key.getEncoded());
    var sec1 =
        new ECPrivateKey(
            256,
            ECPrivateKey.getInstance(info.parsePrivateKey()).getKey(),
            info.getPrivateKeyAlgorithm().getParameters());
    try (PemWriter pem = new PemWriter(Files.newBufferedWriter(file))) {
      pem.writeObject(new PemObject("EC PRIVATE KEY", sec1.getEncoded()));
    }
    assertThat(Credentials.read(folder.resolve("node")).forPeers().isServer()).isTrue();
  }

  @Test
  void aRenewedCertificateBesideTheOldKeyIsRefused() throws IOException {
    Path key = folder.resolve("node/node-key.pem");
    String old = Files.readString(key);
    renew();
    Files.writeString(key, old);
    assertThatThrownBy(() -> Credentials.read(folder.resolve("node")))
        .hasMessageContaining("is not the key of");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca.pem", "node.pem", "node-key.pem", "admin.sha256", "forwarding.token"})
  void anEmptyFileIsNamed(String name) throws IOException {
    Files.writeString(folder.resolve("node").resolve(name), "\n");
    assertThatThrownBy(() -> Credentials.read(folder.resolve("node")))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(name);
  }

  private List<String> renew() throws IOException {
    return CertificateAuthority.issue(folder, List.of(), List.of());
  }

  private List<String> hosts() throws Exception {
    try (InputStream pem = Files.newInputStream(folder.resolve("node/node.pem"))) {
      var parsed =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
      return parsed.getSubjectAlternativeNames().stream().map(it -> (String) it.get(1)).toList();
    }
  }
}
