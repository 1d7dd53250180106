/* The `cjson` table. Strings are bytes, not text, so that any value survives a round trip. */

#include <math.h>

#include "guest.h"

/* The characters that have a short escape, and the letters of those escapes. */
static const char ESCAPED[] = "\"\\/\b\f\n\r\t", LETTERS[] = "\"\\/bfnrt";

/* As in Redis. The functions that recurse keep nothing on the small stack. */
#define MAX_JSON_NESTING 1000
#define LEAF __attribute__((noinline))

LEAF static void too_deep(lua_State *L, const char *format, int depth) { luaL_error(L, format, depth); }

/* Neither direction runs a script's code, so one buffer serves every call. */
static Buffer out;

static void encode_value(lua_State *L, int depth);

LEAF static void cannot_serialise(lua_State *L, const char *why) { luaL_error(L, "Cannot serialise %s", why); }

LEAF static void encode_number(lua_State *L, double number) {
  if (!isfinite(number)) cannot_serialise(L, "number: must not be NaN or Inf");
  char digits[NUMBER_BYTES];
  buffer_add(&out, digits, format_number(digits, number, 14));
}

static int is_plain(unsigned char byte) {
  return byte >= ' ' && byte != 127 && byte != '"' && byte != '\\' && byte != '/';
}

LEAF static void encode_string(lua_State *L, int index) {
  size_t size;
  const char *at = lua_tolstring(L, index, &size), *end = at + size;
  buffer_add_byte(&out, '"');
  for (;; at++) {
    /* Lua ends each string with a zero, which is not plain. */
    const char *start = at;
    while (is_plain(*at)) at++;
    buffer_add(&out, start, at - start);
    if (at == end) break;
    const char *escaped = memchr(ESCAPED, *at, sizeof ESCAPED - 1);
    if (escaped)
      buffer_add(&out, (char[]){'\\', LETTERS[escaped - ESCAPED]}, 2);
    else
      buffer_add(&out, (char[]){'\\', 'u', '0', '0', '0' + *at / 16, "0123456789abcdef"[*at % 16]}, 6);
  }
  buffer_add_byte(&out, '"');
}

/* Of the table on top. Zero if it is not an array. */
static int array_length(lua_State *L) {
  double items = 0, length = 0;
  for (lua_pushnil(L); lua_next(L, -2); lua_pop(L, 1), items++) {
    double index = lua_type(L, -2) == LUA_TNUMBER ? lua_tonumber(L, -2) : 0;
    if (index < 1 || index > INT32_MAX || index != trunc(index)) {
      lua_pop(L, 2);
      return 0;
    }
    if (index > length) length = index;
  }
  if (length > 10 && length > 2 * items) cannot_serialise(L, "table: excessively sparse array");
  return length;
}

static void encode_object(lua_State *L, int depth) {
  buffer_add_byte(&out, '{');
  size_t start = out.size;
  for (lua_pushnil(L); lua_next(L, -2); lua_pop(L, 1)) {
    if (out.size > start) buffer_add_byte(&out, ',');
    if (lua_type(L, -2) == LUA_TSTRING) {
      encode_string(L, -2);
    } else if (lua_type(L, -2) == LUA_TNUMBER) {
      buffer_add_byte(&out, '"');
      encode_number(L, lua_tonumber(L, -2));
      buffer_add_byte(&out, '"');
    } else {
      cannot_serialise(L, "table: table key must be a number or string");
    }
    buffer_add_byte(&out, ':');
    encode_value(L, depth);
  }
  buffer_add_byte(&out, '}');
}

static void encode_table(lua_State *L, int depth) {
  if (depth > MAX_JSON_NESTING || !lua_checkstack(L, 8))
    too_deep(L, "Cannot serialise, excessive nesting (%d)", depth);
  int length = array_length(L);
  if (length == 0) return encode_object(L, depth);
  for (int index = 1; index <= length; index++) {
    buffer_add_byte(&out, index == 1 ? '[' : ',');
    lua_rawgeti(L, -1, index);
    encode_value(L, depth);
    lua_pop(L, 1);
  }
  buffer_add_byte(&out, ']');
}

/* Writes the value on top of the stack. */
static void encode_value(lua_State *L, int depth) {
  switch (lua_type(L, -1)) {
    case LUA_TNIL:
    case LUA_TLIGHTUSERDATA: return buffer_add(&out, "null", 4);
    case LUA_TBOOLEAN: return lua_toboolean(L, -1) ? buffer_add(&out, "true", 4) : buffer_add(&out, "false", 5);
    case LUA_TNUMBER: return encode_number(L, lua_tonumber(L, -1));
    case LUA_TSTRING: return encode_string(L, -1);
    case LUA_TTABLE: return encode_table(L, depth + 1);
    default: return cannot_serialise(L, "function: type not supported");
  }
}

static int encode(lua_State *L) {
  luaL_argcheck(L, lua_gettop(L) == 1, 1, "expected 1 argument");
  out.size = 0;
  encode_value(L, 0);
  lua_pushlstring(L, out.bytes, out.size);
  return 1;
}

/* There is a zero at `end`, which no token matches. */
typedef struct {
  lua_State *L;
  const char *start, *at, *end;
} Decoder;

static void decode_value(Decoder *json, int depth);

LEAF static void expected(Decoder *json, const char *what) {
  const char *found = json->at < json->end ? "invalid token" : "T_END";
  luaL_error(json->L, "Expected %s but found %s at character %d", what, found, json->at - json->start + 1);
}

/* The next byte that is not white space. */
static char peek(Decoder *json) {
  while (*json->at == ' ' || *json->at == '\t' || *json->at == '\n' || *json->at == '\r') json->at++;
  return *json->at;
}

static int eat(Decoder *json, const char *token) {
  if (peek(json) != *token || strncmp(json->at, token, strlen(token)) != 0) return 0;
  json->at += strlen(token);
  return 1;
}

/* The UTF-16 unit of the escape at `at`, or -1. */
static int unit_at(const char *at) {
  if (at[0] != '\\' || at[1] != 'u') return -1;
  int unit = 0;
  for (int i = 2; i < 6; i++) {
    if (!isxdigit(at[i])) return -1;
    unit = 16 * unit + (isdigit(at[i]) ? at[i] - '0' : tolower(at[i]) - 'a' + 10);
  }
  return unit;
}

static void decode_unicode_escape(Decoder *json) {
  int code = unit_at(json->at);
  if (code >> 10 == 0xd800 >> 10 && unit_at(json->at + 6) >> 10 == 0xdc00 >> 10)
    code = 0x10000 + ((code & 0x3ff) << 10 | (unit_at(json->at + 6) & 0x3ff));
  if (code < 0 || (code >= 0xd800 && code < 0xe000)) expected(json, "a unicode escape");
  json->at += code < 0x10000 ? 6 : 12;
  int following = (code >= 0x80) + (code >= 0x800) + (code >= 0x10000);
  buffer_add_byte(&out, "\x00\xc0\xe0\xf0"[following] | code >> 6 * following);
  while (following--) buffer_add_byte(&out, 0x80 | (code >> 6 * following & 0x3f));
}

static void decode_string(Decoder *json) {
  out.size = 0;
  for (json->at++;;) {
    const char *at = json->at;
    while (at < json->end && *at != '"' && *at != '\\') at++;
    buffer_add(&out, json->at, at - json->at);
    json->at = at;
    if (at == json->end) expected(json, "the end of the string");
    if (*at == '"') break;
    if (at[1] == 'u') {
      decode_unicode_escape(json);
      continue;
    }
    const char *letter = memchr(LETTERS, at[1], sizeof LETTERS - 1);
    if (!letter) expected(json, "an escape code");
    buffer_add_byte(&out, ESCAPED[letter - LETTERS]);
    json->at += 2;
  }
  json->at++;
  lua_pushlstring(json->L, out.bytes, out.size);
}

static void decode_table(Decoder *json, int depth) {
  if (depth > MAX_JSON_NESTING || !lua_checkstack(json->L, 8))
    too_deep(json->L, "Found too many nested data structures (%d)", depth);
  int is_object = *json->at++ == '{';
  lua_newtable(json->L);
  for (int count = 1; !eat(json, is_object ? "}" : "]"); count++) {
    if (count > 1 && !eat(json, ",")) expected(json, is_object ? "comma or object end" : "comma or array end");
    if (is_object) {
      if (peek(json) != '"') expected(json, "object key string");
      decode_string(json);
      if (!eat(json, ":")) expected(json, "colon");
      decode_value(json, depth);
      lua_rawset(json->L, -3);
    } else {
      decode_value(json, depth);
      lua_rawseti(json->L, -2, count);
    }
  }
}

LEAF static void decode_number(Decoder *json) {
  /* As in Redis, all that strtod reads is a number, infinities and hexadecimals too, unless a point is first. */
  char *end;
  double number = strtod(json->at, &end);
  if (end == json->at || *json->at == '.' || isspace(*json->at)) expected(json, "value");
  json->at = end;
  lua_pushnumber(json->L, number);
}

/* Pushes the next value. */
static void decode_value(Decoder *json, int depth) {
  char first = peek(json);
  if (first == '"')
    decode_string(json);
  else if (first == '[' || first == '{')
    decode_table(json, depth + 1);
  else if (eat(json, "true") || eat(json, "false"))
    lua_pushboolean(json->L, first == 't');
  else if (eat(json, "null"))
    lua_pushlightuserdata(json->L, NULL);
  else
    decode_number(json);
}

static int decode(lua_State *L) {
  luaL_argcheck(L, lua_gettop(L) == 1, 1, "expected 1 argument");
  size_t size;
  const char *text = luaL_checklstring(L, 1, &size);
  /* As in Redis, a zero ends the text, unless it is so early that the text looks like UTF-16. */
  if (size >= 2 && (!text[0] || !text[1])) luaL_error(L, "JSON parser does not support UTF-16 or UTF-32");
  Decoder json = {L, text, text, text + strlen(text)};
  decode_value(&json, 0);
  peek(&json);
  if (json.at != json.end) expected(&json, "the end");
  return 1;
}

void open_json(lua_State *L) {
  static const luaL_Reg functions[] = {{"encode", encode}, {"decode", decode}, {NULL, NULL}};
  luaL_register(L, "cjson", functions);
  lua_pushlightuserdata(L, NULL);
  lua_setfield(L, -2, "null");
}
