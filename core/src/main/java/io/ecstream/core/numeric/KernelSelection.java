package io.ecstream.core.numeric;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** Chooses the vector kernels only where the JIT compiles them to vector instructions. */
final class KernelSelection {
  /** Whether packed rows are unpacked, multiplied and packed on the Vector API. */
  static final boolean HAS_VECTORS =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
          && hasOptimizingCompiler()
          && VectorKernels.isHardwareSupported();

  /**
   * A processor sets this property to true. It computes gradients only under light load, where they
   * would not repay the compilation of the other kernels (journal/processor-kernels.md).
   */
  private static final String PRODUCTS_ONLY_PROPERTY = "ecstream.vectors.products_only";

  static final Kernels PREFERRED =
      HAS_VECTORS && !Boolean.getBoolean(PRODUCTS_ONLY_PROPERTY)
          ? new VectorKernels()
          : new ScalarKernels();

  private KernelSelection() {}

  /** Without C2, the Vector API allocates an object for each operation. */
  private static boolean hasOptimizingCompiler() {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return options.getVMOption("UseCompiler").getValue().equals("true")
        && options.getVMOption("TieredStopAtLevel").getValue().equals("4");
  }
}
