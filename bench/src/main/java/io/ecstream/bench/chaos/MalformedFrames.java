package io.ecstream.bench.chaos;

import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.verify.check.Invariant;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.List;

/** Sends malformed input to the listening addresses of the run's own cluster. */
record MalformedFrames(FaultContext context) {
  private static final int INPUT_BYTES = 64 << 10;
  private static final int TRUNCATED_BYTES = 3;
  private static final int REFUSAL_TIMEOUT_MILLIS = 30_000;

  void sendMalformedFrames() throws IOException {
    String processorId = context.chooseNode(NodeRole.PROCESSOR);
    for (NodeConfig node : context.getConfig().nodes()) {
      if (node.role() != NodeRole.PROCESSOR || node.id().equals(processorId)) {
        for (String address : node.getAddresses()) {
          sendInputs(node, HostPort.parse(address));
        }
      }
    }
  }

  private void sendInputs(NodeConfig node, HostPort address) throws IOException {
    byte[] randomBytes = new byte[INPUT_BYTES];
    context.random().nextBytes(randomBytes);
    // Read as a length prefix in either byte order, this announces about 2 GB.
    byte[] oversized = new byte[INPUT_BYTES];
    Arrays.fill(oversized, (byte) 0x7f);
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write(randomBytes, 0, TRUNCATED_BYTES);
    }
    for (byte[] input : List.of(randomBytes, oversized)) {
      try (Socket socket = new Socket(address.host(), address.port())) {
        if (!isClosedByNode(socket, input)) {
          context
              .violations()
              .addViolation(
                  Invariant.MALFORMED_INPUT_IS_REFUSED,
                  "%s keeps a connection to %s open after malformed input"
                      .formatted(node.id(), address));
        }
      }
    }
  }

  private static boolean isClosedByNode(Socket socket, byte[] input) throws IOException {
    socket.setSoTimeout(REFUSAL_TIMEOUT_MILLIS);
    try {
      socket.getOutputStream().write(input);
      socket.getInputStream().readAllBytes();
      return true;
    } catch (SocketException connectionReset) {
      return true;
    } catch (SocketTimeoutException e) {
      return false;
    }
  }
}
