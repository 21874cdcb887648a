package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.protocol.v1.AdminGrpc;
import io.grpc.BindableService;
import java.io.IOException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** A node of release 0.2.0 lacks the methods that were added since. */
class OlderNodeTest {
  @Test
  void namesTheUpgradeForAnUnimplementedMethod() throws IOException {
    try (OlderNode node = new OlderNode()) {
      node.start();
      var config = new ClientConfig(List.of(node.getAddress()), List.of(node.getAddress()));
      try (AdminClient admin = new AdminClient(config)) {
        assertUpgradeIsRequested(admin::listModels);
      }
    }
  }

  private static void assertUpgradeIsRequested(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOf(ClientException.class)
        .hasMessageContaining("older release");
  }

  private static final class OlderNode extends FakeNode implements AdminGrpc.AsyncService {
    @Override
    List<BindableService> createServices() {
      return List.of(() -> AdminGrpc.bindService(this));
    }
  }
}
