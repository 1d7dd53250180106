/* The `redis` table. */

#include "guest.h"

typedef struct {
  const char *bytes;
  size_t size;
} Word;

/* Runs a command, puts its reply at `reply`, and gives that reply's size. */
IMPORT("command") size_t host_command(const Word *words, int count, char *reply);
/* Writes 40 hexadecimal digits. */
IMPORT("sha1") void host_sha1(const char *text, size_t size, char *digits);

static int push_error(lua_State *L, const char *text) {
  push_wrapped(L, "err", text, strlen(text));
  return 1;
}

static int redis_pcall(lua_State *L) {
  int count = lua_gettop(L);
  if (count == 0) return push_error(L, "ERR Please specify at least one argument for this redis lib call");
  Word few[8];
  Word *words = count <= 8 ? few : heap_resize(NULL, NULL, 0, count * sizeof(Word));
  for (int at = 1; at <= count; at++) {
    if (lua_type(L, at) == LUA_TNUMBER) {
      char digits[NUMBER_BYTES];
      lua_pushlstring(L, digits, format_number(digits, lua_tonumber(L, at), 17));
      lua_replace(L, at);
    }
    words[at - 1].bytes = lua_tolstring(L, at, &words[at - 1].size);
    if (!words[at - 1].bytes)
      return push_error(L, "ERR Lua redis lib command arguments must be strings or integers");
  }
  const char *reply = heap_adopt(host_command(words, count, heap_top));
  push_value(L, &reply);
  return 1;
}

static int redis_call(lua_State *L) {
  redis_pcall(L);
  return lua_istable(L, -1) && string_field(L, "err", NULL) ? lua_error(L) : 1;
}

static const char WRONG_ARGUMENTS[] = "ERR wrong number or type of arguments";

static const char *only_string(lua_State *L, size_t *size) {
  return lua_gettop(L) == 1 && lua_type(L, 1) == LUA_TSTRING ? lua_tolstring(L, 1, size) : NULL;
}

static int error_reply(lua_State *L) {
  const char *text = only_string(L, NULL);
  if (!text) return push_error(L, WRONG_ARGUMENTS);
  text += *text == '-';
  lua_createtable(L, 0, 1);
  /* The first of several words is the error's code. A single word is given one. */
  const char *space = strchr(text, ' '), *rest = space ? space + 1 : text;
  lua_pushlstring(L, space ? text : "ERR ", space ? rest - text : 4);
  rest += strspn(rest, "\r\n");
  size_t size = strlen(rest);
  while (size && strchr("\r\n", rest[size - 1])) size--;
  lua_pushlstring(L, rest, size);
  lua_concat(L, 2);
  lua_setfield(L, -2, "err");
  return 1;
}

static int status_reply(lua_State *L) {
  size_t size;
  const char *text = only_string(L, &size);
  if (!text) return push_error(L, WRONG_ARGUMENTS);
  push_wrapped(L, "ok", text, size);
  return 1;
}

static int sha1hex(lua_State *L) {
  if (lua_gettop(L) != 1) {
    push_error(L, "ERR wrong number of arguments");
    return lua_error(L);
  }
  size_t size;
  const char *text = lua_tolstring(L, 1, &size);
  char digits[40];
  host_sha1(text, size, digits);
  lua_pushlstring(L, digits, sizeof digits);
  return 1;
}

/* A script may run again on another node, and there is nobody to read what it logs. */
static int redis_log(lua_State *L) {
  if (lua_gettop(L) < 2)
    push_error(L, "ERR redis.log() requires two arguments or more.");
  else if (!lua_isnumber(L, 1))
    push_error(L, "ERR First argument must be a number (log level).");
  else if (!(lua_tonumber(L, 1) > -1 && lua_tonumber(L, 1) < 4))
    push_error(L, "ERR Invalid debug level.");
  else
    return 0;
  return lua_error(L);
}

void open_redis(lua_State *L) {
  static const luaL_Reg functions[] = {
      {"call", redis_call},           {"pcall", redis_pcall}, {"error_reply", error_reply},
      {"status_reply", status_reply}, {"sha1hex", sha1hex},   {"log", redis_log}, {NULL, NULL},
  };
  luaL_register(L, "redis", functions);
}
