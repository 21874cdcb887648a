// A disk image in memory with a volatile write cache, as a FUSE file for a loop device.
// The nodes write with O_DIRECT, so dropping only the page cache would lose none of their writes.
//
//   volatile_disk SIZE_BYTES MOUNT_FILE
//
// SIGUSR1 cuts the power: later writes are still readable, so that the file system can be
// unmounted, but no sync has an effect. Extended attributes, whose values are decimal numbers:
//
//   user.sync_micros       Sets the duration of a sync.
//   user.discard_percent   Discards the writes after the cut, and this share of the blocks that were
//                          unsynced at the cut. Prints their number, and restores the power.
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fuse.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { BLOCK_BYTES = 4096 };

struct undo_record {
  struct undo_record *previous;
  off_t offset;
  int is_after_cut;
  char content[BLOCK_BYTES];
};

static char *image;
static off_t image_bytes;
static struct undo_record *last_record;
static long sync_micros;
static volatile sig_atomic_t is_power_cut;

static void cut_power(int signal_number) { is_power_cut = 1; }

static int get_attributes(const char *path, struct stat *status, struct fuse_file_info *file) {
  *status = (struct stat){.st_mode = S_IFREG | 0600, .st_nlink = 1, .st_size = image_bytes};
  return 0;
}

static int open_image(const char *path, struct fuse_file_info *file) {
  file->direct_io = 1;
  return 0;
}

static int read_image(const char *path, char *data, size_t size, off_t offset,
                      struct fuse_file_info *file) {
  if (offset + (off_t)size > image_bytes) return -EINVAL;
  memcpy(data, image + offset, size);
  return size;
}

static int write_image(const char *path, const char *data, size_t size, off_t offset,
                       struct fuse_file_info *file) {
  off_t end = offset + size;
  if (end > image_bytes) return -ENOSPC;
  for (off_t block = offset / BLOCK_BYTES * BLOCK_BYTES; block < end; block += BLOCK_BYTES) {
    struct undo_record *record = malloc(sizeof *record);
    if (!record) return -ENOMEM;
    record->previous = last_record;
    record->offset = block;
    record->is_after_cut = is_power_cut;
    memcpy(record->content, image + block, BLOCK_BYTES);
    last_record = record;
  }
  memcpy(image + offset, data, size);
  return size;
}

// Empties the undo log. Returns the number of discarded blocks that were written before the cut.
static long settle_writes(long discard_percent) {
  long discarded_count = 0;
  while (last_record) {
    struct undo_record *record = last_record;
    if (record->is_after_cut || random() % 100 < discard_percent) {
      memcpy(image + record->offset, record->content, BLOCK_BYTES);
      discarded_count += !record->is_after_cut;
    }
    last_record = record->previous;
    free(record);
  }
  return discarded_count;
}

static int sync_image(const char *path, int is_data_only, struct fuse_file_info *file) {
  if (!is_power_cut) usleep(sync_micros);
  if (!is_power_cut) settle_writes(0);
  return 0;
}

static int set_attribute(const char *path, const char *name, const char *value, size_t size,
                         int flags) {
  long number = 0;
  for (size_t index = 0; index < size; index++) number = number * 10 + value[index] - '0';
  if (strcmp(name, "user.sync_micros") == 0) {
    sync_micros = number;
  } else if (strcmp(name, "user.discard_percent") == 0) {
    dprintf(STDOUT_FILENO, "%ld\n", settle_writes(number));
    is_power_cut = 0;
  } else {
    return -ENOTSUP;
  }
  return 0;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 3) return EXIT_FAILURE;
  image_bytes = atoll(arguments[1]);
  int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  image = mmap(NULL, image_bytes, PROT_READ | PROT_WRITE, flags, -1, 0);
  if (image == MAP_FAILED) return EXIT_FAILURE;
  srandom(getpid());
  signal(SIGUSR1, cut_power);
  struct fuse_operations operations = {.getattr = get_attributes,
                                       .open = open_image,
                                       .read = read_image,
                                       .write = write_image,
                                       .fsync = sync_image,
                                       .setxattr = set_attribute};
  // In the foreground, on one thread.
  char *options[] = {arguments[0], "-f", "-s", arguments[2]};
  return fuse_main(4, options, &operations, NULL);
}
