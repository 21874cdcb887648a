/** Exact sums and dot products, and scalar and vector kernels that give the same bits. */
package io.ecstream.core.numeric;
