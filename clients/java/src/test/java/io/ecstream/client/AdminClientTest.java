package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.grpc.Context;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class AdminClientTest {
  private static final ExportModelRequest SELECTION_BY_TIME =
      ExportModelRequest.newBuilder().setTimeMillis(1).build();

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
    first.ignoresImports = true;

    assertThat(admin.importModel(Coefficients.getDefaultInstance()).getBatch()).isEqualTo(3);
    assertThat(second.importTokens).hasSize(1).doesNotContain(0L).containsAll(first.importTokens);
  }

  @Test
  void cancelsTheUnansweredAttemptOfACompletedCall() throws Exception {
    first.ignoresImports = true;
    admin.importModel(Coefficients.getDefaultInstance());
    second.isUnresponsive = true;
    // This call follows the cancellation on the connection to the first sink.
    admin.listSubscriptions();

    assertThat(first.importContexts).allMatch(Context::isCancelled);
  }

  @Test
  void anAttemptOfAnExportMayWaitLongerThanOthers() throws Exception {
    assertThat(admin.exportModel().getModelVersion()).isGreaterThan(5);
  }

  @ParameterizedTest
  @CsvSource({"-60000, behind", "60000, ahead of"})
  void refusesASelectionByTimeIfTheClockOfAnySinkIsWrong(long errorMillis, String direction)
      throws Exception {
    second.clockErrorMillis = errorMillis;

    assertThatThrownBy(() -> admin.exportModel(SELECTION_BY_TIME))
        .isInstanceOf(ClientException.class)
        .hasMessageContainingAll("clock of sink '" + second.getAddress(), direction, "its number");
    ExportModelRequest byNumber = ExportModelRequest.newBuilder().setModelVersion(1).build();
    assertThat(admin.exportModel(byNumber).getModelVersion()).isPositive();
  }

  @Test
  void selectsByTimeWithASmallClockErrorAndASinkThatIsDown() throws Exception {
    first.kill();
    second.clockErrorMillis = -4_000;

    assertThat(admin.exportModel(SELECTION_BY_TIME).getModelVersion()).isPositive();
  }

  @Test
  void closeFailsTheCallsOfOtherThreads() {
    first.ignoresImports = true;
    second.ignoresImports = true;
    var result = new FutureTask<>(() -> admin.importModel(Coefficients.getDefaultInstance()));
    new Thread(result).start();
    await().until(() -> !first.importTokens.isEmpty() && !second.importTokens.isEmpty());
    admin.close();

    assertThatThrownBy(result::get).hasCauseInstanceOf(UnknownOutcomeException.class);
    assertThatThrownBy(admin::listSubscriptions).hasMessageContaining("closed");
  }

  @Test
  void tellsARepeatedDeletionFromAnUnknownName() throws Exception {
    admin.deleteSubscription("default");

    assertThatThrownBy(() -> admin.deleteSubscription("other"))
        .isInstanceOf(UnknownSubscriptionException.class);
  }

  @Test
  void identifiesASubscriptionByItsCreationToken() throws Exception {
    admin.deleteSubscription("default");
    assertThatThrownBy(() -> admin.createSubscription("new", false))
        .isInstanceOf(ClientException.class);

    assertThat(Iterables.concat(first.creationTokens, second.creationTokens))
        .hasSizeGreaterThan(1)
        .contains(5L)
        .doesNotContain(0L);
  }

  @Test
  void doesNotRetryARejection() {
    assertThatThrownBy(() -> admin.createSubscription("new", false))
        .isExactlyInstanceOf(ClientException.class)
        .hasMessageContaining("not an administrator");
  }
}
