/* Between replies and Lua values, by Redis's rules for a script that speaks RESP2. */

#include "guest.h"

enum { NIL, NUMBER, DOUBLE, BULK, STATUS, ERROR, ARRAY, MAP, SET, FAILURE };

static uint32_t read_size(const char **input) {
  uint32_t size;
  memcpy(&size, *input, 4);
  *input += 4;
  return size;
}

void push_wrapped(lua_State *L, const char *name, const char *text, size_t size) {
  lua_createtable(L, 0, 1);
  lua_pushlstring(L, text, size);
  lua_setfield(L, -2, name);
}

/* A data command's reply nests once at most, so the stack has room for it. */
void push_value(lua_State *L, const char **input) {
  char kind = *(*input)++;
  if (kind == NIL) {
    lua_pushboolean(L, 0);
  } else if (kind == NUMBER) {
    double number;
    memcpy(&number, *input, 8);
    *input += 8;
    lua_pushnumber(L, number);
  } else if (kind == ARRAY) {
    int count = read_size(input);
    lua_createtable(L, count, 0);
    for (int index = 1; index <= count; index++) {
      push_value(L, input);
      lua_rawseti(L, -2, index);
    }
  } else {
    size_t size = read_size(input);
    if (kind == BULK)
      lua_pushlstring(L, *input, size);
    else
      push_wrapped(L, kind == STATUS ? "ok" : "err", *input, size);
    *input += size;
  }
}

static void write_head(Buffer *out, char kind, uint32_t size) {
  char *head = buffer_extend(out, 5);
  head[0] = kind;
  memcpy(head + 1, &size, 4);
}

static void write_text(Buffer *out, char kind, const char *text, size_t size) {
  write_head(out, kind, size);
  buffer_add(out, text, size);
}

static void write_number(Buffer *out, char kind, double number) {
  buffer_add_byte(out, kind);
  buffer_add(out, &number, 8);
}

void write_failure(Buffer *out, int line, const char *text, size_t size) {
  write_head(out, FAILURE, line);
  buffer_add(out, text, size);
}

/* Pushes a field of the table on top, and gives its type. */
static int push_field(lua_State *L, const char *name) {
  lua_pushstring(L, name);
  lua_rawget(L, -2);
  return lua_type(L, -1);
}

const char *string_field(lua_State *L, const char *name, size_t *size) {
  const char *text = push_field(L, name) == LUA_TSTRING ? lua_tolstring(L, -1, size) : NULL;
  lua_pop(L, 1);
  return text;
}

/* Writes the items of the table on top. Their number goes first, and is known last. */
static void write_items(lua_State *L, Buffer *out, char kind, int depth) {
  write_head(out, kind, 0);
  size_t count_at = out->size - 4;
  uint32_t count = 0;
  if (kind == ARRAY) {
    for (; lua_rawgeti(L, -1, count + 1), !lua_isnil(L, -1); lua_pop(L, 1), count++) write_reply(L, out, depth);
    lua_pop(L, 1);
  } else {
    for (lua_pushnil(L); lua_next(L, -2); lua_pop(L, 1), count++) {
      lua_pushvalue(L, -2);
      write_reply(L, out, depth);
      lua_pop(L, 1);
      if (kind == MAP) write_reply(L, out, depth);
    }
  }
  memcpy(out->bytes + count_at, &count, 4);
}

/* The text of a verbatim string, if the table on top is one. */
static const char *verbatim_text(lua_State *L, size_t *size) {
  const char *text = NULL;
  if (push_field(L, "verbatim_string") == LUA_TTABLE && string_field(L, "format", NULL))
    text = string_field(L, "string", size);
  lua_pop(L, 1);
  return text;
}

static void write_table(lua_State *L, Buffer *out, int depth) {
  /* The host refuses the reply when it sees this one level too many. */
  if (depth > MAX_NESTING) return write_head(out, ARRAY, 0);
  luaL_checkstack(L, 8, "in the script's reply");
  int table = lua_gettop(L);
  const char *text;
  size_t size;
  /* As in Redis, a zero ends an error or a status. */
  if ((text = string_field(L, "err", &size))) {
    write_text(out, ERROR, text, strlen(text));
  } else if ((text = string_field(L, "ok", &size))) {
    write_text(out, STATUS, text, strlen(text));
  } else if (push_field(L, "double") == LUA_TNUMBER) {
    write_number(out, DOUBLE, turn_nan(lua_tonumber(L, -1)));
  } else if (lua_pop(L, 1), (text = string_field(L, "big_number", &size))) {
    write_head(out, BULK, size);
    for (size_t at = 0; at < size; at++) buffer_add_byte(out, text[at] == '\r' || text[at] == '\n' ? ' ' : text[at]);
  } else if ((text = verbatim_text(L, &size))) {
    write_text(out, BULK, text, size);
  } else if (push_field(L, "map") == LUA_TTABLE) {
    write_items(L, out, MAP, depth);
  } else if (lua_pop(L, 1), push_field(L, "set") == LUA_TTABLE) {
    write_items(L, out, SET, depth);
  } else {
    lua_pop(L, 1);
    write_items(L, out, ARRAY, depth);
  }
  lua_settop(L, table);
}

void write_reply(lua_State *L, Buffer *out, int depth) {
  int type = lua_type(L, -1);
  if (type == LUA_TNUMBER) {
    write_number(out, NUMBER, lua_tonumber(L, -1));
  } else if (type == LUA_TBOOLEAN && lua_toboolean(L, -1)) {
    write_number(out, NUMBER, 1);
  } else if (type == LUA_TSTRING) {
    write_text(out, BULK, lua_tostring(L, -1), lua_objlen(L, -1));
  } else if (type == LUA_TTABLE) {
    write_table(L, out, depth + 1);
  } else {
    buffer_add_byte(out, NIL);
  }
}
