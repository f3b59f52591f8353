#include "library/process_local.h"

#include <sys/mman.h>

#include <cerrno>
#include <system_error>

namespace pagepool::library {
namespace {

using Epoch = std::atomic<std::uint64_t>;

// A child inherits this, so its epoch is greater than that of any ancestor.
constinit Epoch last_epoch = 0;
// Not a function-local static: a fork during its initialization would leave the guard locked.
constinit std::atomic<Epoch*> epoch_page = nullptr;

Epoch* get_epoch_page() {
  Epoch* page = epoch_page.load();
  if (page != nullptr) return page;
  void* new_page =
      ::mmap(nullptr, sizeof(Epoch), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (new_page == MAP_FAILED || ::madvise(new_page, sizeof(Epoch), MADV_WIPEONFORK) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot map a MADV_WIPEONFORK page");
  }
  if (!epoch_page.compare_exchange_strong(page, static_cast<Epoch*>(new_page))) {
    ::munmap(new_page, sizeof(Epoch));
  }
  return epoch_page.load();
}

}  // namespace

ProcessIdentity::ProcessIdentity() : current_epoch_(get_epoch_page()) {
  const std::uint64_t new_epoch = ++last_epoch;
  if (current_epoch_->compare_exchange_strong(epoch_, new_epoch)) epoch_ = new_epoch;
}

std::atomic<void*>& get_process_variable(std::atomic<void*>& variable) { return variable; }

}  // namespace pagepool::library
