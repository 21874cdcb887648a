package io.ecstream.launcher.process;

/** The signals that the launcher sends, with their numbers on Linux for x86-64 and AArch64. */
public enum Signal {
  KILL(9),
  TERM(15),
  CONT(18),
  STOP(19);

  final int number;

  Signal(int number) {
    this.number = number;
  }
}
