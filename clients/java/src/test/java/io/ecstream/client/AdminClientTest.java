package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.protocol.v1.Coefficients;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AdminClientTest {
  private final FakeSink first = new FakeSink();
  private final FakeSink second = new FakeSink();
  private final AdminClient admin;

  AdminClientTest() throws IOException {
    first.start();
    second.start();
    admin =
        new AdminClient(
            new ClientConfig(List.of(), List.of(first.getAddress(), second.getAddress())));
  }

  @AfterEach
  void stopAll() {
    admin.close();
    first.close();
    second.close();
  }

  @Test
  void repeatsAnUnansweredImportWithTheSameToken() throws Exception {
    first.isUnresponsive = true;

    assertThat(admin.importModel(Coefficients.getDefaultInstance()).getBatch()).isEqualTo(3);
    assertThat(second.importTokens).hasSize(1).doesNotContain(0L).containsAll(first.importTokens);
  }

  @Test
  void tellsARepeatedDeletionFromAnUnknownName() throws Exception {
    admin.deleteSubscription("default");

    assertThatThrownBy(() -> admin.deleteSubscription("other"))
        .isInstanceOf(UnknownSubscriptionException.class);
  }

  @Test
  void doesNotRetryARejection() {
    assertThatThrownBy(() -> admin.createSubscription("new", false))
        .isExactlyInstanceOf(ClientException.class)
        .hasMessageContaining("not an administrator");
  }
}
