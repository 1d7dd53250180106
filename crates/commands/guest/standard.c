/* The few functions of Lua's own libraries that we replace. */

#include <math.h>

#include "guest.h"

uint64_t random_state;
static int is_seeded_by_script;

/* SplitMix64, from the command's seed. A script that gives a seed of its own wants the numbers that Redis
 * gives for it, which are those of lrand48. */
static double next_fraction(void) {
  if (is_seeded_by_script) {
    random_state = random_state * 0x5deece66d + 11;
    return (double)((random_state >> 17 & INT32_MAX) % INT32_MAX) / INT32_MAX;
  }
  uint64_t bits = random_state += 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return ((bits ^ bits >> 31) >> 11) * 0x1p-53;
}

static int math_random(lua_State *L) {
  double result = next_fraction();
  int count = lua_gettop(L);
  if (count > 2) return luaL_error(L, "wrong number of arguments");
  if (count > 0) {
    int low = count == 1 ? 1 : luaL_checkint(L, 1), high = luaL_checkint(L, count);
    luaL_argcheck(L, low <= high, count, "interval is empty");
    result = floor(result * (high - low + 1)) + low;
  }
  lua_pushnumber(L, result);
  return 1;
}

static int math_randomseed(lua_State *L) {
  random_state = (uint64_t)(uint32_t)luaL_checkint(L, 1) << 16 | 0x330e;
  is_seeded_by_script = 1;
  return 0;
}

/* The C library here rounds the last digit otherwise than GNU's, which adds these three parts. */
static int math_log10(lua_State *L) {
  double number = luaL_checknumber(L, 1), result;
  if (number > 0 && isfinite(number)) {
    int exponent = ilogb(number);
    exponent += exponent < 0;
    result = exponent * 0x1.9fef311f12b36p-42 + 0x1.bcb7b1526e50ep-2 * log(scalbn(number, -exponent));
    result += exponent * 0x1.34413509f6p-2;
  } else {
    result = log10(number);
  }
  lua_pushnumber(L, result);
  return 1;
}

/* The C library here leaves the exponent of an infinity or a NaN unset. */
static int math_frexp(lua_State *L) {
  int exponent = 0;
  lua_pushnumber(L, frexp(luaL_checknumber(L, 1), &exponent));
  lua_pushinteger(L, exponent);
  return 2;
}

/* The string library's positions have 32 bits. Any that is greater is beyond every string's end. */
lua_Integer check_position(lua_State *L, int at) {
  lua_Integer position = luaL_checkinteger(L, at);
  return position > INT32_MAX ? INT32_MAX : position < -INT32_MAX ? -INT32_MAX : position;
}

lua_Integer optional_position(lua_State *L, int at, lua_Integer otherwise) {
  return luaL_opt(L, check_position, at, otherwise);
}

/* As in Redis, a command's error is caught as a string. */
static int pcall(lua_State *L) {
  luaL_checkany(L, 1);
  int failed = lua_pcall(L, lua_gettop(L) - 1, LUA_MULTRET, 0);
  if (failed && lua_istable(L, -1)) {
    lua_getfield(L, -1, "err");
    lua_remove(L, lua_isstring(L, -1) ? -2 : -1);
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
  static const luaL_Reg math[] = {
      {"random", math_random}, {"randomseed", math_randomseed}, {"log10", math_log10}, {"frexp", math_frexp}, {0}};
  luaL_register(L, "math", math);
  luaL_register(L, "string", (luaL_Reg[]){{"rep", string_rep}, {0}});
  lua_register(L, "pcall", pcall);
}
