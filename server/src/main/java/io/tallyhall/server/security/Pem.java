package io.tallyhall.server.security;

import io.tallyhall.files.TextFile;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.encoders.DecoderException;
import org.jspecify.annotations.Nullable;

/** Reads PEM files. What is wrong with one is thrown as an {@link IllegalArgumentException}. */
final class Pem {
  private Pem() {}

  static X509CertificateHolder certificate(Path file) {
    return read(file, Pem::asCertificate, "certificate");
  }

  /** A chain, or a set of authorities. */
  static List<X509Certificate> certificates(Path file) {
    List<X509Certificate> all = new ArrayList<>();
    try {
      for (X509CertificateHolder each : readAll(file, Pem::asCertificate, "certificate")) {
        all.add(new JcaX509CertificateConverter().getCertificate(each));
      }
    } catch (CertificateException e) {
      throw new IllegalArgumentException(file + " holds a damaged certificate", e);
    }
    return all;
  }

  /** Checks that the key is the certificate's own. */
  static PrivateKey keyOf(Path certificateFile, Path keyFile) throws IOException {
    JcaPEMKeyConverter converter = new JcaPEMKeyConverter();
    PrivateKey key = converter.getPrivateKey(read(keyFile, Pem::asKey, "unencrypted private key"));
    if (!arePair(
        key, converter.getPublicKey(certificate(certificateFile).getSubjectPublicKeyInfo()))) {
      throw new IllegalArgumentException(
          "%s is not the key of %s; take both from one run of `tallyhall credentials`"
              .formatted(keyFile, certificateFile));
    }
    return key;
  }

  private static boolean arePair(PrivateKey secret, PublicKey published) {
    try {
      Signature signature =
          Signature.getInstance("SHA256with" + secret.getAlgorithm().replaceFirst("^EC$", "ECDSA"));
      signature.initSign(secret);
      byte[] signed = signature.sign();
      signature.initVerify(published);
      return signature.verify(signed);
    } catch (GeneralSecurityException differentKinds) {
      return false;
    }
  }

  /** PKCS #8, or the older forms of RSA (PKCS #1) and EC (SEC 1). */
  private static @Nullable PrivateKeyInfo asKey(Object content) {
    return switch (content) {
      case PrivateKeyInfo key -> key;
      case PEMKeyPair pair -> pair.getPrivateKeyInfo();
      default -> null;
    };
  }

  private static @Nullable X509CertificateHolder asCertificate(Object content) {
    return content instanceof X509CertificateHolder certificate ? certificate : null;
  }

  private static <T> T read(Path file, Function<Object, @Nullable T> pick, String what) {
    return readAll(file, pick, what).getFirst();
  }

  /** One at least. */
  private static <T> List<T> readAll(Path file, Function<Object, @Nullable T> pick, String what) {
    String problem = file + " holds no whole " + what + " in PEM";
    try (PEMParser parser = new PEMParser(new StringReader(TextFile.read(file, 1)))) {
      List<T> all = new ArrayList<>();
      for (Object content; (content = parser.readObject()) != null; ) {
        T picked = pick.apply(content);
        if (picked != null) {
          all.add(picked);
        }
      }
      if (all.isEmpty()) {
        throw new IllegalArgumentException(problem);
      }
      return all;
    } catch (IOException | DecoderException e) {
      throw new IllegalArgumentException(problem, e);
    }
  }
}
