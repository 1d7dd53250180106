/* Preloaded into a node, this makes its disk misbehave while the file $BAD_DISK/<pid>.<fault> exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int has(const char *fault) {
    char flag[4096];
    snprintf(flag, sizeof flag, "%s/%d.%s", getenv("BAD_DISK"), getpid(), fault);
    return access(flag, F_OK) == 0;
}

static int sync_fails(void) {
    while (has("sync-hangs")) usleep(10000);
    return has("sync-fails");
}

/* While "drafts-full" exists, a draft of the node file finds no room, and makes that file longer. */
static int is_refused_draft(int fd) {
    char link[4096], path[4096] = "";
    struct stat flag;
    if (!has("drafts-full")) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/node.new")) return 0;
    snprintf(path, sizeof path, "%s/%d.drafts-full", getenv("BAD_DISK"), getpid());
    return stat(path, &flag) == 0 && truncate(path, flag.st_size + 1) == 0;
}

/* Standard output and error stay writable, so that the node can say what is wrong. */
static int is_full(int fd) {
    struct stat file;
    return fd > 2 && fstat(fd, &file) == 0 && S_ISREG(file.st_mode) && (has("full") || is_refused_draft(fd));
}

/* A file with the sticky bit has a bad first sector. */
static int read_fails(int fd, off_t at) {
    struct stat file;
    return fstat(fd, &file) == 0 && (file.st_mode & S_ISVTX) && at < 512;
}

#define FAIL_IF(condition, error, type, name, parameters, arguments) \
    type name parameters {                                           \
        if (condition) return errno = error, -1;                     \
        return ((type(*) parameters)dlsym(RTLD_NEXT, #name))arguments; \
    }

FAIL_IF(sync_fails(), EIO, int, fsync, (int fd), (fd))
FAIL_IF(sync_fails(), EIO, int, fdatasync, (int fd), (fd))
FAIL_IF(is_full(fd), ENOSPC, ssize_t, write, (int fd, const void *from, size_t n), (fd, from, n))
FAIL_IF(is_full(fd), ENOSPC, ssize_t, pwrite, (int fd, const void *from, size_t n, off_t at), (fd, from, n, at))
FAIL_IF(is_full(fd), ENOSPC, ssize_t, pwrite64, (int fd, const void *from, size_t n, off64_t at), (fd, from, n, at))
FAIL_IF(read_fails(fd, at), EIO, ssize_t, pread, (int fd, void *into, size_t n, off_t at), (fd, into, n, at))
FAIL_IF(read_fails(fd, at), EIO, ssize_t, pread64, (int fd, void *into, size_t n, off64_t at), (fd, into, n, at))
