package io.ecstream.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  private static final String HOST = "node.test";

  private final List<List<InetAddress>> reportedAddresses = new CopyOnWriteArrayList<>();

  /** The answer of the name service, which fails if the list is empty. */
  private volatile CompletableFuture<List<InetAddress>> answer = new CompletableFuture<>();

  private final HostResolver resolver =
      new HostResolver(this::lookUpAddresses, (failure, known) -> reportedAddresses.add(known));

  @Test
  void aFailedLookupYieldsTheLastAddressesAndIsReportedOncePerOutage() throws Exception {
    List<InetAddress> first = List.of(createAddress(2), createAddress(3));
    List<InetAddress> second = List.of(createAddress(4));

    assertThat(resolveHost(first)).isEqualTo(first);
    assertThat(resolveHost(List.of())).isEqualTo(first);
    assertThat(resolveHost(List.of())).isEqualTo(first);
    resolveHost(second);
    assertThat(resolveHost(List.of())).isEqualTo(second);

    assertThat(reportedAddresses).containsExactly(first, second);
  }

  @Test
  void aBlockedLookupIsSharedAndYieldsTheLastAddresses() throws Exception {
    List<InetAddress> known = resolveHost(List.of(createAddress(2)));
    answer = new CompletableFuture<>();

    HostResolver.Lookup lookup = resolver.startLookup(HOST);

    assertThat(lookup.currentOrKnown().join()).isEqualTo(known);
    assertThat(resolver.startLookup(HOST)).isSameAs(lookup);
    answer.complete(List.of(createAddress(3)));
    assertThat(lookup.current().join()).containsExactly(createAddress(3));
    assertThat(resolveHost(List.of())).containsExactly(createAddress(3));
  }

  @Test
  void aNameWithoutKnownAddressesFails() {
    assertThatThrownBy(() -> resolveHost(List.of())).hasCauseInstanceOf(UnknownHostException.class);
    assertThat(reportedAddresses).containsExactly(List.of());
  }

  /** Returns the addresses that a caller gets if the name service answers {@code addresses}. */
  private List<InetAddress> resolveHost(List<InetAddress> addresses) {
    answer = CompletableFuture.completedFuture(addresses);
    HostResolver.Lookup lookup = resolver.startLookup(HOST);
    lookup.current().exceptionally(failure -> List.of()).join();
    return lookup.currentOrKnown().join();
  }

  private InetAddress[] lookUpAddresses(String host) throws UnknownHostException {
    List<InetAddress> addresses = answer.join();
    if (addresses.isEmpty()) {
      throw new UnknownHostException(host);
    }
    return addresses.toArray(InetAddress[]::new);
  }

  private static InetAddress createAddress(int lastByte) throws UnknownHostException {
    return InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) lastByte});
  }
}
