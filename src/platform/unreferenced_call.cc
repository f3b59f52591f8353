#include "platform/unreferenced_call.h"

#include <unistd.h>

namespace pagepool {
namespace {

UnreferencedCallTable* unreferenced_calls = nullptr;

}  // namespace

void set_unreferenced_call_table(UnreferencedCallTable& table) { unreferenced_calls = &table; }

ScopedUnreferencedCall::ScopedUnreferencedCall() {
  if (unreferenced_calls == nullptr) return;
  const int thread_id = ::gettid();
  for (std::size_t index = 0;; ++index) {
    element_ = &(*unreferenced_calls)[index % unreferenced_calls->size()];
    if (int unused = 0; element_->compare_exchange_strong(unused, thread_id)) return;
  }
}

}  // namespace pagepool
