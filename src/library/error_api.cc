#include <pagepool/pagepool.h>

#include <array>

#include "base/fixed_string.h"
#include "library/api_call.h"

namespace pagepool::library {
namespace {

struct ErrorDescription {
  ErrorCode code;
  pagepool_error api_code;
  const char* text;
};

constexpr auto kDescriptions = std::to_array<ErrorDescription>({
    {ErrorCode::kOk, PAGEPOOL_OK, "success"},
    {ErrorCode::kInvalidArgument, PAGEPOOL_INVALID_ARGUMENT, "invalid argument"},
    {ErrorCode::kNotFound, PAGEPOOL_NOT_FOUND, "the volume does not exist"},
    {ErrorCode::kAlreadyExists, PAGEPOOL_ALREADY_EXISTS, "a volume with that name exists"},
    {ErrorCode::kOutOfRange, PAGEPOOL_OUT_OF_RANGE, "the page is past the end of the volume"},
    {ErrorCode::kConflict, PAGEPOOL_CONFLICT, "the page does not have the expected version"},
    {ErrorCode::kCorruption, PAGEPOOL_CORRUPTION, "the stored page does not match its checksum"},
    {ErrorCode::kIo, PAGEPOOL_IO_ERROR, "input/output error"},
    {ErrorCode::kOutcomeUnknown, PAGEPOOL_OUTCOME_UNKNOWN, "the outcome of the write is unknown"},
    {ErrorCode::kResourceExhausted, PAGEPOOL_RESOURCE_EXHAUSTED,
     "memory, disk space, descriptors, slots or pins are exhausted"},
    {ErrorCode::kBusy, PAGEPOOL_BUSY, "the handle is busy"},
    {ErrorCode::kTimeout, PAGEPOOL_TIMEOUT,
     "the call timed out, or the server did not answer in time"},
    {ErrorCode::kPermissionDenied, PAGEPOOL_PERMISSION_DENIED, "permission denied"},
    {ErrorCode::kUnavailable, PAGEPOOL_UNAVAILABLE, "the server is not running"},
    {ErrorCode::kUnsupportedVersion, PAGEPOOL_UNSUPPORTED_VERSION,
     "the library and the server have different shared-memory layout versions"},
    {ErrorCode::kProtocol, PAGEPOOL_PROTOCOL_ERROR,
     "the socket does not belong to the expected pagepool instance"},
    {ErrorCode::kInterrupted, PAGEPOOL_INTERRUPTED, "pagepool_interrupt_call ended the call"},
});

constexpr bool has_consistent_codes() {
  for (int index = 0; const ErrorDescription& description : kDescriptions) {
    if (static_cast<int>(description.code) != index || description.api_code != -index) return false;
    ++index;
  }
  return true;
}
static_assert(has_consistent_codes(), "a pagepool_error is the negated ErrorCode");

// It has no destructor and needs no allocation, so it works at exit and without memory.
constinit thread_local FixedString<511> last_error;
constinit thread_local std::uint64_t last_error_number = 0;

}  // namespace

int report_error(ErrorCode code, std::string_view message) noexcept {
  if (code == ErrorCode::kReadOnly) code = ErrorCode::kUnavailable;
  // A message is empty if there was no memory for it.
  last_error = decltype(last_error)(
      message.empty() ? kDescriptions[static_cast<std::size_t>(code)].text : message);
  ++last_error_number;
  return -static_cast<int>(code);
}

}  // namespace pagepool::library

using namespace pagepool;
using namespace pagepool::library;

const char* pagepool_strerror(int error_code) {
  if (error_code > 0 || error_code <= -std::ssize(kDescriptions)) return "unknown error code";
  return kDescriptions[-error_code].text;
}

std::uint64_t api::count_errors() { return last_error_number; }

const char* api::get_last_error() { return last_error.get_text().data(); }
