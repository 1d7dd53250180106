/* What the parts of the guest share. src/lua/sandbox.rs and host.rs are the other side of it. */

#include <stdint.h>

#include "lauxlib.h"
#include "lua.h"
#include "lualib.h"

#define IMPORT(name) __attribute__((import_module("host"), import_name(name)))
#define EXPORT(name) __attribute__((export_name(name)))

/* limits::NESTING. */
#define MAX_NESTING 64

/* memory.c */

/* The end of what has been allocated. The host puts what it sends here. */
extern char *heap_top;
void *heap_resize(void *unused, void *block, size_t old_size, size_t new_size);
/* Takes over the bytes that the host has just put at `heap_top`. */
const char *heap_adopt(size_t size);

typedef struct {
  char *bytes;
  size_t size, capacity;
} Buffer;

/* Makes the buffer longer, and gives the new part. */
char *buffer_extend(Buffer *buffer, size_t size);

static inline void buffer_add(Buffer *buffer, const void *bytes, size_t size) {
  memcpy(buffer_extend(buffer, size), bytes, size);
}

static inline void buffer_add_byte(Buffer *buffer, char byte) { *buffer_extend(buffer, 1) = byte; }

/* numbers.c */

#define NUMBER_BYTES 32
/* As "%.*g" does. It gives the length. */
int format_number(char *out, double number, int digits);

/* values.c, whose format src/lua/values.rs describes */

/* Pushes the value at `*input`, and moves past it. */
void push_value(lua_State *L, const char **input);
/* Pushes {name = text}. */
void push_wrapped(lua_State *L, const char *name, const char *text, size_t size);
/* Writes the value on top of the stack as a reply. */
void write_reply(lua_State *L, Buffer *out, int depth);
void write_failure(Buffer *out, int line, const char *text, size_t size);
/* A string in the table on top, with no metamethod run, or NULL. */
const char *string_field(lua_State *L, const char *name, size_t *size);

/* readonly.c */

/* A table below this address cannot be changed. */
extern const char *read_only_below;

/* The libraries */

extern uint64_t random_state;
void open_bit(lua_State *L);
void open_json(lua_State *L);
void open_msgpack(lua_State *L);
void open_redis(lua_State *L);
void open_struct(lua_State *L);
void replace_standard_functions(lua_State *L);
