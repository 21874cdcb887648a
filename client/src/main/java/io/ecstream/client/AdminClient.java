package io.ecstream.client;

import io.ecstream.protocol.v1.AdminGrpc;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.DeleteSubscriptionRequest;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.protocol.v1.ImportModelResponse;
import io.ecstream.protocol.v1.ListSubscriptionsRequest;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.Subscription;
import io.grpc.Status;

/**
 * Manages subscriptions and the model. Thread-safe. Each call is retried across the sinks for
 * {@link ClientConfig#timeout}, and then throws {@link UnknownOutcomeException}.
 */
public final class AdminClient implements AutoCloseable {
  private final NodeChannels channels;
  private final UnaryCaller caller;

  public AdminClient(ClientConfig config) {
    this.channels = new NodeChannels("sink", config.sinkAddresses(), config);
    this.caller = new UnaryCaller(channels, config.timeout(), 0);
  }

  public ListSubscriptionsResponse listSubscriptions() throws InterruptedException {
    return caller.callMethod(
        ResultsGrpc.getListSubscriptionsMethod(), ListSubscriptionsRequest.getDefaultInstance());
  }

  /**
   * Creates a subscription, or returns the existing one of that name.
   *
   * @param startsAtEnd start after the last committed event, not at the first retained offset
   */
  public Subscription createSubscription(String name, boolean startsAtEnd)
      throws InterruptedException {
    return caller.callMethod(
        AdminGrpc.getCreateSubscriptionMethod(),
        CreateSubscriptionRequest.newBuilder().setName(name).setStartAtEnd(startsAtEnd).build());
  }

  /**
   * Deletes a subscription, which releases the results that only it retained.
   *
   * @throws UnknownSubscriptionException if there is none of that name
   */
  public void deleteSubscription(String name) throws InterruptedException {
    // NOT_FOUND also answers the retry of a successful call, so existence is checked separately.
    if (listSubscriptions().getSubscriptionsList().stream()
        .noneMatch(subscription -> subscription.getName().equals(name))) {
      throw new UnknownSubscriptionException(name);
    }
    try {
      caller.callMethod(
          AdminGrpc.getDeleteSubscriptionMethod(),
          DeleteSubscriptionRequest.newBuilder().setName(name).build());
    } catch (ClientException e) {
      if (UnaryCaller.getRejectionCode(e) != Status.Code.NOT_FOUND) {
        throw e;
      }
    }
  }

  /** Returns the model after everything that was committed before the call. */
  public ExportModelResponse exportModel() throws InterruptedException {
    return caller.callMethod(
        AdminGrpc.getExportModelMethod(), ExportModelRequest.getDefaultInstance());
  }

  /**
   * Replaces the coefficients and resets the optimizer state, once, at one position in the order.
   */
  public ImportModelResponse importModel(Coefficients coefficients) throws InterruptedException {
    return caller.callMethod(
        AdminGrpc.getImportModelMethod(),
        ImportModelRequest.newBuilder()
            .setCoefficients(coefficients)
            .setImportToken(UnaryCaller.createToken())
            .build());
  }

  @Override
  public void close() {
    channels.close();
  }
}
