"""Makes system calls of one process and its descendants fail."""

import ctypes

_ACTION_ALLOW = 0x7FFF0000
_ACTION_ERRNO = 0x00050000


def refuse_system_calls(**errno_by_name):
    library = ctypes.CDLL("libseccomp.so.2")
    library.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.seccomp_init(_ACTION_ALLOW))
    for name, error_number in errno_by_name.items():
        call_number = library.seccomp_syscall_resolve_name(name.encode())
        assert library.seccomp_rule_add(context, _ACTION_ERRNO | error_number, call_number, 0) == 0
    assert library.seccomp_load(context) == 0
