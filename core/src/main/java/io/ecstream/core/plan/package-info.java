/** The dependence between predictions and updates, and the choice of where updates run. */
package io.ecstream.core.plan;
