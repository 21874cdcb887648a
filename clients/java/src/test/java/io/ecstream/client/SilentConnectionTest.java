package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node whose connection stays open and delivers nothing, as after a reset of its machine. */
class SilentConnectionTest {
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final byte[] HTTP2_SETTINGS_FRAME = HexFormat.of().parseHex("000000040000000000");

  @Test
  @SuppressWarnings("try") // The client and its connections only have to stay open.
  void isReplacedBeforeAndAfterTheHandshake() throws IOException {
    try (ServerSocket connecting = openListener();
        ServerSocket established = openListener();
        AdminClient admin =
            new AdminClient(
                new ClientConfig(
                    List.of(), List.of(formatAddress(connecting), formatAddress(established))));
        Socket first = connecting.accept();
        Socket second = established.accept()) {
      second.getOutputStream().write(HTTP2_SETTINGS_FRAME);

      assertThatCode(() -> connecting.accept().close()).doesNotThrowAnyException();
      assertThatCode(() -> established.accept().close()).doesNotThrowAnyException();
    }
  }

  private static ServerSocket openListener() throws IOException {
    ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    listener.setSoTimeout(TIMEOUT_MILLIS);
    return listener;
  }

  private static String formatAddress(ServerSocket listener) {
    return "127.0.0.1:" + listener.getLocalPort();
  }
}
