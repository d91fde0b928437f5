package io.tallyhall.server.security;

import io.tallyhall.client.TextFile;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.encoders.DecoderException;

/** Reads PEM files. What is wrong with one is thrown as an {@link IllegalArgumentException}. */
final class Pem {
  private Pem() {}

  static X509CertificateHolder certificate(Path file) {
    return read(file, X509CertificateHolder.class, "certificate");
  }

  /** Checks that the key is the certificate's own. */
  static PrivateKey keyOf(Path certificateFile, Path keyFile) throws IOException {
    JcaPEMKeyConverter converter = new JcaPEMKeyConverter();
    PrivateKey key = converter.getPrivateKey(read(keyFile, PrivateKeyInfo.class, "PKCS #8 key"));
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

  private static <T> T read(Path file, Class<T> type, String what) {
    String problem = file + " holds no whole " + what + " in PEM";
    try (PEMParser parser = new PEMParser(new StringReader(TextFile.read(file, 1)))) {
      Object content = parser.readObject();
      if (!type.isInstance(content)) {
        throw new IllegalArgumentException(problem);
      }
      return type.cast(content);
    } catch (IOException | DecoderException e) {
      throw new IllegalArgumentException(problem, e);
    }
  }
}
