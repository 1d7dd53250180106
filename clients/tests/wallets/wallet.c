// Players on plain hiredis, each with a connection. ../proxied.py says what they do.

#include <hiredis/hiredis.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

static int port;

// The last of so many replies.
static redisReply *receive(redisContext *store, int count) {
  redisReply *reply = NULL;
  while (count-- > 0) {
    freeReplyObject(reply);
    if (redisGetReply(store, (void **)&reply) != REDIS_OK || reply->type == REDIS_REPLY_ERROR) {
      fprintf(stderr, "%s\n", store->err ? store->errstr : reply->str);
      exit(1);
    }
  }
  return reply;
}

static void *play(void *player) {
  redisContext *store = redisConnect("127.0.0.1", port);
  char wallet[32];
  snprintf(wallet, sizeof wallet, "{c-%ld}", (long)player);
  for (long gold = 0;; gold++) {
    int step = gold % 4, replies[] = {1, 1, 2, 4};
    if (step == 3) redisAppendCommand(store, "MULTI");
    if (step == 1) redisAppendCommand(store, "EVAL %s 1 %s", "return redis.call('INCR', KEYS[1])", wallet);
    else redisAppendCommand(store, "INCR %s", wallet);
    if (step == 2) redisAppendCommand(store, "GET %s", wallet);
    if (step == 3) redisAppendCommand(store, "INCR c-guild"), redisAppendCommand(store, "EXEC");
    redisReply *reply = receive(store, replies[step]);
    printf("%s %lld\n", wallet, step == 2 ? atoll(reply->str) : (step == 3 ? reply->element[0] : reply)->integer);
    freeReplyObject(reply);
  }
  return NULL;
}

int main(int count, char **arguments) {
  pthread_t thread;
  port = atoi(arguments[count - 1]);
  setlinebuf(stdout);
  for (long player = 0; player < 8; player++) pthread_create(&thread, NULL, play, (void *)player);
  return pthread_join(thread, NULL);
}
