/* Short cuts for the numbers that scripts mostly read and print. The results are the C library's. */

#include <math.h>
#include <stdarg.h>

#include "guest.h"

#undef strtod

/* Up to 15 digits and a power of ten up to 10^15 are both exact, so their quotient is rounded correctly. */
double quick_strtod(const char *text, char **end) {
  const char *at = text + (*text == '-');
  uint64_t whole = 0, scale = 1;
  int digits = 0;
  for (; isdigit(*at) && digits < 16; digits++) whole = 10 * whole + (*at++ - '0');
  if (*at == '.')
    for (at++; isdigit(*at) && digits < 16; digits++, scale *= 10) whole = 10 * whole + (*at++ - '0');
  if (digits == 0 || digits > 15 || isalnum(*at)) {
    double number = strtod(text, end);
    /* This C library drops a NaN's sign. */
    return isnan(number) ? turn_nan(copysign(number, memchr(text, '-', *end - text) ? -1 : 1)) : number;
  }
  *end = (char *)at;
  double number = (double)whole / (double)scale;
  return *text == '-' ? -number : number;
}

int format_number(char *out, double number, int digits) {
  if (!(fabs(number) < 1e14) || number != trunc(number) || (number == 0 && signbit(number)))
    return snprintf(out, NUMBER_BYTES, "%.*g", digits, turn_nan(number));
  char reversed[16];
  int count = 0, size = 0;
  uint64_t rest = fabs(number);
  do reversed[count++] = '0' + rest % 10;
  while (rest /= 10);
  if (number < 0) out[size++] = '-';
  while (count) out[size++] = reversed[--count];
  out[size] = 0;
  return size;
}

int quick_sprintf(char *out, const char *format, ...) {
  va_list arguments;
  va_start(arguments, format);
  int size = strcmp(format, LUA_NUMBER_FMT) == 0 ? format_number(out, va_arg(arguments, double), 14)
                                                 : vsprintf(out, format, arguments);
  va_end(arguments);
  /* GNU's word for it, which `tostring(cjson.null)` shows. */
  if (strcmp(format, "%p") == 0 && strcmp(out, "0") == 0) return stpcpy(out, "(nil)") - out;
  return size;
}
