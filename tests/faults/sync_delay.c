/* A preloaded library. While the file SYNC_DELAY_DIRECTORY/PROCESS_GROUP_ID exists, each fsync and fdatasync of that
 * process group waits one millisecond per byte of the file. */
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { POLL_INTERVAL_MS = 10 };

static int call_after_delay(long system_call, int descriptor) {
    char path[PATH_MAX];
    struct stat status;
    snprintf(path, sizeof path, "%s/%d", SYNC_DELAY_DIRECTORY, getpgrp());
    for (off_t elapsed_ms = 0; !stat(path, &status) && elapsed_ms < status.st_size; elapsed_ms += POLL_INTERVAL_MS)
        usleep(1000 * POLL_INTERVAL_MS);
    return syscall(system_call, descriptor);
}

int fsync(int descriptor) { return call_after_delay(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return call_after_delay(SYS_fdatasync, descriptor); }
