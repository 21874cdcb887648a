package io.ecstream.protocol;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks up host names for nodes and clients without blocking the caller, and keeps the last
 * addresses of each name for the time in which DNS fails. Thread-safe.
 */
public final class HostResolver {
  /** A DNS server that drops queries blocks a lookup for 10 s or more. */
  private static final long LOOKUP_TIMEOUT_MILLIS = 100;

  /** The signature of {@link InetAddress#getAllByName}. */
  interface NameService {
    InetAddress[] lookUpAddresses(String host) throws UnknownHostException;
  }

  /**
   * One query, which all callers share while it runs.
   *
   * @param current every address of the name, or an {@link UnknownHostException}
   * @param currentOrKnown the same, but the last addresses of the name, if it has any, once the
   *     query has failed or has taken 100 ms
   */
  public record Lookup(
      CompletableFuture<List<InetAddress>> current,
      CompletableFuture<List<InetAddress>> currentOrKnown) {}

  private final NameService nameService;
  private final BiConsumer<UnknownHostException, List<InetAddress>> failureListener;
  private final Map<String, Host> hosts = new ConcurrentHashMap<>();
  private final Executor executor = Executors.newCachedThreadPool(HostResolver::createThread);

  /**
   * {@code failureListener} gets the first of a name's consecutive failures, and the last addresses
   * of that name, which may be none.
   */
  public HostResolver(BiConsumer<UnknownHostException, List<InetAddress>> failureListener) {
    this(InetAddress::getAllByName, failureListener);
  }

  HostResolver(
      NameService nameService,
      BiConsumer<UnknownHostException, List<InetAddress>> failureListener) {
    this.nameService = nameService;
    this.failureListener = failureListener;
  }

  /** {@code host} is a name or an IP literal. */
  public Lookup startLookup(String host) {
    return hosts.computeIfAbsent(host, Host::new).startLookup();
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "ecstream-resolver");
    thread.setDaemon(true);
    return thread;
  }

  private final class Host {
    private final String name;
    private List<InetAddress> knownAddresses = List.of();
    private @Nullable Lookup runningLookup;
    private boolean isFailing;

    Host(String name) {
      this.name = name;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // It returns its receiver.
    synchronized Lookup startLookup() {
      if (runningLookup != null) {
        return runningLookup;
      }
      Lookup lookup = new Lookup(new CompletableFuture<>(), new CompletableFuture<>());
      if (!knownAddresses.isEmpty()) {
        lookup
            .currentOrKnown()
            .completeOnTimeout(knownAddresses, LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      }
      runningLookup = lookup;
      executor.execute(() -> runLookup(lookup));
      return lookup;
    }

    private void runLookup(Lookup lookup) {
      try {
        List<InetAddress> addresses = List.of(nameService.lookUpAddresses(name));
        recordSuccess(addresses);
        lookup.current().complete(addresses);
        lookup.currentOrKnown().complete(addresses);
      } catch (UnknownHostException failure) {
        List<InetAddress> addresses = recordFailure(failure);
        lookup.current().completeExceptionally(failure);
        if (addresses.isEmpty()) {
          lookup.currentOrKnown().completeExceptionally(failure);
        } else {
          lookup.currentOrKnown().complete(addresses);
        }
      }
    }

    private synchronized void recordSuccess(List<InetAddress> addresses) {
      runningLookup = null;
      knownAddresses = addresses;
      isFailing = false;
    }

    /** Returns the known addresses. */
    private synchronized List<InetAddress> recordFailure(UnknownHostException failure) {
      runningLookup = null;
      if (!isFailing) {
        isFailing = true;
        failureListener.accept(failure, knownAddresses);
      }
      return knownAddresses;
    }
  }
}
