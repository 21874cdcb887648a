package io.ecstream.config;

import java.security.Security;

/** The DNS caches of a node's or command's JVM. A restarted peer can have a new IP address. */
public final class DnsCache {
  /** The JDK's defaults are 30 s, and 10 s for a failed lookup. */
  private static final String TTL_SECONDS = "1";

  private DnsCache() {}

  /** Call before the first lookup, at which the JDK reads the properties. */
  public static void limitTimeToLive() {
    Security.setProperty("networkaddress.cache.ttl", TTL_SECONDS);
    Security.setProperty("networkaddress.cache.negative.ttl", TTL_SECONDS);
  }
}
