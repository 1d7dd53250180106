/* The few functions of Lua's own libraries that we replace. */

#include <math.h>

#include "guest.h"

uint64_t random_state;

/* SplitMix64, from the command's seed. */
static int math_random(lua_State *L) {
  uint64_t bits = random_state += 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  double result = ((bits ^ bits >> 31) >> 11) * 0x1p-53;
  int count = lua_gettop(L);
  if (count > 2) return luaL_error(L, "wrong number of arguments");
  if (count > 0) {
    double low = count == 1 ? 1 : trunc(luaL_checknumber(L, 1)), high = trunc(luaL_checknumber(L, count));
    luaL_argcheck(L, low <= high, count, "interval is empty");
    result = floor(result * (high - low + 1)) + low;
  }
  lua_pushnumber(L, result);
  return 1;
}

static int math_randomseed(lua_State *L) {
  random_state = (int64_t)luaL_checknumber(L, 1);
  return 0;
}

/* As in Redis, a command's error is caught as a string. */
static int pcall(lua_State *L) {
  luaL_checkany(L, 1);
  int failed = lua_pcall(L, lua_gettop(L) - 1, LUA_MULTRET, 0);
  size_t size;
  const char *text = failed && lua_istable(L, -1) ? string_field(L, "err", &size) : NULL;
  if (text) {
    lua_pop(L, 1);
    lua_pushlstring(L, text, size);
  }
  lua_pushboolean(L, !failed);
  lua_insert(L, 1);
  return lua_gettop(L);
}

/* Lua's own joins ever larger pieces, whose garbage comes to ten times a large result. */
static int string_rep(lua_State *L) {
  size_t size;
  const char *text = luaL_checklstring(L, 1, &size);
  int times = luaL_checkint(L, 2);
  uint64_t total = times > 0 ? (uint64_t)size * times : 0;
  /* The host ends the run if this is more than a script may have. */
  char *result = heap_resize(NULL, NULL, 0, total < SIZE_MAX ? total : SIZE_MAX);
  for (int done = 0; done < times; done++) memcpy(result + done * size, text, size);
  lua_pushlstring(L, result, total);
  return 1;
}

void replace_standard_functions(lua_State *L) {
  luaL_register(L, "math", (luaL_Reg[]){{"random", math_random}, {"randomseed", math_randomseed}, {0}});
  luaL_register(L, "string", (luaL_Reg[]){{"rep", string_rep}, {0}});
  lua_register(L, "pcall", pcall);
}
