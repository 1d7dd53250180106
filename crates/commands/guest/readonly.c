/* Makes the globals and every library's table read-only, as in Redis 7.
 *
 * Lua 5.1 has no such tables, and its sources stay unchanged. So ./build points the three calls by which a
 * script can change a table at the functions here. The heap only grows, so the tables that existed before
 * any script did are just those below one address. */

#include "guest.h"
#include "ldebug.h"
#include "ltable.h"

const char *read_only_below;

static void check(lua_State *L, const void *table) {
  if ((const char *)table < read_only_below) luaG_runerror(L, "Attempt to modify a readonly table");
}

TValue *checked_set(lua_State *L, Table *table, const TValue *key) {
  check(L, table);
  return luaH_set(L, table, key);
}

TValue *checked_setnum(lua_State *L, Table *table, int key) {
  check(L, table);
  return luaH_setnum(L, table, key);
}

int checked_setmetatable(lua_State *L, int index) {
  check(L, lua_topointer(L, index));
  return lua_setmetatable(L, index);
}
