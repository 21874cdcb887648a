package io.ecstream.client.receiving;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.ecstream.protocol.v1.SinkPair;
import io.ecstream.protocol.v1.SubscribeResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The newest list of sink pairs that any sink has sent. Until one has, the configured sinks are one
 * pair.
 *
 * <p>A configured address may be that of a proxy. So the configured addresses stand for the listed
 * ones for as long as there is only their pair, unless they are a part of the listed ones. If only
 * some of them are listed, the others may be stale, so the listed ones are used beside them.
 *
 * <p>A sink lists the addresses of its own cluster.yaml, so after a host's replacement two lists of
 * one version can differ. Neither is known to be the newer, so the addresses of both are used. Each
 * address belongs to one pair, and only the sink at that address can change which.
 */
final class SinkDirectory {
  private final List<String> configuredAddresses;
  private List<SinkPair> pairs;
  private List<SinkPair> listedPairs = List.of();
  private long version;
  private boolean usesConfiguredAddresses = true;

  SinkDirectory(List<String> addresses) {
    configuredAddresses = addresses.stream().distinct().toList();
    pairs = List.of(SinkPair.newBuilder().addAllAddresses(configuredAddresses).build());
  }

  List<SinkPair> getPairs() {
    return pairs;
  }

  /** Returns false while no sink has sent a list. Those of release 0.3.0 know no stripes. */
  boolean hasList() {
    return version > 0;
  }

  long getVersion() {
    return version;
  }

  List<String> listAddresses() {
    return pairs.stream().flatMap(pair -> pair.getAddressesList().stream()).toList();
  }

  /** Returns whether {@code response} has changed the pairs. */
  boolean updatePairs(String senderAddress, SubscribeResponse response) {
    if (response.getSinkPairsCount() == 0 || response.getSinkPairsVersion() < version) {
      return false;
    }
    if (response.getSinkPairsVersion() > version) {
      version = response.getSinkPairsVersion();
      listedPairs = response.getSinkPairsList();
    } else {
      List<SinkPair> merged = mergeAddresses(senderAddress, response);
      if (merged.equals(listedPairs)) {
        return false;
      }
      listedPairs = merged;
    }
    SinkPair first = listedPairs.get(0);
    boolean addsAddress =
        first.getAddressesCount() > configuredAddresses.size()
            && first.getAddressesList().containsAll(configuredAddresses);
    usesConfiguredAddresses &=
        listedPairs.size() == 1 && first.getNumber() == response.getSinkPair() && !addsAddress;
    List<SinkPair> previousPairs = pairs;
    pairs = usesConfiguredAddresses ? List.of(applyConfiguredAddresses(first)) : listedPairs;
    return !pairs.equals(previousPairs);
  }

  /**
   * Like {@link #updatePairs}, but also takes a list whose version is not higher. A restore from a
   * backup reuses versions, so they order only the lists of one history.
   */
  boolean replacePairs(String senderAddress, SubscribeResponse response) {
    if (response.getSinkPairsCount() > 0) {
      version = 0;
    }
    return updatePairs(senderAddress, response);
  }

  private List<SinkPair> mergeAddresses(String senderAddress, SubscribeResponse response) {
    Map<String, Integer> numbersByAddress = new LinkedHashMap<>();
    for (SinkPair pair : Iterables.concat(listedPairs, response.getSinkPairsList())) {
      pair.getAddressesList()
          .forEach(address -> numbersByAddress.putIfAbsent(address, pair.getNumber()));
    }
    response.getSinkPairsList().stream()
        .filter(pair -> pair.getAddressesList().contains(senderAddress))
        .forEach(pair -> numbersByAddress.put(senderAddress, pair.getNumber()));
    List<SinkPair> merged = new ArrayList<>();
    for (SinkPair pair : listedPairs) {
      Set<String> addresses =
          Maps.filterValues(numbersByAddress, number -> number == pair.getNumber()).keySet();
      merged.add(pair.toBuilder().clearAddresses().addAllAddresses(addresses).build());
    }
    return merged;
  }

  private SinkPair applyConfiguredAddresses(SinkPair pair) {
    Set<String> addresses = new LinkedHashSet<>(configuredAddresses);
    if (!Collections.disjoint(addresses, pair.getAddressesList())) {
      addresses.addAll(pair.getAddressesList());
    }
    return pair.toBuilder().clearAddresses().addAllAddresses(addresses).build();
  }
}
