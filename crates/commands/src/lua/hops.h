/* Makes Lua count its way along hash chains; hops.rs says why. It comes before each of Lua's source files,
 * whose own includes of these headers then do nothing, and so the macros below stay in force. */

/* The build also compiles small probes with these flags, and without Lua. */
#if __has_include("ltable.h")

/* Each file would have set one of these before including luaconf.h. */
#define LUA_CORE
#define loslib_c

#include <string.h>

#include "ldo.h"
#include "lstate.h"
#include "ltable.h"

/* Gives the interpreter if it must stop now, and otherwise null. */
lua_State *onetrip_count_hops(size_t hops);

static inline void count_hops(size_t hops) {
  lua_State *L = onetrip_count_hops(hops);
  /* Running out of memory is the one error that needs no stack and runs no handler. Lua hashes its message
   * after leaving the protected call, when there may be nowhere left to jump to. */
  if (L != NULL && L->errorJmp != NULL) luaD_throw(L, LUA_ERRMEM);
}

/* To the next key of a table's chain. */
#undef gnext
#define gnext(n) (*(count_hops(1), &(n)->i_key.nk.next))

/* To the next string of a chain of all strings. */
#undef rawgco2ts
#define rawgco2ts(o) (count_hops(1), &(o)->ts)

/* Only 32 bytes of a string are hashed, so long ones that collide are easy to make, and slow to tell apart. */
#undef memcmp
#define memcmp(a, b, bytes) (count_hops((bytes) / 64), memcmp(a, b, bytes))

#endif
