/**
 * The deterministic mathematics, without I/O. This package warms up the kernels of its subpackages.
 */
package io.ecstream.core;
