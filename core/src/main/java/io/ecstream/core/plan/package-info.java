/**
 * Decides where the model updates run. An update depends on the preceding one, and a prediction
 * only on an immutable model version, so the updates alone are serial.
 */
package io.ecstream.core.plan;
