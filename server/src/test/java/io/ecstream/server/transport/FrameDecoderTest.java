package io.ecstream.server.transport;

import static io.ecstream.server.transport.NetworkNode.createMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.NodeMessage;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  private static final NodeMessage MESSAGE = createMessage(1, 300);

  private final PartialFrames partialFrames = new PartialFrames(2L * MESSAGE.getSerializedSize());

  private final class Receiver {
    final List<NodeMessage> messages = new ArrayList<>();
    final FrameDecoder decoder =
        new FrameDecoder(
            Network.MAX_MESSAGE_BYTES,
            partialFrames,
            body -> messages.add(NodeMessage.parseFrom(body)));

    void receiveBytes(byte[] bytes, int startIndex, int endIndex) throws IOException {
      decoder.consumeBytes(ByteBuffer.wrap(bytes, startIndex, endIndex - startIndex));
    }
  }

  @Test
  void decodesAFrameThatArrivesByteByByte() throws IOException {
    Receiver receiver = new Receiver();
    byte[] frame = encodeFrame(MESSAGE);
    for (int index = 0; index < frame.length; index++) {
      receiver.receiveBytes(frame, index, index + 1);
    }
    assertThat(receiver.messages).containsExactly(MESSAGE);
  }

  @Test
  void decodesFramesWhoseFieldsMeetTheEndOfTheEncodersBuffer() throws IOException {
    for (int shortfall = 0; shortfall < 48; shortfall++) {
      NodeMessage large = createMessage(2, ThreadBuffers.TRANSFER_BYTES - shortfall);
      Receiver receiver = new Receiver();
      FrameEncoder encoder = FrameEncoder.startEncoding(receiver.decoder);
      encoder.writeFrame(large);
      encoder.writeHeartbeat();
      encoder.writeFrame(MESSAGE);
      encoder.flush();
      assertThat(receiver.messages.equals(List.of(large, MESSAGE))).as("%d", shortfall).isTrue();
    }
  }

  @Test
  void aFailedWriteLeavesNoBytesForTheNextConnectionOfTheThread() throws IOException {
    FrameEncoder failing =
        FrameEncoder.startEncoding(
            _ -> {
              throw new IOException("expected by the test");
            });
    failing.writeFrame(createMessage(2, ThreadBuffers.TRANSFER_BYTES - 100));
    assertThatThrownBy(() -> failing.writeFrame(MESSAGE)).isInstanceOf(IOException.class);

    Receiver receiver = new Receiver();
    receiver.decoder.consumeBytes(ByteBuffer.wrap(encodeFrame(MESSAGE)));
    assertThat(receiver.messages).containsExactly(MESSAGE);
  }

  @Test
  void anyFlippedBitIsReportedAsCorruption() throws IOException {
    int bitCount = FrameEncoder.getFrameBytes(MESSAGE) * Byte.SIZE;
    for (int bitIndex = 0; bitIndex < bitCount; bitIndex++) {
      byte[] frame = encodeFrame(MESSAGE);
      frame[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      Receiver receiver = new Receiver();
      assertThatThrownBy(() -> receiver.receiveBytes(frame, 0, frame.length), "bit %d", bitIndex)
          .isInstanceOf(CorruptedFrameException.class);
      assertThat(receiver.messages).as("bit %d", bitIndex).isEmpty();
    }
  }

  @Test
  void aFrameBeyondTheTotalBoundEvictsOnlyTheOldestPartialFrame() throws IOException {
    byte[] frame = encodeFrame(MESSAGE);
    List<Receiver> receivers = List.of(new Receiver(), new Receiver(), new Receiver());
    for (Receiver receiver : receivers) {
      receiver.receiveBytes(frame, 0, 100);
    }
    for (Receiver receiver : receivers) {
      receiver.receiveBytes(frame, 100, frame.length);
    }
    assertThat(receivers).map(receiver -> receiver.messages.size()).containsExactly(0, 1, 1);

    receivers.getFirst().receiveBytes(frame, 0, frame.length);
    assertThat(receivers.getFirst().messages).containsExactly(MESSAGE);
  }

  private static byte[] encodeFrame(NodeMessage message) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    FrameEncoder encoder = FrameEncoder.startEncoding(Channels.newChannel(output)::write);
    encoder.writeFrame(message);
    encoder.flush();
    return output.toByteArray();
  }
}
