/* The `cmsgpack` table: MessagePack without its binary and extension types, as Redis has it. */

#include <math.h>

#include "guest.h"

/* A table that is nested deeper is packed as nil, which also ends cycles. */
#define MAX_PACKED_DEPTH 16

enum {
  FIXMAP = 0x80, FIXARRAY = 0x90, FIXSTR = 0xa0, NIL = 0xc0, FALSE = 0xc2, TRUE, FLOAT32 = 0xca, FLOAT64,
  UINT8, UINT64 = UINT8 + 3, INT8, INT64 = INT8 + 3, STR8 = 0xd9, STR16, STR32, ARRAY16, ARRAY32, MAP16, MAP32,
  NEGATIVE_FIXINT,
};

/* A type's byte, and then the low `size` bytes of `bits`, the highest first. */
static void put(Buffer *out, int type, uint64_t bits, int size) {
  char *at = buffer_extend(out, 1 + size);
  *at++ = type;
  while (size--) *at++ = bits >> 8 * size;
}

static void pack_number(Buffer *out, double number) {
  if (!(number >= -0x1p63 && number < 0x1p63 && number == trunc(number))) {
    union { float value; uint32_t bits; } narrow = {number};
    union { double value; uint64_t bits; } wide = {turn_nan(number)};
    return narrow.value == number ? put(out, FLOAT32, narrow.bits, 4) : put(out, FLOAT64, wide.bits, 8);
  }
  int64_t whole = number;
  if (whole >= -32 && whole < 128) return put(out, whole, 0, 0);
  /* Each type is twice as wide as the one before it. A negative number needs a bit for its sign. */
  uint64_t magnitude = whole < 0 ? ~(uint64_t)whole << 1 : whole;
  int doublings = 0;
  while (doublings < 3 && magnitude >> (8 << doublings)) doublings++;
  put(out, (whole < 0 ? INT8 : UINT8) + doublings, whole, 1 << doublings);
}

/* `wide` is the type with a 16-bit length. The next one has 32. */
static void put_length(Buffer *out, size_t length, int wide) {
  length <= UINT16_MAX ? put(out, wide, length, 2) : put(out, wide + 1, length, 4);
}

static void pack_value(lua_State *L, Buffer *out, int depth);

/* A table whose keys are just 1 to n is an array, and so is an empty one. */
static void pack_table(lua_State *L, Buffer *out, int depth) {
  luaL_checkstack(L, 3, "in cmsgpack.pack");
  size_t count = 0;
  double highest = 0;
  for (lua_pushnil(L); lua_next(L, -2); lua_pop(L, 1), count++) {
    double key = lua_type(L, -2) == LUA_TNUMBER ? lua_tonumber(L, -2) : 0;
    highest = key >= 1 && key == trunc(key) ? fmax(highest, key) : INFINITY;
  }
  int is_array = highest == count;
  if (count < 16)
    put(out, (is_array ? FIXARRAY : FIXMAP) | count, 0, 0);
  else
    put_length(out, count, is_array ? ARRAY16 : MAP16);
  if (is_array) {
    for (size_t index = 1; index <= count; index++) {
      lua_rawgeti(L, -1, index);
      pack_value(L, out, depth + 1);
    }
    return;
  }
  for (lua_pushnil(L); lua_next(L, -2);) {
    lua_pushvalue(L, -2);
    pack_value(L, out, depth + 1);
    pack_value(L, out, depth + 1);
  }
}

/* Packs the value on top of the stack, and pops it. */
static void pack_value(lua_State *L, Buffer *out, int depth) {
  int type = lua_type(L, -1);
  if (type == LUA_TSTRING) {
    size_t size;
    const char *text = lua_tolstring(L, -1, &size);
    if (size < 32)
      put(out, FIXSTR | size, 0, 0);
    else if (size <= UINT8_MAX)
      put(out, STR8, size, 1);
    else
      put_length(out, size, STR16);
    buffer_add(out, text, size);
  } else if (type == LUA_TNUMBER) {
    pack_number(out, lua_tonumber(L, -1));
  } else if (type == LUA_TTABLE && depth < MAX_PACKED_DEPTH) {
    pack_table(L, out, depth);
  } else {
    put(out, type == LUA_TBOOLEAN ? FALSE + lua_toboolean(L, -1) : NIL, 0, 0);
  }
  lua_pop(L, 1);
}

static int pack(lua_State *L) {
  /* Packing runs none of a script's code, so one buffer serves every call. */
  static Buffer out;
  int count = lua_gettop(L);
  luaL_argcheck(L, count > 0, 0, "MessagePack pack needs input.");
  out.size = 0;
  for (int at = 1; at <= count; at++) {
    lua_pushvalue(L, at);
    pack_value(L, &out, 0);
  }
  lua_pushlstring(L, out.bytes, out.size);
  return 1;
}

typedef struct {
  const char *at, *end;
} Input;

static const char *take(lua_State *L, Input *in, size_t size) {
  if (size > (size_t)(in->end - in->at)) luaL_error(L, "Missing bytes in input.");
  return (in->at += size) - size;
}

static uint64_t take_bits(lua_State *L, Input *in, int size) {
  uint64_t bits = 0;
  for (const char *at = take(L, in, size); size--;) bits = bits << 8 | (uint8_t)*at++;
  return bits;
}

static void unpack_value(lua_State *L, Input *in, int depth);

/* The input is not trusted to have as many items as it says, so the table is not sized in advance. */
static void unpack_table(lua_State *L, Input *in, size_t count, int is_map, int depth) {
  if (depth == MAX_NESTING) luaL_error(L, "Too many nested tables in input.");
  lua_newtable(L);
  for (size_t done = 0; done < count; done++) {
    is_map ? unpack_value(L, in, depth + 1) : lua_pushnumber(L, done + 1);
    unpack_value(L, in, depth + 1);
    lua_rawset(L, -3);
  }
}

static void unpack_value(lua_State *L, Input *in, int depth) {
  luaL_checkstack(L, 3, "too many return values at once; use unpack_one or unpack_limit instead.");
  int type = take_bits(L, in, 1);
  if (type < FIXMAP || type >= NEGATIVE_FIXINT) {
    lua_pushnumber(L, (int8_t)type);
  } else if (type < FIXSTR) {
    unpack_table(L, in, type % 16, type < FIXARRAY, depth);
  } else if (type < NIL || (type >= STR8 && type <= STR32)) {
    size_t size = type < NIL ? type % 32 : take_bits(L, in, 1 << (type - STR8));
    lua_pushlstring(L, take(L, in, size), size);
  } else if (type >= ARRAY16) {
    unpack_table(L, in, take_bits(L, in, type % 2 ? 4 : 2), type >= MAP16, depth);
  } else if (type >= UINT8 && type <= UINT64) {
    /* Redis reads the widest as signed. */
    lua_pushnumber(L, (int64_t)take_bits(L, in, 1 << (type - UINT8)));
  } else if (type >= INT8 && type <= INT64) {
    int size = 1 << (type - INT8), spare = 64 - 8 * size;
    lua_pushnumber(L, (int64_t)(take_bits(L, in, size) << spare) >> spare);
  } else if (type == FLOAT32) {
    lua_pushnumber(L, turn_nan((union { uint32_t bits; float value; }){take_bits(L, in, 4)}.value));
  } else if (type == FLOAT64) {
    lua_pushnumber(L, turn_nan((union { uint64_t bits; double value; }){take_bits(L, in, 8)}.value));
  } else if (type == FALSE || type == TRUE) {
    lua_pushboolean(L, type == TRUE);
  } else if (type == NIL) {
    lua_pushnil(L);
  } else {
    luaL_error(L, "Bad data format in input.");
  }
}

/* Gives the offset to go on from, which is -1 at the end, and then up to `limit` values. With neither a
 * limit nor an offset, it gives all the values and nothing else. */
static int unpack_some(lua_State *L, lua_Integer limit, lua_Integer offset) {
  size_t size;
  const char *text = luaL_checklstring(L, 1, &size);
  if (limit < 0 || offset < 0)
    return luaL_error(L, "Invalid request to unpack with offset of %d and limit of %d.", (int)offset, (int)size);
  if (offset > size) return luaL_error(L, "Start offset %d greater than input length %d.", (int)offset, (int)size);
  int takes_all = limit == 0 && offset == 0, count = 0;
  Input in = {text + offset, text + size};
  lua_settop(L, 2);
  for (; in.at < in.end && (takes_all || count < limit); count++) unpack_value(L, &in, 0);
  lua_pushnumber(L, in.at == in.end ? -1 : in.at - text);
  lua_replace(L, 2);
  return count + !takes_all;
}

static int unpack(lua_State *L) { return unpack_some(L, 0, 0); }

static int unpack_one(lua_State *L) { return unpack_some(L, 1, luaL_optinteger(L, 2, 0)); }

static int unpack_limit(lua_State *L) {
  lua_Integer limit = luaL_checkinteger(L, 2);
  return unpack_some(L, limit, luaL_optinteger(L, 3, 0));
}

void open_msgpack(lua_State *L) {
  static const luaL_Reg functions[] = {
      {"pack", pack}, {"unpack", unpack}, {"unpack_one", unpack_one}, {"unpack_limit", unpack_limit}, {NULL, NULL},
  };
  luaL_register(L, "cmsgpack", functions);
}
