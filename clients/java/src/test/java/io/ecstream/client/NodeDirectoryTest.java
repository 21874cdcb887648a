package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.NodeAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeDirectoryTest {
  @Test
  void followsTheListWithTheHighestEpoch() {
    NodeDirectory directory = new NodeDirectory(List.of("b:1", "a:1"));

    assertThat(directory.recordList("a:1", createList(0, "a"))).containsExactly("b:1", "a:1");
    assertThat(directory.recordList("a:1", createList(1, "a", "a", "b", "c")))
        .containsExactly("b:1", "a:1", "c:1");
    assertThat(directory.recordList("a:1", createList(3, "a", "c", "d")))
        .containsExactly("c:1", "d:1");
    assertThat(directory.recordList("c:1", createList(2, "c", "c"))).containsExactly("c:1", "d:1");
  }

  @Test
  void addsTheNodesOfALowerEpochUntilTheNextListOfItsSender() {
    NodeDirectory directory = new NodeDirectory(List.of("a:1"));
    directory.recordList("a:1", createList(3, "a", "a", "b"));

    assertThat(directory.recordList("a:1", createList(1, "a", "a", "c")))
        .containsExactly("a:1", "b:1", "c:1");
    assertThat(directory.recordList("b:1", createList(3, "b", "a", "b")))
        .containsExactly("a:1", "b:1", "c:1");
    assertThat(directory.recordList("a:1", createList(3, "a", "a", "b")))
        .containsExactly("a:1", "b:1");
  }

  @Test
  void addsTheAddressOfAMovedNodeFromAListOfTheSameEpoch() {
    NodeDirectory directory = new NodeDirectory(List.of("a:1", "b:1"));
    directory.recordList("a:1", createList(1, "a", "a", "b"));
    ActiveNodes.Builder list = createList(1, "b", "a", "b").toBuilder();
    list.getNodesBuilder(0).setApiAddress("moved:1");

    assertThat(directory.recordList("b:1", list.build())).containsExactly("a:1", "b:1", "moved:1");
  }

  @Test
  void keepsAForwardedAddressUntilItsNodeLeaves() {
    NodeDirectory directory = new NodeDirectory(List.of("proxy:1", "proxy:2"));

    assertThat(directory.recordList("proxy:1", createList(1, "a", "a", "b")))
        .containsExactly("proxy:1", "proxy:2", "b:1");
    assertThat(directory.recordList("proxy:2", createList(1, "b", "a", "b")))
        .containsExactly("proxy:1", "proxy:2");
    assertThat(directory.recordList("proxy:2", createList(2, "b", "b", "c")))
        .containsExactly("proxy:2", "c:1");
  }

  private static ActiveNodes createList(long epoch, String senderId, String... nodeIds) {
    ActiveNodes.Builder list = ActiveNodes.newBuilder().setEpoch(epoch).setSenderId(senderId);
    for (String nodeId : nodeIds) {
      list.addNodes(NodeAddress.newBuilder().setId(nodeId).setApiAddress(nodeId + ":1"));
    }
    return list.build();
  }
}
