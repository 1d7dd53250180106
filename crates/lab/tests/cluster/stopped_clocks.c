/* Preloaded into a node, this sets its clocks back. The file $STOPPED_CLOCKS/<pid> has a number of
 * nanoseconds for each clock's id. It may change only while the process is stopped. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL
#define NEXT(name) static __typeof__(name) *next; if (!next) next = dlsym(RTLD_NEXT, #name)

static const int64_t nothing[CLOCK_BOOTTIME + 1];
static const volatile int64_t *lost = nothing;

__attribute__((constructor)) static void map_file(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", getenv("STOPPED_CLOCKS"), getpid());
    int file = open(path, O_RDWR | O_CREAT | O_TRUNC, 0600);
    if (file < 0 || ftruncate(file, sizeof nothing)) abort();
    lost = mmap(NULL, sizeof nothing, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

static struct timespec add(struct timespec time, int64_t ns) {
    ns += time.tv_nsec;
    int64_t seconds = ns / SECOND - (ns % SECOND < 0);
    return (struct timespec){time.tv_sec + seconds, ns - seconds * SECOND};
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    NEXT(clock_gettime);
    if (clock < 0 || clock > CLOCK_BOOTTIME) return next(clock, now);
    /* The process may be stopped between the two readings. */
    for (;;) {
        int64_t ns = lost[clock];
        int result = next(clock, now);
        *now = add(*now, -ns);
        if (ns == lost[clock]) return result;
    }
}

/* Rust's threads wait until a time on the monotonic clock, which the kernel must get as its own. */
long syscall(long number, ...) {
    NEXT(syscall);
    long args[6];
    struct timespec until;
    va_list rest;
    va_start(rest, number);
    for (int i = 0; i < 6; i++) args[i] = va_arg(rest, long);
    va_end(rest);
    if (number == SYS_futex && ((int)args[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && args[3]) {
        until = add(*(struct timespec *)args[3], lost[CLOCK_MONOTONIC]);
        args[3] = (long)&until;
    }
    return next(number, args[0], args[1], args[2], args[3], args[4], args[5]);
}
