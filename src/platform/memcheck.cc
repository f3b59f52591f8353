#include "platform/memcheck.h"

#include <array>
#include <cstdint>

namespace pagepool {
namespace {

enum class MemcheckRequest : std::uint64_t {
  kMakeInaccessible = 0x4d430000,
  kEnableAddressErrors = 0x4d43000d,
  kDisableAddressErrors = 0x4d43000e,
};

// In Valgrind's ABI for x86-64, rotations of rdi by 128 bits in total and an exchange of rbx with
// itself submit the request at rax. The result replaces rdx.
void send_memcheck_request(MemcheckRequest request, std::span<std::byte> range) {
  const std::array<std::uint64_t, 6> words = {static_cast<std::uint64_t>(request),
                                              reinterpret_cast<std::uintptr_t>(range.data()),
                                              range.size()};
  asm volatile(
      "rolq $3, %%rdi; rolq $13, %%rdi; rolq $61, %%rdi; rolq $51, %%rdi; xchgq %%rbx, %%rbx"
      :
      : "a"(words.data())
      : "rdx", "cc", "memory");
}

}  // namespace

void exclude_from_memcheck(std::span<std::byte> range) {
  send_memcheck_request(MemcheckRequest::kDisableAddressErrors, range);
  send_memcheck_request(MemcheckRequest::kMakeInaccessible, range);
}

void restore_memcheck(std::span<std::byte> range) {
  send_memcheck_request(MemcheckRequest::kEnableAddressErrors, range);
}

}  // namespace pagepool
