// A preloaded library that kills its process just before sync number $KILL_AT_SYNC, counted from 1.

#define _GNU_SOURCE
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int syncs;

static int sync_or_die(long call, int file) {
  if (++syncs == atoi(getenv("KILL_AT_SYNC"))) raise(SIGKILL);
  return (int)syscall(call, file);
}

int fsync(int file) { return sync_or_die(SYS_fsync, file); }

int fdatasync(int file) { return sync_or_die(SYS_fdatasync, file); }
