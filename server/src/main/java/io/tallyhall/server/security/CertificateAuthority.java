package io.tallyhall.server.security;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * Makes a cluster's credentials in a folder. What exists there is kept, except for the node
 * certificate, so that a second run renews it or names other hosts.
 */
public final class CertificateAuthority {
  public static final String ADMIN_TOKEN = "admin.token";
  public static final String NODE_FOLDER = "node";

  private static final String AUTHORITY_KEY = "ca-key.pem";
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);

  /** The longest that Apple's systems accept. */
  private static final Duration NODE_LIFE = Duration.ofDays(825);

  /** A node whose clock is days behind must still accept its peers. */
  private static final Duration BACKDATING = Duration.ofDays(7);

  private static final Pattern HOST_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*");

  private final Path folder;
  private final Instant start = Instant.now().minus(BACKDATING);

  private CertificateAuthority(Path folder) {
    this.folder = folder;
  }

  /** {@code hosts} are the names and IP addresses by which clients reach any node. */
  public static void issue(Path folder, List<String> hosts) throws IOException {
    GeneralName[] names =
        Stream.concat(hosts.stream(), Stream.of("localhost", "127.0.0.1", "::1"))
            .distinct()
            .map(CertificateAuthority::hostName)
            .toArray(GeneralName[]::new);
    try {
      new CertificateAuthority(folder).issue(new GeneralNames(names));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot make a certificate: " + e.getMessage(), e);
    }
  }

  private void issue(GeneralNames hosts)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    Path node = Files.createDirectories(folder.resolve(NODE_FOLDER));
    if (!Files.exists(folder.resolve(Credentials.AUTHORITY))) {
      makeAuthority();
    }
    var authority = readPem(Credentials.AUTHORITY, X509CertificateHolder.class);
    PrivateKey authorityKey =
        new JcaPEMKeyConverter().getPrivateKey(readPem(AUTHORITY_KEY, PrivateKeyInfo.class));
    KeyPair keys = newKeys();
    var purposes =
        new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    var certificate =
        certificate(authority.getSubject(), new X500Name("CN=Tallyhall node"), keys, NODE_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, hosts)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority));
    writeKey(node.resolve(Credentials.KEY), keys);
    Files.writeString(node.resolve(Credentials.CERTIFICATE), sign(certificate, authorityKey));
    Files.writeString(node.resolve(Credentials.AUTHORITY), pem(authority));
    keptToken(node.resolve(Credentials.FORWARDING_TOKEN));
    String adminToken = keptToken(folder.resolve(ADMIN_TOKEN));
    Files.writeString(
        node.resolve(Credentials.ADMIN_TOKEN_HASH), StoredToken.hash(adminToken) + "\n");
  }

  private void makeAuthority()
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = newKeys();
    X500Name name = new X500Name("CN=Tallyhall cluster " + serialNumber().toString(36));
    var certificate =
        certificate(name, name, keys, AUTHORITY_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    writeKey(folder.resolve(AUTHORITY_KEY), keys);
    Files.writeString(folder.resolve(Credentials.AUTHORITY), sign(certificate, keys.getPrivate()));
  }

  private X509v3CertificateBuilder certificate(
      X500Name issuer, X500Name subject, KeyPair keys, Duration life)
      throws IOException, GeneralSecurityException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            serialNumber(),
            Date.from(start),
            Date.from(start.plus(life)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private <T> T readPem(String name, Class<T> type) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(folder.resolve(name)))) {
      Object content = parser.readObject();
      if (!type.isInstance(content)) {
        throw new IOException(folder.resolve(name) + " is not as `tallyhall credentials` made it");
      }
      return type.cast(content);
    }
  }

  private static GeneralName hostName(String host) {
    if (IPAddress.isValid(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!HOST_NAME.matcher(host).matches()) {
      throw new IllegalArgumentException(host + " must be a host name or IP address, with no port");
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  private static BigInteger serialNumber() {
    return new BigInteger(64, new SecureRandom()).add(BigInteger.ONE);
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static String sign(X509v3CertificateBuilder certificate, PrivateKey key)
      throws IOException, OperatorCreationException {
    return pem(certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }

  private static String pem(Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }

  private static String keptToken(Path file) throws IOException {
    if (!Files.exists(file)) {
      writeSecret(file, StoredToken.newSecret() + "\n");
    }
    return Files.readString(file).strip();
  }

  private static void writeKey(Path file, KeyPair keys) throws IOException {
    writeSecret(file, pem(new JcaPKCS8Generator(keys.getPrivate(), null)));
  }

  private static void writeSecret(Path file, String text) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, text);
  }
}
