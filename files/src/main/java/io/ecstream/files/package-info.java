/** Durability of ordinary files, for the configuration, the storage and the commands. */
package io.ecstream.files;
