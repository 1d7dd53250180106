/* Preloaded into a program, this answers its look-ups, and asks no real name server. The file
   $NAME_SERVER/<name> has a delay in milliseconds, and then the name's addresses. Without any
   address, the name servers cannot be reached. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    struct addrinfo numeric = {.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM}, **next = found;
    char path[4096], address[64];
    int delay_ms;
    snprintf(path, sizeof path, "%s/%s", getenv("NAME_SERVER"), name);
    FILE *file = fopen(path, "r");
    if (!file) return real(name, service, &numeric, found);
    if (fscanf(file, "%d", &delay_ms) == 1) usleep(delay_ms * 1000);
    *found = NULL;
    while (fscanf(file, "%63s", address) == 1)
        if (real(address, service, &numeric, next) == 0) next = &(*next)->ai_next;
    fclose(file);
    return *found ? 0 : EAI_AGAIN;
}
