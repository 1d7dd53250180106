/* A bump allocator. Nothing is collected: the host resets all memory before each run. */

#include "guest.h"

/* Grows the memory to at least `size` bytes, or ends the run. */
IMPORT("grow") void host_grow(uint64_t size);

extern char __heap_base;
char *heap_top = &__heap_base;

static uint64_t aligned(uint64_t size) { return (size + 7) & ~7ull; }

static char *allocate_at(char *start, size_t size) {
  uint64_t end = (uintptr_t)start + aligned(size);
  if (end > (uint64_t)__builtin_wasm_memory_size(0) << 16) host_grow(end);
  heap_top = (char *)(uintptr_t)end;
  return start;
}

/* Only the newest block can grow in place or be given back. */
void *heap_resize(void *unused, void *block, size_t old_size, size_t new_size) {
  if (block && (char *)block + aligned(old_size) == heap_top) {
    allocate_at(block, new_size);
  } else if (new_size > old_size) {
    char *moved = allocate_at(heap_top, new_size);
    return old_size ? memcpy(moved, block, old_size) : moved;
  }
  return new_size ? block : NULL;
}

const char *heap_adopt(size_t size) { return allocate_at(heap_top, size); }

char *buffer_extend(Buffer *buffer, size_t size) {
  if (size > buffer->capacity - buffer->size) {
    size_t capacity = 2 * buffer->capacity + size + 64;
    buffer->bytes = heap_resize(NULL, buffer->bytes, buffer->capacity, capacity);
    buffer->capacity = capacity;
  }
  buffer->size += size;
  return buffer->bytes + buffer->size - size;
}

/* Lua compares each new string with any old one of the same hash. The C library goes byte by byte. */
int memcmp(const void *left, const void *right, size_t size) {
  const unsigned char *a = left, *b = right;
  for (uint64_t x, y; size >= 8; a += 8, b += 8, size -= 8) {
    memcpy(&x, a, 8);
    memcpy(&y, b, 8);
    if (x != y) break;
  }
  for (; size; a++, b++, size--)
    if (*a != *b) return *a - *b;
  return 0;
}

/* The stack protector is on only so that every call takes some of the guest's stack. See ./build. */
uintptr_t __stack_chk_guard = 1;
void __stack_chk_fail(void) { __builtin_trap(); }
