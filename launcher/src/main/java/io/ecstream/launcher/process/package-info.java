/** Linux processes that outlive their parent: pid files, signals and file locks. */
package io.ecstream.launcher.process;
