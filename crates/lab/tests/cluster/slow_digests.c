// Slows down the reads of the threads that hash shards, so that a small shard stands for a large one.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

ssize_t pread64(int fd, void *into, size_t bytes, off64_t at) {
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    if (strcmp(thread, "digest") == 0) usleep(bytes < 500000 ? bytes : 500000);
    return ((ssize_t(*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, into, bytes, at);
}
