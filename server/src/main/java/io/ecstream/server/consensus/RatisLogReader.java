package io.ecstream.server.consensus;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.ecstream.server.runtime.Checksums;
import io.ecstream.server.wire.RaftEntry;
import io.ecstream.server.wire.RaftSnapshot;
import io.ecstream.server.wire.RatisEntry;
import io.ecstream.server.wire.RatisSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the Apache Ratis files of releases 0.2.0 and 0.3.0 (docs/internals/formats.md). Ratis
 * counts entries from 0, so every index increases by 1. Damage yields a prefix of the log, which
 * admission handles.
 */
final class RatisLogReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisLogReader.class);
  private static final Pattern SNAPSHOT_NAME = Pattern.compile("snapshot\\.(\\d+)_(?<index>\\d+)");
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_)?(?<index>\\d+)(?:-\\d+)?");
  private static final Pattern TERM_LINE = Pattern.compile("(?m)^term=(\\d{1,18})$");
  private static final int SEGMENT_HEADER_BYTES = "RaftLog1".length();

  private RatisLogReader() {}

  static RaftLog readLog(Path groupDirectory) throws IOException {
    RaftLog log = new RaftLog();
    readSnapshot(groupDirectory.resolve("sm"), log);
    Path logDirectory = groupDirectory.resolve("current");
    List<RatisEntry> entries = new ArrayList<>();
    for (MatchResult name : matchFileNames(logDirectory, SEGMENT_NAME)) {
      readSegment(logDirectory.resolve(name.group()), entries);
    }
    appendEntries(entries, log);
    // The file has no checksum and may be empty; admission covers a forgotten term and vote.
    Path termFile = logDirectory.resolve("raft-meta");
    Matcher termLine =
        TERM_LINE.matcher(Files.exists(termFile) ? Files.readString(termFile, ISO_8859_1) : "");
    long storedTerm = termLine.find() ? Long.parseLong(termLine.group(1)) : 0;
    log.setVote(Math.max(storedTerm, log.getLastPosition().term()), "");
    return log;
  }

  /** Takes the newest snapshot that matches its MD5 file. */
  @SuppressWarnings("deprecation") // The stored checksum is MD5.
  private static void readSnapshot(Path directory, RaftLog log) throws IOException {
    for (MatchResult name : matchFileNames(directory, SNAPSHOT_NAME).reversed()) {
      Path file = directory.resolve(name.group());
      Path checksumFile = directory.resolve(name.group() + ".md5");
      byte[] content = Files.readAllBytes(file);
      if (Files.exists(checksumFile)
          && Files.readString(checksumFile, ISO_8859_1)
              .startsWith(Hashing.md5().hashBytes(content).toString())) {
        RatisSnapshot snapshot = RatisSnapshot.parseFrom(content);
        LogPosition position = new LogPosition(Long.parseLong(name.group(1)), getIndex(name) + 1);
        log.replaceWithSnapshot(
            RaftSnapshot.newBuilder()
                .setPosition(position.toMessage())
                .setEntryCount(snapshot.getEntryCount())
                .setState(snapshot.getState())
                .build());
        return;
      }
      LOGGER.warn("Ignoring {}: its MD5 file is missing or differs", file);
    }
  }

  /** Each entry is a varint length, a {@link RatisEntry}, and the CRC-32C of both. */
  private static void readSegment(Path file, List<RatisEntry> entries) throws IOException {
    ByteString bytes = ByteString.copyFrom(Files.readAllBytes(file));
    CodedInputStream input = bytes.newCodedInput();
    try {
      input.skipRawBytes(SEGMENT_HEADER_BYTES);
      while (!input.isAtEnd() && bytes.byteAt(input.getTotalBytesRead()) != 0) {
        int start = input.getTotalBytesRead();
        ByteString body = input.readBytes();
        int checksum = Checksums.computeCrc32c(bytes.substring(start, input.getTotalBytesRead()));
        if (Integer.reverseBytes(input.readRawLittleEndian32()) != checksum) {
          throw new InvalidProtocolBufferException("wrong checksum at byte " + start);
        }
        entries.add(RatisEntry.parseFrom(body));
      }
    } catch (InvalidProtocolBufferException e) {
      LOGGER.warn("Ignoring the end of {}, which is torn or damaged: {}", file, e.getMessage());
    }
  }

  /** Appends the entries after the snapshot, up to a gap or an entry of another history. */
  private static void appendEntries(List<RatisEntry> entries, RaftLog log) {
    for (RatisEntry entry : entries) {
      LogPosition position = new LogPosition(entry.getTerm(), entry.getIndex() + 1);
      if (position.index() > log.getLastIndex() + 1
          || log.getLastPosition().conflictsWith(position)) {
        return;
      }
      if (position.index() > log.getLastIndex()) {
        RaftEntry.Builder converted = RaftEntry.newBuilder().setTerm(entry.getTerm());
        if (entry.hasSubmission()) {
          converted.setContent(entry.getSubmission().getContent());
        }
        log.appendEntry(converted.build());
      }
    }
  }

  /** Returns the matching names in the order of their indexes. */
  private static List<MatchResult> matchFileNames(Path directory, Pattern pattern)
      throws IOException {
    if (Files.notExists(directory)) {
      return List.of();
    }
    return MoreFiles.listFiles(directory).stream()
        .map(path -> pattern.matcher(path.toFile().getName()))
        .filter(Matcher::matches)
        .map(Matcher::toMatchResult)
        .sorted(Comparator.comparingLong(RatisLogReader::getIndex))
        .toList();
  }

  private static long getIndex(MatchResult name) {
    return Long.parseLong(name.group("index"));
  }
}
