/* Put before each of Lua's unchanged sources, to fit them to 32-bit WebAssembly. */

#include <ctype.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* `long` has 32 bits here. These keep string.format('%d') and tonumber(text, 16) at 64, as in Redis. */
#define LUA_USELONGLONG
#ifdef WIDEN_LONG
#define long long long
#define strtoul strtoull
#endif

/* The C library's own go through 128-bit floats in software. numbers.c takes the common cases. */
double quick_strtod(const char *text, char **end);
int quick_sprintf(char *out, const char *format, ...);
#define strtod quick_strtod
#define sprintf quick_sprintf
