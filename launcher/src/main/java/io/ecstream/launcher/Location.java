package io.ecstream.launcher;

import io.ecstream.config.HostPort;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A host and its zone, which is null in a cluster without zones. */
public record Location(String host, @Nullable String zone) {
  public Location {
    host = HostPort.stripBrackets(host);
  }

  boolean isInZoneOf(Location other) {
    return Objects.equals(zone, other.zone);
  }
}
