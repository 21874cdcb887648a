package io.ecstream.client;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The committed state of one producer id, shared by the fake sources. */
final class FakeOrder {
  private final List<Long> eventIds = new ArrayList<>();
  private final List<ProduceRequest> requests = new ArrayList<>();
  private final Map<Long, Long> finalSequences = new HashMap<>();
  private long epoch;
  private long ownerToken;

  synchronized OpenProducerResponse openProducer(OpenProducerRequest request) {
    if (request.getOwnerToken() != ownerToken && request.getExpectedEpoch() == epoch) {
      finalSequences.put(epoch++, (long) eventIds.size());
      ownerToken = request.getOwnerToken();
    }
    return OpenProducerResponse.newBuilder()
        .setIsOpened(request.getOwnerToken() == ownerToken)
        .setEpoch(epoch)
        .setCommittedSequence(eventIds.size())
        .setCursor(
            requests.isEmpty() ? ByteString.EMPTY : requests.get(requests.size() - 1).getCursor())
        .build();
  }

  synchronized ProduceResponse applyRequest(ProduceRequest request) {
    var response = ProduceResponse.newBuilder().setFirstSequence(request.getFirstSequence());
    if (request.getEpoch() != epoch) {
      Optional.ofNullable(finalSequences.get(request.getEpoch()))
          .ifPresent(response::setCommittedSequence);
      return response.setStatus(ProduceResponse.Status.STATUS_FENCED).build();
    }
    if (request.getFirstSequence() > eventIds.size()) {
      return response.setStatus(ProduceResponse.Status.STATUS_REFUSED).setMessage("gap").build();
    }
    if (request.getFirstSequence() == eventIds.size()) {
      requests.add(request);
      EventColumns events =
          request.hasEvents()
              ? request.getEvents()
              : EventPacker.unpackEvents(request.getPackedEvents(), 0, Integer.MAX_VALUE);
      ByteBuffer ids = Columns.viewColumn(events.getEventIds());
      while (ids.hasRemaining()) {
        eventIds.add(ids.getLong());
      }
    }
    return response
        .setStatus(ProduceResponse.Status.STATUS_COMMITTED)
        .setCommittedSequence(eventIds.size())
        .build();
  }

  synchronized void clearFinalSequences() {
    finalSequences.clear();
  }

  synchronized List<Long> getEventIds() {
    return List.copyOf(eventIds);
  }

  synchronized List<ProduceRequest> getRequests() {
    return List.copyOf(requests);
  }
}
