// Preloaded into a node, this delays each of its syncs by as many microseconds as the file named by
// TIDEWATER_SYNC_DELAY is long. The length can be changed at any time, and is read in one system call.

#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int delayed(long call, int descriptor) {
    const char *path = getenv("TIDEWATER_SYNC_DELAY");
    struct stat file;
    if (path && stat(path, &file) == 0 && file.st_size > 0) {
        usleep((useconds_t)file.st_size);
    }
    return (int)syscall(call, descriptor);
}

int fsync(int descriptor) { return delayed(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return delayed(SYS_fdatasync, descriptor); }
