/** The forms in which nodes store and exchange events. */
package io.ecstream.server.payload;
