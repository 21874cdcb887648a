package io.ecstream.server.transport;

import static io.ecstream.server.transport.NetworkNode.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.NodeMessage;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  private static final NodeMessage MESSAGE = createMessage(1, 300);

  private final TransportMetrics metrics = new TransportMetrics(new SimpleMeterRegistry());
  private final ConnectionErrorHandler errorHandler = new ConnectionErrorHandler(metrics);

  private final PartialFrames partialFrames = new PartialFrames(2L * MESSAGE.getSerializedSize());

  @Test
  void decodesAFrameThatArrivesByteByByte() {
    EmbeddedChannel receiver = createReceiver();
    for (byte value : encodeFrame(MESSAGE)) {
      receiver.writeInbound(Unpooled.wrappedBuffer(new byte[] {value}));
    }
    assertThat(receiver.<byte[]>readInbound()).isEqualTo(MESSAGE.toByteArray());
  }

  @Test
  void anyFlippedBitClosesTheConnectionAndIsCounted() {
    int bitCount = FrameEncoder.getFrameBytes(MESSAGE) * Byte.SIZE;
    for (int bitIndex = 0; bitIndex < bitCount; bitIndex++) {
      byte[] frame = encodeFrame(MESSAGE);
      frame[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      EmbeddedChannel receiver = createReceiver();
      receiver.writeInbound(Unpooled.wrappedBuffer(frame));
      assertThat(receiver.inboundMessages()).as("bit %d", bitIndex).isEmpty();
      assertThat(receiver.isOpen()).as("bit %d", bitIndex).isFalse();
    }
    assertThat(metrics.corruptFrames.sum()).isEqualTo(bitCount);
  }

  @Test
  void aFrameBeyondTheTotalBoundEvictsOnlyTheOldestPartialFrame() {
    byte[] frame = encodeFrame(MESSAGE);
    List<EmbeddedChannel> receivers = List.of(createReceiver(), createReceiver(), createReceiver());
    receivers.forEach(receiver -> receiver.writeInbound(Unpooled.wrappedBuffer(frame, 0, 100)));
    receivers.forEach(
        receiver -> receiver.writeInbound(Unpooled.wrappedBuffer(frame, 100, frame.length - 100)));
    assertThat(receivers)
        .map(receiver -> receiver.inboundMessages().size())
        .containsExactly(0, 1, 1);

    receivers.getFirst().writeInbound(Unpooled.wrappedBuffer(frame));
    assertThat(receivers.getFirst().<byte[]>readInbound()).isEqualTo(MESSAGE.toByteArray());
  }

  private EmbeddedChannel createReceiver() {
    FrameDecoder decoder = new FrameDecoder();
    decoder.limitPartialFrames(partialFrames);
    decoder.expectMessages(Network.MAX_MESSAGE_BYTES);
    return new EmbeddedChannel(decoder, errorHandler);
  }

  private static byte[] encodeFrame(NodeMessage message) {
    EmbeddedChannel sender = new EmbeddedChannel();
    FrameEncoder.writeFrames(sender, List.of(message)).syncUninterruptibly();
    ByteBuf buffer = sender.readOutbound();
    byte[] frame = ByteBufUtil.getBytes(buffer);
    buffer.release();
    return frame;
  }
}
