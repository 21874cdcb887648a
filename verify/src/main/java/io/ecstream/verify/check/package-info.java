/** Checks results against the uncoded run, and names each invariant. */
package io.ecstream.verify.check;
