package io.ecstream.launcher;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The cores and the memory that this process and its children may use together. */
public record ResourceLimits(int coreCount, long memoryMib) {
  /** Returns the limits of the container or control group, if any, else those of the host. */
  public static ResourceLimits readCurrent() {
    return new ResourceLimits(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
            >> 20);
  }
}
