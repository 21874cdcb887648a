package io.ecstream.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.ClientLimits;
import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.grpc.Status;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SubscriberBudgetTest {
  private static final SubscribeRequest NEW = SubscribeRequest.getDefaultInstance();
  private static final SubscribeResponse FILTERED =
      SubscribeResponse.newBuilder().setFiltered(FilteredResults.getDefaultInstance()).build();

  private final SubscriberBudget budget = new SubscriberBudget(128 << 20);

  @Test
  void admitsAsManyFilteredSubscribersAsItsRefusalNames() {
    for (int index = 0; index < 125; index++) {
      assertThat(admitSubscriber().recordResponse(FILTERED)).isTrue();
    }

    Status refusal = budget.new Share().acquireUnits(NEW);

    assertThat(refusal).matches(ClientLimits::isRefusal);
    assertThat(refusal.getDescription())
        .contains("32 subscribers without a filter, or 125 with one");
  }

  @Test
  void aRefusalIsRetryableUntilTheFirstResponsesHaveShownTheBufferSizes() {
    var shares = Stream.generate(this::admitSubscriber).limit(32).toList();

    Status early = budget.new Share().acquireUnits(NEW);
    shares.forEach(share -> share.recordResponse(SubscribeResponse.getDefaultInstance()));
    Status late = budget.new Share().acquireUnits(NEW);

    assertThat(early.getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(ClientLimits.isRefusal(early)).isFalse();
    assertThat(late).matches(ClientLimits::isRefusal);
    shares.getFirst().releaseUnits();
    admitSubscriber();
  }

  private SubscriberBudget.Share admitSubscriber() {
    SubscriberBudget.Share share = budget.new Share();
    assertThat(share.acquireUnits(NEW)).isEqualTo(Status.OK);
    return share;
  }
}
