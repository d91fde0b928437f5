package io.tallyhall.client;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/** A caller's TLS context, which by itself would accept any host's certificate. */
final class HostCheckingTls extends DelegatingSslContext {
  HostCheckingTls(SSLContext context) {
    super(
        new JdkSslContext(
            context,
            /* isClient= */ true,
            /* ciphers= */ null,
            IdentityCipherSuiteFilter.INSTANCE,
            /* apn= */ null,
            ClientAuth.NONE,
            /* protocols= */ null,
            /* startTls= */ false));
  }

  @Override
  protected void initEngine(SSLEngine engine) {
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
  }
}
