package io.ecstream.server.security;

import com.google.common.base.Ascii;
import io.ecstream.config.certificates.ClientScope;
import io.grpc.Context;
import io.grpc.Status;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The producer ids and subscriptions that one gRPC call may use.
 *
 * @param name that of its certificate
 * @param scope null if it may use all of them
 */
public record Caller(String name, @Nullable ClientScope scope) {
  private static final Context.Key<Caller> KEY =
      Context.keyWithDefault("caller", new Caller("", null));

  /** Returns the caller of the call that this thread handles. */
  public static Caller getCurrent() {
    return KEY.get();
  }

  Context createContext() {
    return Context.current().withValue(KEY, this);
  }

  /** Returns OK, or PERMISSION_DENIED with what the certificate permits. */
  public Status checkProducer(String producerId) {
    return scope == null || scope.permitsProducer(producerId)
        ? Status.OK
        : Status.PERMISSION_DENIED.withDescription(
            "the certificate '%s' does not permit the producer id '%s'; it permits the ids %s and the prefixes %s"
                .formatted(
                    name,
                    truncateText(producerId),
                    formatEntries(scope.producerIds()),
                    formatEntries(scope.producerPrefixes())));
  }

  /** Returns OK, or PERMISSION_DENIED with what the certificate permits. */
  public Status checkSubscription(String subscription) {
    return scope == null || permitsSubscription(subscription)
        ? Status.OK
        : Status.PERMISSION_DENIED.withDescription(
            "the certificate '%s' does not permit the subscription '%s'; it permits %s"
                .formatted(name, truncateText(subscription), formatEntries(scope.subscriptions())));
  }

  public boolean permitsSubscription(String subscription) {
    return scope == null || scope.permitsSubscription(subscription);
  }

  private static String formatEntries(Set<String> entries) {
    return truncateText(new TreeSet<>(entries).toString());
  }

  /** A description must fit into the 8 KiB of trailers that a client accepts, percent-encoded. */
  private static String truncateText(String text) {
    return Ascii.truncate(text, 200, "...");
  }
}
