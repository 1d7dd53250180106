/* What the host calls: `open` once, `compile` once for each script, and `run`. */

#include "guest.h"

/* What stays on Lua's stack between those calls. */
enum { HANDLER = 1, BODY, SCRIPT };

static const char PRELUDE[] = {
#embed "prelude.lua"
};

static lua_State *state;
static const char *arguments;
static const char *libraries_end;
static int failed_at_line;
/* The host reads a result through a pointer to this. */
static Buffer result;

/* The other half of `host_try`. */
EXPORT("call") void call(void (*function)(void *, void *), void *L, void *data) { function(L, data); }

EXPORT("heap_top") char *get_heap_top(void) { return heap_top; }

/* The script's error handler. */
static int note_failed_line(lua_State *L) {
  lua_Debug frame;
  for (int level = 0; level < 8 && lua_getstack(L, level, &frame); level++) {
    if (lua_getinfo(L, "Sl", &frame) && strcmp(frame.source, "@user_script") == 0) {
      failed_at_line = frame.currentline;
      break;
    }
  }
  return 1;
}

/* Takes the script. */
static int body(lua_State *L) {
  push_value(L, &arguments);
  lua_setglobal(L, "KEYS");
  push_value(L, &arguments);
  lua_setglobal(L, "ARGV");
  read_only_below = libraries_end;
  lua_call(L, 0, 1);
  write_reply(L, &result, 0);
  return 0;
}

EXPORT("open") void open_libraries(void) {
  lua_State *L = state = lua_newstate(heap_resize, NULL);
  lua_gc(L, LUA_GCSTOP, 0);
  lua_CFunction standard[] = {luaopen_base, luaopen_string, luaopen_table, luaopen_math};
  for (int i = 0; i < 4; i++) {
    lua_pushcfunction(L, standard[i]);
    lua_call(L, 0, 0);
  }
  replace_standard_functions(L);
  open_redis(L);
  open_json(L);
  open_bit(L);
  open_msgpack(L);
  open_struct(L);
  lua_settop(L, 0);
  luaL_loadbuffer(L, PRELUDE, sizeof PRELUDE, "=sandbox");
  lua_call(L, 0, 0);
  lua_pushcfunction(L, note_failed_line);
  lua_pushcfunction(L, body);
  libraries_end = heap_top;
}

/* The source is at `heap_top`. It gives NULL, or why the source does not compile. */
EXPORT("compile") Buffer *compile(size_t size) {
  const char *source = heap_adopt(size);
  if (size > 0 && *source == *LUA_SIGNATURE) {
    /* Lua does not verify bytecode. */
    lua_pushliteral(state, "user_script:1: bytecode is not accepted");
  } else if (luaL_loadbuffer(state, source, size, "@user_script") == 0) {
    return NULL;
  }
  buffer_add(&result, lua_tostring(state, -1), lua_objlen(state, -1));
  return &result;
}

/* Words the error on top of the stack as Redis does. */
static void write_error(lua_State *L) {
  size_t size;
  const char *text = lua_istable(L, -1) ? string_field(L, "err", &size) : NULL;
  if (!text) {
    lua_pushliteral(L, "ERR ");
    if (lua_isstring(L, -2))
      lua_pushvalue(L, -2);
    else if (lua_isboolean(L, -2))
      lua_pushstring(L, lua_toboolean(L, -2) ? "true" : "false");
    else
      lua_pushstring(L, lua_istable(L, -2) ? "unknown error" : "nil");
    lua_concat(L, 2);
    text = lua_tolstring(L, -1, &size);
  }
  result.size = 0;
  write_failure(&result, failed_at_line, text, size < 4096 ? size : 4096);
}

/* KEYS and ARGV are at `heap_top`. It gives the reply, or the failure. */
EXPORT("run") Buffer *run(size_t size, uint64_t seed) {
  arguments = heap_adopt(size);
  random_state = seed;
  if (lua_pcall(state, 1, 0, HANDLER) != 0) write_error(state);
  return &result;
}
