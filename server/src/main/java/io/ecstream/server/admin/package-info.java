/** The calls by which an administrator changes the job and the model, and reads their history. */
package io.ecstream.server.admin;
