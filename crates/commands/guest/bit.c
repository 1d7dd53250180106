/* The `bit` table: operations on signed 32-bit integers. */

#include "guest.h"

/* As in Redis, the low bits of the sum's mantissa. Up to 2^51 they are those of the nearest integer. */
static uint32_t word(lua_State *L, int at) {
  union { double value; uint64_t bits; } sum = {luaL_checknumber(L, at) + 0x1.8p52};
  return sum.bits;
}

static int give(lua_State *L, uint32_t word) {
  lua_pushnumber(L, (int32_t)word);
  return 1;
}

#define FOLD(name, operator)                                                 \
  static int name(lua_State *L) {                                            \
    uint32_t sum = word(L, 1);                                               \
    for (int at = 2; at <= lua_gettop(L); at++) sum = sum operator word(L, at); \
    return give(L, sum);                                                     \
  }

#define SHIFT(name, result)                            \
  static int name(lua_State *L) {                      \
    uint32_t value = word(L, 1), by = word(L, 2) % 32; \
    return give(L, result);                            \
  }

FOLD(band, &)
FOLD(bor, |)
FOLD(bxor, ^)
SHIFT(lshift, value << by)
SHIFT(rshift, value >> by)
SHIFT(arshift, (int32_t)value >> by)
SHIFT(rol, __builtin_rotateleft32(value, by))
SHIFT(ror, __builtin_rotateright32(value, by))

static int tobit(lua_State *L) { return give(L, word(L, 1)); }
static int bnot(lua_State *L) { return give(L, ~word(L, 1)); }
static int bswap(lua_State *L) { return give(L, __builtin_bswap32(word(L, 1))); }

/* A negative number of digits asks for upper case. */
static int tohex(lua_State *L) {
  uint32_t value = word(L, 1);
  int64_t digits = lua_gettop(L) < 2 ? 8 : (int32_t)word(L, 2);
  char hex[9];
  snprintf(hex, sizeof hex, digits < 0 ? "%08X" : "%08x", value);
  lua_pushstring(L, llabs(digits) < 8 ? hex + 8 - llabs(digits) : hex);
  return 1;
}

void open_bit(lua_State *L) {
  static const luaL_Reg functions[] = {
      {"tobit", tobit}, {"bnot", bnot},     {"bswap", bswap},   {"band", band},       {"bor", bor},
      {"bxor", bxor},   {"lshift", lshift}, {"rshift", rshift}, {"arshift", arshift}, {"rol", rol},
      {"ror", ror},     {"tohex", tohex},   {NULL, NULL},
  };
  luaL_register(L, "bit", functions);
}
