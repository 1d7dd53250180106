/* Preloaded into a program, this answers its look-ups, and asks no real name server. The file
   $NAME_SERVER/<name> has a delay in milliseconds, and then the name's addresses. Without any
   address, the name servers cannot be reached. With the word `hidden`, a later source hides that,
   and says that there is no such name. With `gone`, the name servers say so themselves. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* The last word that this thread has read. */
static __thread char address[64];

int res_search(const char *name, int class, int type, unsigned char *reply, int bytes) {
    if (strcmp(address, "gone") == 0) reply[2] = 0x81, reply[3] = 0x83;
    return -1;
}

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    struct addrinfo numeric = {.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM}, **next = found;
    char path[4096];
    int delay_ms;
    address[0] = 0;
    snprintf(path, sizeof path, "%s/%s", getenv("NAME_SERVER"), name);
    FILE *file = fopen(path, "r");
    if (!file) return real(name, service, &numeric, found);
    if (fscanf(file, "%d", &delay_ms) == 1) usleep(delay_ms * 1000);
    *found = NULL;
    while (fscanf(file, "%63s", address) == 1)
        if (real(address, service, &numeric, next) == 0) next = &(*next)->ai_next;
    fclose(file);
    return *found ? 0 : address[0] ? EAI_NONAME : EAI_AGAIN;
}
