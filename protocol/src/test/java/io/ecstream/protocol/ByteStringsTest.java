package io.ecstream.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ByteStringsTest {
  @Test
  void viewsEveryKindOfByteString() {
    byte[] array = new byte[4096];
    new SplittableRandom(1).nextBytes(array);
    ByteString whole = UnsafeByteOperations.unsafeWrap(array);
    ByteString direct =
        UnsafeByteOperations.unsafeWrap(ByteBuffer.allocateDirect(array.length).put(array).flip());

    for (ByteString bytes :
        List.of(
            ByteString.EMPTY,
            whole,
            whole.substring(7, 900),
            direct.substring(3),
            whole.substring(5).concat(direct))) {
      assertThat(ByteStrings.viewArray(bytes)).isEqualTo(ByteBuffer.wrap(bytes.toByteArray()));
    }
    assertThat(ByteStrings.viewArray(whole.substring(7, 900)).array()).isSameAs(array);
  }
}
