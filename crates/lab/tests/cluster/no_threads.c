// Gives no thread while the file that NO_THREADS names exists, as at a limit on tasks.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

int pthread_create(pthread_t *thread, const pthread_attr_t *settings, void *(*run)(void *), void *argument) {
    const char *file = getenv("NO_THREADS");
    if (file && access(file, F_OK) == 0) return EAGAIN;
    return ((typeof(pthread_create) *)dlsym(RTLD_NEXT, "pthread_create"))(thread, settings, run, argument);
}
