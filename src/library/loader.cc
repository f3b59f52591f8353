// The exported functions. They know nothing of shared memory: each passes its call to the
// implementation that matches the handle's server, and repeats it there if the server has changed.

#include <atomic>
#include <cstddef>
#include <memory>

#include "library/api_call.h"
#include "library/implementation.h"
#include "library/mapped_lock_table.h"

namespace pagepool::library {

#define PAGEPOOL_NAME_FUNCTION(name, parameters, arguments) api::name,
constinit const Implementation kBuiltInImplementation = {
    sizeof(Implementation),
    api::get_last_error,
    api::count_errors,
    api::create_handle,
    api::open_handle,
    api::export_handle,
    api::import_handle,
    api::detach,
    api::interrupt_call,
    api::unpin_page,
    PAGEPOOL_FORWARDED_FUNCTIONS(PAGEPOOL_NAME_FUNCTION)};

namespace {

// A handle of one implementation.
struct Binding {
  const Implementation* implementation = &kBuiltInImplementation;
  pagepool_handle* handle = nullptr;
  const Binding* previous = nullptr;  // It may still have pins.
};

// What the application's pagepool_handle points to. Bindings last until the detach, because
// pagepool_interrupt_call() can use one at any time.
struct LoaderHandle {
  ~LoaderHandle() {
    for (const Binding* binding = current.load(); binding != &first;) {
      binding->implementation->detach(binding->handle);
      delete std::exchange(binding, binding->previous);
    }
    api::detach(first.handle);
  }

  Binding first;
  std::atomic<const Binding*> current = &first;
  std::atomic<std::uint64_t> interrupt_count = 0;
};

LoaderHandle* get_loader_handle(pagepool_handle* handle) {
  return reinterpret_cast<LoaderHandle*>(handle);
}

// The built-in implementation reports a null handle.
const Binding& get_binding(pagepool_handle* handle) {
  static constexpr Binding kNullBinding;
  return handle == nullptr ? kNullBinding : *get_loader_handle(handle)->current.load();
}

template <typename Function, typename... Arguments>
[[gnu::noinline]] int call_other_release(const Binding& binding, Function Implementation::*member,
                                         Arguments... arguments) {
  const Implementation& implementation = *binding.implementation;
  const auto* end = reinterpret_cast<const std::byte*>(&implementation) + implementation.size_bytes;
  if (reinterpret_cast<const std::byte*>(&(implementation.*member)) >= end) {
    return report_error(ErrorCode::kUnsupportedVersion,
                        "the server's release does not have this function");
  }
  if (implementation.size_bytes <= offsetof(Implementation, get_lock_table) &&
      MappedLockTable::has_mapped_any_table() &&
      !std::is_same_v<Function, decltype(&pagepool_unpin_page)> &&
      !std::is_same_v<Function, decltype(Implementation::export_handle)>) {
    return report_error(ErrorCode::kProtocol,
                        "this process uses locks, which the server's release does not have");
  }
  // A completion sets the last error in a call that succeeds.
  const bool is_poll = std::is_same_v<Function, decltype(&pagepool_poll_completions)>;
  const std::uint64_t error_count = is_poll ? implementation.count_errors() : 0;
  const int result = (implementation.*member)(binding.handle, arguments...);
  if (result < 0 || (is_poll && implementation.count_errors() != error_count))
    report_error(ErrorCode::kIo, implementation.get_last_error());
  return result;
}

template <auto kMember, typename... Arguments>
[[gnu::always_inline]] inline int call_binding(const Binding& binding, Arguments... arguments) {
  if (binding.implementation == &kBuiltInImplementation) [[likely]] {
    return (kBuiltInImplementation.*kMember)(binding.handle, arguments...);
  }
  return call_other_release(binding, kMember, arguments...);
}

int switch_implementation(LoaderHandle& handle) {
  return catch_exceptions([&] {
    auto binding = std::make_unique<Binding>(Binding{.previous = handle.current.load()});
    const std::uint64_t interrupt_count = handle.interrupt_count.load();
    const int result = call_binding<&Implementation::export_handle>(
        *binding->previous, &binding->implementation, &binding->handle);
    if (result != PAGEPOOL_OK) return result;
    const Binding* const current = binding.release();
    handle.current.store(current);
    // An interrupt during the export may have reached only the previous binding.
    if (handle.interrupt_count.load() != interrupt_count)
      current->implementation->interrupt_call(current->handle);
    return result;
  });
}

// A call that fails with PAGEPOOL_UNSUPPORTED_VERSION has had no effect.
template <auto kMember, typename... Arguments>
[[gnu::cold, gnu::noinline]] int repeat_call(pagepool_handle* handle, Arguments... arguments) {
  while (true) {
    if (const int result = switch_implementation(*get_loader_handle(handle))) return result;
    const int result = call_binding<kMember>(get_binding(handle), arguments...);
    if (result != PAGEPOOL_UNSUPPORTED_VERSION) return result;
  }
}

template <auto kMember, typename... Arguments>
[[gnu::always_inline]] inline int forward_call(pagepool_handle* handle, Arguments... arguments) {
  const int result = call_binding<kMember>(get_binding(handle), arguments...);
  return result != PAGEPOOL_UNSUPPORTED_VERSION ? result
                                                : repeat_call<kMember>(handle, arguments...);
}

int attach_loader_handle(const char* socket_path, const std::uint32_t* timeout_ms,
                         pagepool_handle** handle) {
  if (handle == nullptr) return report_error(ErrorCode::kInvalidArgument, "handle is NULL");
  *handle = nullptr;
  return catch_exceptions([&] {
    auto owner = std::make_unique<LoaderHandle>();
    int result = api::create_handle(socket_path, &owner->first.handle);
    if (result == PAGEPOOL_OK) {
      result = forward_call<&Implementation::open_handle>(
          reinterpret_cast<pagepool_handle*>(owner.get()), timeout_ms);
    }
    if (result == PAGEPOOL_OK) *handle = reinterpret_cast<pagepool_handle*>(owner.release());
    return result;
  });
}

}  // namespace
}  // namespace pagepool::library

using namespace pagepool::library;

const Implementation* pagepool_get_implementation() { return &kBuiltInImplementation; }

const char* pagepool_get_last_error() { return api::get_last_error(); }

int pagepool_attach(const char* socket_path, pagepool_handle** handle) {
  return attach_loader_handle(socket_path, nullptr, handle);
}

int pagepool_attach_with_timeout(const char* socket_path, uint32_t timeout_ms,
                                 pagepool_handle** handle) {
  return attach_loader_handle(socket_path, &timeout_ms, handle);
}

void pagepool_detach(pagepool_handle* handle) { delete get_loader_handle(handle); }

int pagepool_interrupt_call(pagepool_handle* handle) {
  if (handle != nullptr) ++get_loader_handle(handle)->interrupt_count;
  const Binding& binding = get_binding(handle);
  return binding.implementation->interrupt_call(binding.handle);
}

int pagepool_unpin_page(pagepool_handle* handle, const void* page) {
  for (const Binding* binding = &get_binding(handle);; binding = binding->previous) {
    const int result = call_binding<&Implementation::unpin_page>(*binding, page);
    if (result != PAGEPOOL_INVALID_ARGUMENT || binding->previous == nullptr) return result;
  }
}

#define PAGEPOOL_DEFINE_FUNCTION(name, parameters, arguments)                          \
  int pagepool_##name(pagepool_handle* handle PAGEPOOL_EXPAND_LIST parameters) {       \
    return forward_call<&Implementation::name>(handle PAGEPOOL_EXPAND_LIST arguments); \
  }
PAGEPOOL_FORWARDED_FUNCTIONS(PAGEPOOL_DEFINE_FUNCTION)
