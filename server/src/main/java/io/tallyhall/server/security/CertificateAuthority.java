package io.tallyhall.server.security;

import static java.util.stream.Collectors.joining;

import io.netty.util.NetUtil;
import io.tallyhall.files.TextFile;
import io.tallyhall.server.runtime.DurableFiles;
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
import java.util.ArrayList;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.asn1.ASN1OctetString;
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
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * Makes a cluster's credentials in a folder. What exists there is kept, except for the node
 * certificate, so that a second run renews it, for the same hosts unless told otherwise.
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
  private final Instant start;

  private CertificateAuthority(Path folder, Instant now) {
    this.start = now.minus(BACKDATING);
    this.folder = folder;
  }

  /**
   * Hosts are the names and IP addresses by which clients reach any node.
   *
   * @param added hosts to name beside those of the certificate that is renewed
   * @param dropped hosts of that certificate to name no longer
   * @return every host that the new certificate names
   */
  public static List<String> issue(Path folder, List<String> added, List<String> dropped)
      throws IOException {
    return issue(folder, added, dropped, Instant.now());
  }

  static List<String> issue(Path folder, List<String> added, List<String> dropped, Instant now)
      throws IOException {
    CertificateAuthority authority = new CertificateAuthority(folder, now);
    Set<GeneralName> hosts = new LinkedHashSet<>(authority.earlierHosts());
    for (String host : dropped) {
      if (!hosts.remove(hostName(host))) {
        throw new IllegalArgumentException("the certificate does not name " + host);
      }
    }
    Stream.concat(added.stream(), Stream.of("localhost", "127.0.0.1", "::1"))
        .map(CertificateAuthority::hostName)
        .forEach(hosts::add);
    try {
      authority.issue(new GeneralNames(hosts.toArray(GeneralName[]::new)));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot make a certificate: " + e.getMessage(), e);
    }
    List<String> names = new ArrayList<>();
    for (GeneralName host : hosts) {
      names.add(
          host.getName() instanceof ASN1OctetString address
              ? NetUtil.bytesToIpAddress(address.getOctets())
              : host.getName().toString());
    }
    return names;
  }

  /**
   * None in a new folder. Part of a folder is refused: what was made again in place of the rest
   * would not be trusted by the running nodes, or by their clients.
   */
  private List<GeneralName> earlierHosts() throws IOException {
    Path node = folder.resolve(NODE_FOLDER);
    Path certificate = node.resolve(Credentials.CERTIFICATE);
    List<Path> kept =
        List.of(
            folder.resolve(Credentials.AUTHORITY),
            folder.resolve(AUTHORITY_KEY),
            certificate,
            node.resolve(Credentials.FORWARDING_TOKEN));
    List<Path> missing = kept.stream().filter(Files::notExists).toList();
    if (missing.equals(kept)) {
      return List.of();
    } else if (!missing.isEmpty()) {
      throw new IllegalArgumentException(
          "a renewal needs %s; put that back, or give a new folder for a new cluster"
              .formatted(missing.stream().map(Path::toString).collect(joining(" and "))));
    }
    GeneralNames hosts =
        GeneralNames.fromExtensions(
            Pem.certificate(certificate).getExtensions(), Extension.subjectAlternativeName);
    return hosts == null ? List.of() : List.of(hosts.getNames());
  }

  private void issue(GeneralNames hosts)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    Path node = DurableFiles.createFolder(folder.resolve(NODE_FOLDER));
    if (Files.notExists(folder.resolve(Credentials.AUTHORITY))) {
      makeAuthority();
    }
    X509CertificateHolder authority = Pem.certificate(folder.resolve(Credentials.AUTHORITY));
    PrivateKey authorityKey =
        Pem.keyOf(folder.resolve(Credentials.AUTHORITY), folder.resolve(AUTHORITY_KEY));
    keptToken(node.resolve(Credentials.FORWARDING_TOKEN));
    String adminToken = keptToken(folder.resolve(ADMIN_TOKEN));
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
    DurableFiles.replace(node.resolve(Credentials.CERTIFICATE), sign(certificate, authorityKey));
    DurableFiles.replace(node.resolve(Credentials.AUTHORITY), pem(authority));
    DurableFiles.replace(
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
    DurableFiles.replace(
        folder.resolve(Credentials.AUTHORITY), sign(certificate, keys.getPrivate()));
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
    if (Files.notExists(file)) {
      writeSecret(file, StoredToken.newSecret() + "\n");
    }
    return TextFile.readToken(file);
  }

  private static void writeKey(Path file, KeyPair keys) throws IOException {
    writeSecret(file, pem(new JcaPKCS8Generator(keys.getPrivate(), null)));
  }

  private static void writeSecret(Path file, String text) throws IOException {
    var ownerOnly = PosixFilePermissions.fromString("rw-------");
    DurableFiles.replace(file, text, PosixFilePermissions.asFileAttribute(ownerOnly));
  }
}
