package io.ecstream.cli.kafka;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The mixin that serves a connector's health and metrics. */
final class MonitoringOption {
  @Option(
      names = "--http-address",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Serve /health and /metrics there, without TLS.")
  private @Nullable InetSocketAddress address;

  static PrometheusMeterRegistry createRegistry(String command, String topic) {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    registry.config().commonTags("command", command, "topic", topic);
    return registry;
  }

  static Counter registerInvalidRecords(MeterRegistry registry) {
    return Counter.builder("ecstream.kafka.invalid.records")
        .description("Invalid records that this process has skipped")
        .register(registry);
  }

  /** Returns null without the option. */
  @Nullable ConnectorMonitor startMonitor(
      PrometheusMeterRegistry registry, ConnectorMonitor.Probe probe) throws IOException {
    if (address == null) {
      return null;
    }
    try {
      return new ConnectorMonitor(address, registry, probe);
    } catch (IOException e) {
      throw new IOException(
          "cannot listen on --http-address %s:%d"
              .formatted(address.getHostString(), address.getPort()),
          e);
    }
  }

  static final class AddressConverter implements ITypeConverter<InetSocketAddress> {
    @Override
    public InetSocketAddress convert(String text) {
      try {
        HostAndPort address = HostAndPort.fromString(text);
        return new InetSocketAddress(address.getHost(), address.getPort());
      } catch (IllegalArgumentException | IllegalStateException _) {
        throw new TypeConversionException(
            "expected HOST:PORT, such as 0.0.0.0:9400; found '%s'".formatted(text));
      }
    }
  }
}
