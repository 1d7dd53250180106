/* Put before each of Lua's unchanged sources, to fit them to 32-bit WebAssembly. */

#include <ctype.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* C leaves a conversion open if the number does not fit, and scripts rely on what x86-64 does. For signed
 * integers, ./build has the compiler do the same. */
static inline unsigned long long to_unsigned(double number) {
  if (number >= 0x1p64) return 0;
  return number >= 0x1p63 ? (unsigned long long)number : (unsigned long long)(signed long long)number;
}

/* The NaN that arithmetic gives is negative on x86-64. Here the host makes it positive, so that it is the same
 * on every machine. Its sign is therefore turned wherever it enters or leaves a script. */
static inline double turn_nan(double number) { return number != number ? -number : number; }

/* `long` has 32 bits here. These keep string.format('%d') and tonumber(text, 16) at 64, as in Redis. */
#define LUA_USELONGLONG
/* This is Lua's integer. A script's argument is cut down to an `int` only from 64 bits, as in Redis. */
#define ptrdiff_t int64_t
#ifdef WIDEN_LONG
#define long long long
#define strtoul strtoull
#endif

/* The C library's own go through 128-bit floats in software. numbers.c takes the common cases. */
double quick_strtod(const char *text, char **end);
int quick_sprintf(char *out, const char *format, ...);
#define strtod quick_strtod
#define sprintf quick_sprintf

#ifdef LEXER
/* As in Redis, a long string may contain `[[`. */
#define LUA_CORE
#include "lua.h"
#undef LUA_COMPAT_LSTR
#endif

#ifdef STRING_LIBRARY
/* Its own positions stay at 32 bits, or each match would take more of the stack. See standard.c. */
#include "lua.h"
#undef ptrdiff_t
#define luaL_checkinteger check_position
#define luaL_optinteger optional_position
/* What is no position is cut down from 64 bits, as elsewhere. */
#include "lauxlib.h"
#undef luaL_checkint
#undef luaL_optint
#define luaL_checkint(L, at) ((int)(int64_t)luaL_checknumber(L, at))
#define luaL_optint(L, at, otherwise) luaL_opt(L, luaL_checkint, at, otherwise)
/* string.format checks and converts its argument `arg` within `value`, which these two cases do not evaluate. */
#undef sprintf
#define sprintf(out, format, value) \
  sprintf(out, format, _Generic(value, unsigned long long: to_unsigned(luaL_checknumber(L, arg)), \
                                double: turn_nan(luaL_checknumber(L, arg)), default: value))
#endif
