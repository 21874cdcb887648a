package io.ecstream.config;

/** The optional HTTP request header that names the expected node. Any other node answers 421. */
public final class TargetHeader {
  public static final String NAME = "Ecstream-Target";

  private TargetHeader() {}

  public static String formatValue(String clusterId, String nodeId) {
    return clusterId + "/" + nodeId;
  }
}
