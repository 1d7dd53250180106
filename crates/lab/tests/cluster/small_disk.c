/* Preloaded into a node, this says that its disk has as many bytes free as the file
   $SMALL_DISK/<pid> is long, if there is one. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

int fstatvfs(int fd, struct statvfs *facts) {
    char path[4096];
    struct stat file;
    int failed = ((int (*)(int, struct statvfs *))dlsym(RTLD_NEXT, "fstatvfs"))(fd, facts);
    snprintf(path, sizeof path, "%s/%d", getenv("SMALL_DISK"), getpid());
    if (!failed && stat(path, &file) == 0) facts->f_bavail = file.st_size / facts->f_frsize;
    return failed;
}
