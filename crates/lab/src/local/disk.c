/* Preloaded into each of a lab's nodes, this stands between the server and every call of the C library by which
 * it changes a file. The lab sets the faults in a page of memory that both have mapped (see disk.rs), so while
 * there is none a call costs two more loads. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

struct faults {
    uint32_t hangs;
    uint32_t sync_delay_us;
};

static const struct faults none;
static const volatile struct faults *faults = &none;

__attribute__((constructor)) static void map_faults(void) {
    const char *path = getenv("ONETRIP_LAB_DISK");
    int fd = path ? open(path, O_RDONLY) : -1;
    faults = mmap(NULL, sizeof none, PROT_READ, MAP_SHARED, fd, 0);
    if (faults == MAP_FAILED) {
        faults = &none;
        perror("cannot map the lab's disk faults");
        _exit(1);
    }
    close(fd);
}

/* Sockets and pipes are no disk. Standard output and error stay writable, so that the node can say what is wrong. */
static int is_on_disk(int fd) {
    struct stat file;
    return fd > 2 && fstat(fd, &file) == 0 && (S_ISREG(file.st_mode) || S_ISDIR(file.st_mode));
}

static void wait_while_hung(void) {
    int error = errno;
    while (faults->hangs) usleep(2000);
    errno = error;
}

/* A call waits again on its way out, so that one which was under way when the fault began does not return. */
#define CALL(is_held, delay_us, name, arguments)                   \
    static __typeof__(name) *next;                                 \
    if (!next) next = (__typeof__(name) *)dlsym(RTLD_NEXT, #name); \
    if (faults->hangs && (is_held)) wait_while_hung();             \
    useconds_t delay = delay_us;                                   \
    if (delay) usleep(delay);                                      \
    __auto_type result = next arguments;                           \
    if (faults->hangs && (is_held)) wait_while_hung();             \
    return result;

#define WRITES(type, name, parameters, arguments) type name parameters { CALL(is_on_disk(fd), 0, name, arguments) }
#define PRINTS(type, name, parameters, arguments) \
    type name parameters { CALL(to && is_on_disk(fileno(to)), 0, name, arguments) }
#define SYNCS(name, parameters, arguments) int name parameters { CALL(1, faults->sync_delay_us, name, arguments) }
#define CHANGES(name, parameters, arguments) int name parameters { CALL(1, 0, name, arguments) }
#define OPENS(name, parameters, arguments)                                  \
    int name parameters {                                                   \
        va_list rest;                                                       \
        va_start(rest, flags);                                              \
        int creates = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE;  \
        mode_t mode = creates ? va_arg(rest, mode_t) : 0;                   \
        va_end(rest);                                                       \
        CALL(creates || flags & O_TRUNC, 0, name, arguments)                \
    }

WRITES(ssize_t, write, (int fd, const void *from, size_t n), (fd, from, n))
WRITES(ssize_t, pwrite, (int fd, const void *from, size_t n, off_t at), (fd, from, n, at))
WRITES(ssize_t, pwrite64, (int fd, const void *from, size_t n, off64_t at), (fd, from, n, at))
WRITES(ssize_t, writev, (int fd, const struct iovec *from, int n), (fd, from, n))
WRITES(ssize_t, pwritev, (int fd, const struct iovec *from, int n, off_t at), (fd, from, n, at))
WRITES(ssize_t, pwritev64, (int fd, const struct iovec *from, int n, off64_t at), (fd, from, n, at))
WRITES(int, ftruncate, (int fd, off_t length), (fd, length))
WRITES(int, ftruncate64, (int fd, off64_t length), (fd, length))
WRITES(int, fallocate, (int fd, int mode, off_t at, off_t length), (fd, mode, at, length))
WRITES(int, fallocate64, (int fd, int mode, off64_t at, off64_t length), (fd, mode, at, length))
WRITES(int, posix_fallocate, (int fd, off_t at, off_t length), (fd, at, length))
WRITES(int, posix_fallocate64, (int fd, off64_t at, off64_t length), (fd, at, length))
WRITES(int, sync_file_range, (int fd, off64_t at, off64_t length, unsigned flags), (fd, at, length, flags))
PRINTS(size_t, fwrite, (const void *from, size_t size, size_t n, FILE *to), (from, size, n, to))
PRINTS(int, fflush, (FILE *to), (to))
SYNCS(fsync, (int fd), (fd))
SYNCS(fdatasync, (int fd), (fd))
SYNCS(msync, (void *from, size_t n, int flags), (from, n, flags))
OPENS(open, (const char *path, int flags, ...), (path, flags, mode))
OPENS(open64, (const char *path, int flags, ...), (path, flags, mode))
OPENS(openat, (int dir, const char *path, int flags, ...), (dir, path, flags, mode))
OPENS(openat64, (int dir, const char *path, int flags, ...), (dir, path, flags, mode))
CHANGES(rename, (const char *from, const char *to), (from, to))
CHANGES(link, (const char *from, const char *to), (from, to))
CHANGES(unlink, (const char *path), (path))
CHANGES(unlinkat, (int dir, const char *path, int flags), (dir, path, flags))
CHANGES(mkdir, (const char *path, mode_t mode), (path, mode))
CHANGES(rmdir, (const char *path), (path))
