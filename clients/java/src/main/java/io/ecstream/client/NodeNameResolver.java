package io.ecstream.client;

import com.google.common.net.UrlEscapers;
import io.ecstream.protocol.HostResolver;
import io.grpc.ChannelCredentials;
import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import io.grpc.Status;
import io.grpc.StatusOr;
import io.grpc.netty.NettyChannelBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a gRPC channel every address of a node's host name. gRPC's own resolver would cache them
 * for 30 s, and discard them after a failed lookup. All methods run in the channel's
 * synchronization context.
 */
final class NodeNameResolver extends NameResolver {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeNameResolver.class);
  private static final String SCHEME = "ecstream";
  private static final Args.Key<Boolean> USES_KNOWN_ADDRESSES =
      Args.Key.create("usesKnownAddresses");

  /** Shared by all clients, so that one that opens during a DNS outage has addresses. */
  private static final HostResolver RESOLVER = new HostResolver(NodeNameResolver::logFailure);

  static {
    NameResolverRegistry.getDefaultRegistry().register(new Provider());
  }

  private final URI address;
  private final Args arguments;
  private @Nullable Listener2 listener;
  private Set<InetAddress> reportedAddresses = Set.of();
  private boolean isResolving;

  private NodeNameResolver(URI address, Args arguments) {
    this.address = address;
    this.arguments = arguments;
  }

  /**
   * Returns a builder of a channel to {@code address}, which is {@code host:port}.
   *
   * @param usesKnownAddresses whether the channel dials the last addresses of the host while DNS
   *     fails
   */
  static NettyChannelBuilder createChannelBuilder(
      String address, ChannelCredentials credentials, boolean usesKnownAddresses) {
    // The address is the path of a URI, where the brackets of an IPv6 literal must be escaped.
    String target = SCHEME + ":///" + UrlEscapers.urlPathSegmentEscaper().escape(address);
    return NettyChannelBuilder.forTarget(target, credentials)
        .setNameResolverArg(USES_KNOWN_ADDRESSES, usesKnownAddresses);
  }

  @Override
  public String getServiceAuthority() {
    return address.getAuthority();
  }

  @Override
  public void start(Listener2 listener) {
    this.listener = listener;
    refresh();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  public void refresh() {
    if (isResolving) {
      return;
    }
    isResolving = true;
    HostResolver.Lookup lookup = RESOLVER.startLookup(address.getHost());
    boolean usesKnownAddresses = Objects.requireNonNull(arguments.getArg(USES_KNOWN_ADDRESSES));
    (usesKnownAddresses ? lookup.currentOrKnown() : lookup.current())
        .whenCompleteAsync(this::reportResult, arguments.getSynchronizationContext());
  }

  @Override
  public void shutdown() {
    listener = null;
  }

  private void reportResult(@Nullable List<InetAddress> addresses, @Nullable Throwable failure) {
    isResolving = false;
    if (listener == null) {
      return;
    }
    StatusOr<List<EquivalentAddressGroup>> result;
    if (addresses == null) {
      reportedAddresses = Set.of();
      result =
          StatusOr.fromStatus(
              Status.UNAVAILABLE
                  .withDescription("cannot resolve the host name " + address.getHost())
                  .withCause(failure));
    } else if (reportedAddresses.equals(Set.copyOf(addresses))) {
      // A report could restart the connection attempts at the first address.
      return;
    } else {
      reportedAddresses = Set.copyOf(addresses);
      result = StatusOr.fromValue(addresses.stream().map(this::createAddressGroup).toList());
    }
    listener.onResult2(ResolutionResult.newBuilder().setAddressesOrError(result).build());
  }

  private EquivalentAddressGroup createAddressGroup(InetAddress hostAddress) {
    int port = address.getPort() < 0 ? arguments.getDefaultPort() : address.getPort();
    return new EquivalentAddressGroup(new InetSocketAddress(hostAddress, port));
  }

  /** Without known addresses, the calls fail with the cause. */
  private static void logFailure(UnknownHostException failure, List<InetAddress> knownAddresses) {
    if (!knownAddresses.isEmpty()) {
      LOGGER.warn(
          "The DNS lookup failed ({}); the last addresses are {}",
          failure.getMessage(),
          knownAddresses);
    }
  }

  private static final class Provider extends NameResolverProvider {
    @Override
    public @Nullable NameResolver newNameResolver(URI target, Args arguments) {
      if (!SCHEME.equals(target.getScheme())) {
        return null;
      }
      String hostPort = target.getPath().substring(1);
      URI address = URI.create("//" + hostPort);
      if (address.getHost() == null) {
        throw new IllegalArgumentException("expected host:port, found '" + hostPort + "'");
      }
      return new NodeNameResolver(address, arguments);
    }

    @Override
    public String getDefaultScheme() {
      return SCHEME;
    }

    @Override
    protected boolean isAvailable() {
      return true;
    }

    /** The lowest priority, so that the application's other channels keep their resolver. */
    @Override
    protected int priority() {
      return 0;
    }
  }
}
