#pragma once

#include <exception>
#include <string_view>

#include "base/result.h"
#include "library/handle.h"

// The boundary between the C API and the rest of the library.

// Fails the enclosing function if the pointer argument `name` is null.
#define PAGEPOOL_REQUIRE_POINTER(name) \
  if ((name) == nullptr) return make_error(ErrorCode::kInvalidArgument, #name " is NULL")

namespace pagepool::library {

// Sets the calling thread's last error, and returns the pagepool_error for `code`.
int report_error(ErrorCode code, std::string_view message) noexcept;

[[nodiscard]] inline int report_status(const Status& status) noexcept {
  return status ? PAGEPOOL_OK : report_error(status.error().code, status.error().message);
}

// Returns the result of `function`, an int. Only a failed allocation throws.
template <typename Function>
int catch_exceptions(Function function) {
  try {
    return function();
  } catch (const std::exception& exception) {
    return report_error(ErrorCode::kResourceExhausted, exception.what());
  }
}

// Calls `Status function(Attachment&)` as the owner of `handle`.
template <typename Function>
int call_attachment(pagepool_handle* handle, Function function) {
  const auto call_function = [&]() -> Status {
    PAGEPOOL_REQUIRE_POINTER(handle);
    PAGEPOOL_ASSIGN(Attachment* const attachment, handle->claim_attachment());
    attachment->get_call_limit().begin_call();
    Status status = function(*attachment);
    // The call had no effect, and its repetition waits for this member's promotion.
    while (!status && status.error().code == ErrorCode::kReadOnly) status = function(*attachment);
    attachment->finish_call();
    return status;
  };
  return catch_exceptions([&] { return report_status(call_function()); });
}

// Calls `Status function(Session&)`, which only reads shared memory, until the server outlives it.
template <typename Function>
Status query_session(Attachment& attachment, Function function) {
  while (true) {
    PAGEPOOL_ASSIGN(Session* const session, attachment.get_live_session());
    Status status = function(*session);
    if (session->is_server_alive()) return status;
  }
}

// The same for a function that reads the volume table, which needs a group's lease.
template <typename Function>
Status query_serving_session(Attachment& attachment, Function function) {
  while (true) {
    PAGEPOOL_ASSIGN(Session* const session, attachment.get_serving_session());
    Status status = function(*session);
    if (session->is_serving()) return status;
  }
}

template <typename Function>
int call_session(pagepool_handle* handle, Function function) {
  return call_attachment(
      handle, [&](Attachment& attachment) { return query_session(attachment, function); });
}

}  // namespace pagepool::library
