/* Lua's table of strings, with a hash that covers every byte.
 *
 * Lua's own looks at 32 bytes or so. Values that are alike, such as JSON with a serial number, then collide, and
 * listing them takes quadratic time. */

#define luaS_newlstr sampling_newlstr
#include "lstring.c"
#undef luaS_newlstr

/* Up to this size the hash is Redis's, so that `pairs` gives a table's keys in the same order. */
#define BYTEWISE_SIZE 256

static unsigned hash_of(const char *text, size_t size) {
  unsigned hash = size;
  if (size > BYTEWISE_SIZE) {
    uint64_t wide = size, words[4];
    for (; size >= sizeof words; size -= sizeof words) {
      memcpy(words, text + size - sizeof words, sizeof words);
      for (int at = 0; at < 4; at++) wide = __builtin_rotateleft64((wide ^ words[at]) * 0x9e3779b97f4a7c15, 29);
    }
    hash = wide * 0x9e3779b97f4a7c15 >> 32;
  }
  while (size) hash ^= (hash << 5) + (hash >> 2) + (unsigned char)text[--size];
  return hash;
}

/* The collector never runs, so no string is dead. */
TString *luaS_newlstr(lua_State *L, const char *text, size_t size) {
  unsigned hash = hash_of(text, size);
  for (GCObject *next = G(L)->strt.hash[lmod(hash, G(L)->strt.size)]; next; next = next->gch.next) {
    TString *known = &next->ts;
    if (known->tsv.len == size && memcmp(getstr(known), text, size) == 0) return known;
  }
  return newlstr(L, text, size, hash);
}
