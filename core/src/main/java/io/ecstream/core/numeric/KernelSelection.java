package io.ecstream.core.numeric;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** Chooses the vector kernels only where the JIT compiles them to vector instructions. */
final class KernelSelection {
  static final Kernels PREFERRED = selectKernels();

  private KernelSelection() {}

  private static Kernels selectKernels() {
    boolean usesVectors =
        ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
            && hasOptimizingCompiler()
            && VectorKernels.isHardwareSupported();
    return usesVectors ? new VectorKernels() : new ScalarKernels();
  }

  /** Without C2, the Vector API allocates an object for each operation. */
  private static boolean hasOptimizingCompiler() {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return options.getVMOption("UseCompiler").getValue().equals("true")
        && options.getVMOption("TieredStopAtLevel").getValue().equals("4");
  }
}
