package io.ecstream.client;

import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.NodeAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The addresses of the active nodes of one role, from the configuration and the nodes' own lists. A
 * configured address may be a proxy or a forwarded port, so it is kept until it is known to belong
 * to a node that has left, and is preferred to the address that its node advertises.
 *
 * <p>A list whose epoch is not the highest may be from a lagging node or from a restored cluster,
 * and one of the same epoch may have the address of a moved node. So such a list removes no node,
 * and its nodes are used until its sender's next list or a higher epoch.
 */
final class NodeDirectory {
  private final List<String> configuredAddresses;
  private final Map<String, String> idsByAddress = new HashMap<>();
  private final Map<String, NodeAddress> nodesById = new HashMap<>();

  /** By the address that reaches a node: the address that this node lists for itself. */
  private final Map<String, String> advertisedAddresses = new HashMap<>();

  /** By sender address: the last list that was received after {@link #latestList}. */
  private final Map<String, ActiveNodes> otherLists = new LinkedHashMap<>();

  private ActiveNodes latestList = ActiveNodes.getDefaultInstance();

  NodeDirectory(List<String> configuredAddresses) {
    this.configuredAddresses = configuredAddresses;
  }

  /** Returns the addresses to use from now on: the configured ones first, in their order. */
  List<String> recordList(String senderAddress, ActiveNodes list) {
    if (list.getEpoch() > latestList.getEpoch()) {
      latestList = list;
      otherLists.clear();
    } else {
      otherLists.put(senderAddress, list);
    }
    if (list.getEpoch() > 0) {
      idsByAddress.put(senderAddress, list.getSenderId());
    }
    for (NodeAddress node : list.getNodesList()) {
      idsByAddress.put(node.getApiAddress(), node.getId());
      nodesById.put(node.getId(), node);
      if (node.getId().equals(list.getSenderId())) {
        advertisedAddresses.put(senderAddress, node.getApiAddress());
      }
    }
    return listAddresses();
  }

  /** Returns the node that {@code address} reaches, or an empty message if that is unknown. */
  NodeAddress findNode(String address) {
    return nodesById.getOrDefault(
        idsByAddress.getOrDefault(address, ""), NodeAddress.getDefaultInstance());
  }

  private List<String> listAddresses() {
    List<NodeAddress> nodes = new ArrayList<>(latestList.getNodesList());
    otherLists.values().forEach(list -> nodes.addAll(list.getNodesList()));
    List<String> activeIds = nodes.stream().map(NodeAddress::getId).toList();
    Set<String> addresses = new LinkedHashSet<>();
    Set<String> replacedAddresses = new HashSet<>();
    for (String address : configuredAddresses) {
      String nodeId = idsByAddress.get(address);
      if (nodeId == null || activeIds.contains(nodeId)) {
        addresses.add(address);
        replacedAddresses.add(advertisedAddresses.getOrDefault(address, address));
      }
    }
    nodes.stream()
        .map(NodeAddress::getApiAddress)
        .filter(address -> !replacedAddresses.contains(address))
        .forEach(addresses::add);
    return List.copyOf(addresses);
  }
}
