/* Preloaded into a node, this adds the seconds in the file $WRONG_CLOCK/<pid> to its wall clock. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now), error = errno;
    if (result == 0 && clock == CLOCK_REALTIME) {
        char path[4096], seconds[32] = {0};
        snprintf(path, sizeof path, "%s/%d", getenv("WRONG_CLOCK"), getpid());
        int file = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY);
        if (file >= 0) {
            if (syscall(SYS_read, file, seconds, sizeof seconds - 1) > 0) now->tv_sec += atol(seconds);
            syscall(SYS_close, file);
        }
    }
    errno = error;
    return result;
}
