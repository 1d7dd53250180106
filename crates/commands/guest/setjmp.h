/* WebAssembly cannot jump out of a function, so the host unwinds for us.
 *
 * Lua's only setjmp is in luaD_rawrunprotected, which goes on to call f(L, ud) if it gives 0. Here the
 * host makes that call, and returns when it ends or throws. Lua keeps the error's status itself. */

typedef int jmp_buf;

__attribute__((import_module("host"), import_name("try"))) void host_try(void *f, void *L, void *ud);
__attribute__((import_module("host"), import_name("throw"), noreturn)) void host_throw(void);

#define setjmp(buffer) (host_try((void *)f, L, ud), 1)
#define longjmp(buffer, value) host_throw()
