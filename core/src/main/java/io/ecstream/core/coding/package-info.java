/**
 * The exact erasure code. {@code ErasureCode} encodes parity, {@code PieceProducts} multiplies a
 * piece by the weights, and {@code ErasureCode} decodes the margins from any k products.
 */
package io.ecstream.core.coding;
