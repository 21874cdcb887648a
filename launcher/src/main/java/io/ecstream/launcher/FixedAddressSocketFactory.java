package io.ecstream.launcher;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketAddress;
import javax.net.ssl.SSLSocketFactory;

/**
 * Makes an {@code HttpsURLConnection} dial one IP address, while it still verifies the certificate
 * against the host name of its URL. That class connects the plain socket of {@link
 * #createSocket()}, and then layers TLS over it.
 */
final class FixedAddressSocketFactory extends SSLSocketFactory {
  private final SSLSocketFactory tlsFactory;
  private final InetSocketAddress endpoint;

  FixedAddressSocketFactory(SSLSocketFactory tlsFactory, InetSocketAddress endpoint) {
    this.tlsFactory = tlsFactory;
    this.endpoint = endpoint;
  }

  @Override
  public Socket createSocket() {
    return new Socket(Proxy.NO_PROXY) {
      @Override
      public void connect(SocketAddress ignoredEndpoint, int timeoutMillis) throws IOException {
        super.connect(endpoint, timeoutMillis);
      }
    };
  }

  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
      throws IOException {
    return tlsFactory.createSocket(socket, host, port, autoClose);
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return tlsFactory.createSocket(host, port);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return tlsFactory.createSocket(host, port, localHost, localPort);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return tlsFactory.createSocket(host, port);
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return tlsFactory.createSocket(host, port, localHost, localPort);
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return tlsFactory.getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return tlsFactory.getSupportedCipherSuites();
  }
}
