package io.ecstream.server.runtime;

/**
 * The versions that a cluster can commit. The committed one, not the build, selects the rules of
 * the log, the messages and the stored formats.
 */
public final class ClusterVersion {
  /** Release 0.5.0. */
  public static final int V5 = 5;

  private ClusterVersion() {}
}
