/** The requests and results that clients recorded, and the check of their order. */
package io.ecstream.verify.history;
