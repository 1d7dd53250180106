/* The `struct` table: packs values as C lays them out. Sizes are those of a Redis on a 64-bit little-endian
 * machine, whatever they are here. */

#include "guest.h"

#define MAX_INTEGER_BYTES 32

typedef struct {
  const char *rest;
  int is_big_endian;
  size_t alignment;
  /* The current item. */
  char letter;
  size_t size, padding;
} Format;

static Format format_of(lua_State *L) { return (Format){.rest = luaL_checkstring(L, 1), .alignment = 1}; }

static int read_count(lua_State *L, Format *format, int otherwise) {
  if (!isdigit(*format->rest)) return otherwise;
  int64_t count = 0;
  while (isdigit(*format->rest))
    if ((count = 10 * count + *format->rest++ - '0') > INT32_MAX) luaL_error(L, "integral size overflow");
  return count;
}

/* Moves on to the next item, which is to start at or after `offset`. It gives 0 at the format's end. */
static int next_item(lua_State *L, Format *format, uint64_t offset) {
  for (;;) {
    switch (format->letter = *format->rest++) {
      case '\0': return 0;
      case ' ': continue;
      case '<': case '>':
        format->is_big_endian = format->letter == '>';
        continue;
      case '!':
        format->alignment = read_count(L, format, 8);
        if (__builtin_popcount(format->alignment) != 1)
          luaL_error(L, "alignment %d is not a power of 2", (int)format->alignment);
        continue;
      case 's': format->size = 0; break;
      case 'x': case 'b': case 'B': format->size = 1; break;
      case 'h': case 'H': format->size = 2; break;
      case 'f': format->size = 4; break;
      case 'l': case 'L': case 'T': case 'd': format->size = 8; break;
      case 'c': format->size = read_count(L, format, 1); break;
      case 'i': case 'I':
        format->size = read_count(L, format, 4);
        if (format->size > MAX_INTEGER_BYTES)
          luaL_error(L, "integral size %d is larger than limit of %d", (int)format->size, MAX_INTEGER_BYTES);
        break;
      default: luaL_argerror(L, 1, lua_pushfstring(L, "invalid format option '%c'", format->letter));
    }
    size_t unit = format->size < format->alignment ? format->size : format->alignment;
    format->padding = unit == 0 || format->letter == 'c' ? 0 : (unit - (offset & (unit - 1))) & (unit - 1);
    return 1;
  }
}

/* Where the current item keeps the byte of this rank, the lowest being 0. */
static size_t place(const Format *format, size_t rank) {
  return format->is_big_endian ? format->size - 1 - rank : rank;
}

typedef union {
  uint64_t bits;
  double wide;
  float narrow;
} Number;

static void pack_number(Buffer *out, const Format *format, double value) {
  Number number = {0};
  if (format->letter == 'd')
    number.wide = turn_nan(value);
  else if (format->letter == 'f')
    number.narrow = value != value ? -(float)value : value;
  else
    number.bits = to_unsigned(value);
  char *at = buffer_extend(out, format->size);
  for (size_t rank = 0; rank < format->size; rank++, number.bits >>= 8) at[place(format, rank)] = number.bits;
}

static double unpack_number(const char *at, const Format *format) {
  Number number = {0};
  for (size_t rank = format->size; rank--;) number.bits = number.bits << 8 | (uint8_t)at[place(format, rank)];
  if (format->letter == 'd') return turn_nan(number.wide);
  if (format->letter == 'f') return turn_nan(number.narrow);
  if (isupper(format->letter) || format->size == 0) return number.bits;
  int spare = format->size < 8 ? 64 - 8 * format->size : 0;
  return (int64_t)(number.bits << spare) >> spare;
}

static int pack(lua_State *L) {
  /* Packing runs none of a script's code, so one buffer serves every call. */
  static Buffer out;
  Format format = format_of(L);
  /* As in Redis, the first missing argument is called nil. */
  lua_pushnil(L);
  out.size = 0;
  for (int argument = 2; next_item(L, &format, out.size);) {
    size_t zeros = format.padding + (format.letter == 'x');
    memset(buffer_extend(&out, zeros), 0, zeros);
    if (format.letter == 'c' || format.letter == 's') {
      size_t size;
      const char *text = luaL_checklstring(L, argument++, &size);
      luaL_argcheck(L, size >= format.size, argument, "string too short");
      /* Lua ends each string with a zero. */
      buffer_add(&out, text, (format.size ? format.size : size) + (format.letter == 's'));
    } else if (format.letter != 'x') {
      pack_number(&out, &format, luaL_checknumber(L, argument++));
    }
  }
  lua_pushlstring(L, out.bytes, out.size);
  return 1;
}

/* Gives the values, and then the position after them. */
static int unpack(lua_State *L) {
  Format format = format_of(L);
  size_t size;
  const char *data = luaL_checklstring(L, 2, &size);
  int64_t first = luaL_optnumber(L, 3, 1);
  luaL_argcheck(L, first != 0, 3, "offset must be 1 or greater");
  uint64_t offset = first - 1;
  int count = 0;
  for (; next_item(L, &format, offset); offset += format.size) {
    offset += format.padding;
    luaL_argcheck(L, format.size <= size && offset <= size - format.size, 2, "data string too short");
    luaL_checkstack(L, 2, "too many results");
    if (format.letter == 'x') continue;
    if (format.letter == 'c' && format.size == 0) {
      /* The value before it is its length, and is not given back. */
      if (count == 0 || !lua_isnumber(L, -1)) luaL_error(L, "format 'c0' needs a previous size");
      double length = lua_tonumber(L, -1);
      luaL_argcheck(L, length > -1 && length < size - offset + 1, 2, "data string too short");
      lua_pop(L, 1);
      count--, format.size = length;
    }
    if (format.letter == 's') {
      const char *end = memchr(data + offset, '\0', size - offset);
      if (!end) luaL_error(L, "unfinished string in data");
      format.size = end - (data + offset) + 1;
    }
    if (format.letter == 'c' || format.letter == 's')
      lua_pushlstring(L, data + offset, format.size - (format.letter == 's'));
    else
      lua_pushnumber(L, unpack_number(data + offset, &format));
    count++;
  }
  lua_pushnumber(L, (int64_t)(offset + 1));
  return count + 1;
}

static int size(lua_State *L) {
  Format format = format_of(L);
  uint64_t total = 0;
  for (; next_item(L, &format, total); total += format.padding + format.size) {
    luaL_argcheck(L, format.letter != 's', 1, "option 's' has no fixed size");
    luaL_argcheck(L, format.letter != 'c' || format.size > 0, 1, "option 'c0' has no fixed size");
  }
  lua_pushnumber(L, total);
  return 1;
}

void open_struct(lua_State *L) {
  static const luaL_Reg functions[] = {{"pack", pack}, {"unpack", unpack}, {"size", size}, {NULL, NULL}};
  luaL_register(L, "struct", functions);
}
